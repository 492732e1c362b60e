package quarry.meta.ledgerview.upgrade;

import java.sql.SQLException;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.BillingSchema;
import quarry.meta.ledgerview.sql.periods.ClockCheckTable;
import quarry.meta.ledgerview.sql.periods.Evidence;

/**
 * Stands in for a table of {@link Evidence} that was lost before format 5 gave it a copy. No period
 * may be exact by the stand-in that some content of the lost table would have put in doubt.
 */
public final class LostEvidence {
  private LostEvidence() {}

  public static void standIn(Sql sql, String table) throws SQLException {
    String rows =
        switch (table) {
          // All is provisional until the cluster has told its doubts again.
          case BillingSchema.DOUBTS -> "VALUES (0, 0, 0), (-1, 0, NULL)";
          // No reset has judged any period, and each may be of format 2.
          case BillingSchema.RESETS ->
              "SELECT 0, coalesce(max(end_ms), 0), 0 FROM ledgerview_periods";
          // The time may have jumped anywhere.
          case "ledgerview_time_jumps" ->
              """
              SELECT 1, min(start_ms), max(end_ms) FROM
                (SELECT start_ms, end_ms FROM ledgerview_periods
                 UNION ALL SELECT start_ms, time_ms FROM ledgerview_meter) measured
              HAVING min(start_ms) < max(end_ms)
              """;
          // An unknown log may have served until now.
          case "ledgerview_adoptions" ->
              """
              (adoption, cluster_id, history_id, period, measured_ms, at_ms)
              VALUES (0, '', 0, 1, 0, %d)
              """
                  .formatted(latestTimeMs(sql));
          // These only narrow doubts.
          case ClockCheckTable.NAME -> "SELECT 0, 0, 0 WHERE false";
          case "ledgerview_former_logs" ->
              sql.tables().contains("ledgerview_adoptions")
                  ? "SELECT '', 0 UNION SELECT cluster_id, history_id FROM ledgerview_adoptions"
                  : "VALUES ('', 0)";
          default -> throw new IllegalArgumentException(table);
        };
    sql.update("DELETE FROM " + table);
    sql.update("INSERT INTO %s %s".formatted(table, rows));
    if (table.equals(BillingSchema.RESETS)) {
      // Nothing tells any more whether one lay in them.
      sql.update("DELETE FROM ledgerview_gaps");
    }
  }

  /** The database's clock may be behind the log's time. */
  private static long latestTimeMs(Sql sql) throws SQLException {
    String query = "SELECT coalesce(max(time_ms), 0) FROM ledgerview_meter";
    return Math.max(sql.nowMs(), sql.query(query, row -> row.getLong(1)).getFirst());
  }
}
