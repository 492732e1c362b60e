package quarry.meta.ledgerview.upgrade;

import java.sql.SQLException;
import java.util.List;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.DoubtTable;
import quarry.meta.ledgerview.sql.periods.TimeTables;
import quarry.meta.protocol.TimeStep;

/**
 * Estimates since when the clocks were ahead before a reset, where the leader's release recorded no
 * steps. Writers must hold the lock on the meter's row.
 */
public final class UnwatchedJumps {
  private final Sql sql;

  public UnwatchedJumps(Sql sql) {
    this.sql = sql;
  }

  /**
   * For a database of format 2, which recorded no jumps, so that none could explain a reset. It
   * stands in for an earlier reset that has judged all but the last 31 days. If the open period is
   * incomplete it has judged all: that period may have been reset, which its meter cannot tell from
   * a new reset.
   */
  public void boundDoubtOfUnrecordedJumps() throws SQLException {
    sql.update(
        """
        INSERT INTO ledgerview_time_resets
        SELECT (SELECT coalesce(max(period), 0) + 1 FROM ledgerview_periods p
                WHERE closed = 1 AND (m.complete = 0 OR p.end_ms <= m.time_ms - ?)), m.time_ms, 0
        FROM ledgerview_meter m WHERE m.time_ms IS NOT NULL
        """,
        TimeStep.DOUBT_MS);
  }

  /** The first period that a reset puts in doubt, besides those in the cluster's own doubts. */
  public long firstPeriodInDoubt(TimeStep reset) throws SQLException {
    List<TimeStep> jumps = new TimeTables(sql).jumps();
    // The reset before this one has judged the periods up to its own.
    long unjudged =
        sql.query(
                "SELECT coalesce(max(period), 0) FROM ledgerview_time_resets"
                    + " WHERE from_ms - to_ms > ?",
                row -> row.getLong(1),
                TimeStep.TOLERANCE_MS)
            .getFirst();
    // Where the cluster has said since when the clocks were ahead, nothing has to be guessed.
    // A month is its guess for a jump that a leader of 0.3.0 let pass, which may be older.
    long doubtedMs = new DoubtTable(sql).lengthOfOneEndingAt(reset.toMs());
    boolean seemsExplained = reset.firstInDoubt(jumps) != Long.MIN_VALUE;
    boolean mayBeOlder = doubtedMs >= TimeStep.DOUBT_MS && seemsExplained;
    long first =
        doubtedMs < 0 || mayBeOlder ? withUnrecordedJumps(reset, jumps, unjudged) : Long.MAX_VALUE;
    boolean mayBeDrift = doubtedMs < 0 && seemsExplained && reset.mayUndoDrift(jumps);
    return mayBeDrift ? unjudged : Math.max(unjudged, first);
  }

  /**
   * The first period in doubt. Format 2 recorded no jumps, but its periods tell where one can have
   * been: all that it spans are closed by one entry, and it ends within the next.
   */
  private long withUnrecordedJumps(TimeStep reset, List<TimeStep> jumps, long unjudged)
      throws SQLException {
    long first = reset.firstInDoubt(jumps);
    if (!reset.undoesWrongClocks()) {
      return first;
    }
    boolean explained = first != Long.MIN_VALUE;
    long recordedMs = jumps.stream().mapToLong(jump -> jump.toMs() - jump.fromMs()).sum();
    long aheadMs = reset.fromMs() - reset.toMs() - TimeStep.TOLERANCE_MS;
    long firstRecorded = jumps.isEmpty() ? Long.MAX_VALUE : jumps.getFirst().position();
    return sql
        .query(
            """
            SELECT min(period) FROM ledgerview_periods
            WHERE period >= ?
              AND start_ms <= (SELECT from_ms FROM ledgerview_time_resets WHERE to_ms = 0)
            GROUP BY history_id, last_index
            HAVING max(end_ms) - min(start_ms) + max(end_ms - start_ms) >= ?
              AND count(*) >= ? AND max(end_ms) >= ?
            """,
            row -> row.getLong(1),
            unjudged,
            explained ? aheadMs : aheadMs - recordedMs,
            explained ? 2 : 1,
            explained ? reset.toMs() - TimeStep.DOUBT_MS : 0)
        .stream()
        .map(period -> Math.min(period, explained ? first : firstRecorded))
        .min(Long::compare)
        .orElse(first);
  }
}
