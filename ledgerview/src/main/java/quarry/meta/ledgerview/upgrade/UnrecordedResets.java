package quarry.meta.ledgerview.upgrade;

import java.sql.SQLException;
import java.util.List;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.DoubtTable;
import quarry.meta.ledgerview.sql.periods.MeterRow;
import quarry.meta.ledgerview.sql.periods.PeriodTables;
import quarry.meta.ledgerview.sql.periods.TimeTables;
import quarry.meta.protocol.TimeStep;

/**
 * The resets of the log's time that a mirror of format 2 read. It recorded none, and marked only
 * the periods that end after the true time. They are found by what they left in the periods.
 */
public final class UnrecordedResets {
  /**
   * A reset into a closed period makes the next one begin before that one's end, with the time up
   * to the reset missing. A reset within the open period leaves it incomplete with nothing missing,
   * which a gap does not.
   */
  private static final String TRACES =
      """
      SELECT p.period, p.start_ms, p.missing_ms, coalesce(previous.end_ms, 0)
      FROM (SELECT period, start_ms, missing_ms FROM ledgerview_periods
            WHERE closed = 1 AND complete = 0
            UNION ALL
            SELECT ?, start_ms, missing_ms FROM ledgerview_meter
            WHERE complete = 0 AND phase = 'MEASURING') p
        LEFT JOIN ledgerview_periods previous ON previous.period = p.period - 1
      WHERE (previous.end_ms > p.start_ms OR p.missing_ms = 0)
        AND p.start_ms <= (SELECT from_ms FROM ledgerview_time_resets WHERE to_ms = 0)
        AND p.period NOT IN (SELECT period FROM ledgerview_time_resets WHERE to_ms <> 0)
      """;

  /**
   * The first period that can have held a jump of the given length. All the periods that a jump
   * spans are closed by one entry, and it ends within the next.
   */
  private static final String FIRST_WITH_ROOM =
      """
      SELECT min(period) FROM ledgerview_periods WHERE period < ? AND end_ms > ?
      GROUP BY history_id, last_index
      HAVING max(end_ms) - min(start_ms) + max(end_ms - start_ms) >= ? ORDER BY 1 LIMIT 1
      """;

  /** The period that was open after a reset. */
  private record Trace(long number, long startMs, long missingMs, long previousEndMs) {}

  private UnrecordedResets() {}

  /**
   * Marks the periods that each puts in doubt. The caller must hold the lock on {@link MeterRow}.
   */
  public static void mark(Sql sql) throws SQLException {
    PeriodTables periods = new PeriodTables(sql);
    List<Trace> traces =
        sql.query(
            TRACES,
            row -> new Trace(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)),
            periods.closedCount() + 1);
    for (Trace trace : traces) {
      long leastAheadMs =
          trace.previousEndMs - trace.startMs - trace.missingMs - TimeStep.TOLERANCE_MS;
      List<Long> first = firstWithRoom(sql, trace, leastAheadMs);
      // If no one jump fits, there were several, or a drift.
      for (long number : first.isEmpty() ? firstWithRoom(sql, trace, 0) : first) {
        periods.markClosedEarlyBetween(number, trace.number - 1);
      }
      if (trace.previousEndMs > trace.startMs) {
        // Otherwise the meter would take the cluster's record of it for a reset in its next gap.
        new TimeTables(sql)
            .record(
                new TimeStep(trace.number, trace.previousEndMs, trace.startMs + trace.missingMs));
      }
    }
  }

  /** Each gap may hide a reset of the time, until a node that knows of those lifts the doubt. */
  public static void doubtGaps(Sql sql) throws SQLException {
    String firstGap =
        """
        SELECT p.start_ms
        FROM ledgerview_periods p JOIN ledgerview_periods previous ON previous.period = p.period - 1
        WHERE p.closed = 1 AND p.missing_ms > 0 AND previous.end_ms <= p.start_ms
          AND p.start_ms <= (SELECT from_ms FROM ledgerview_time_resets WHERE to_ms = 0)
        ORDER BY 1 LIMIT 1
        """;
    for (long startMs : sql.query(firstGap, row -> row.getLong(1))) {
      new DoubtTable(sql).openFrom(startMs - TimeStep.DOUBT_MS);
    }
  }

  private static List<Long> firstWithRoom(Sql sql, Trace trace, long jumpMs) throws SQLException {
    return sql.query(
        FIRST_WITH_ROOM,
        row -> row.getLong(1),
        trace.number,
        trace.startMs - TimeStep.DOUBT_MS,
        jumpMs);
  }
}
