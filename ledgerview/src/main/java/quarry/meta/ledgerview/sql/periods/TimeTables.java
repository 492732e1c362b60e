package quarry.meta.ledgerview.sql.periods;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.protocol.TimeStep;

/**
 * The resets of the log's time, and the jumps since the last one, which tell how far back the next
 * one puts periods in doubt. Writers must hold the lock on {@link MeterRow}.
 */
public final class TimeTables {
  private final Sql sql;

  public TimeTables(Sql sql) {
    this.sql = sql;
  }

  public Set<Long> resetTimes() throws SQLException {
    return Set.copyOf(
        sql.query(
            "SELECT to_ms FROM ledgerview_time_resets WHERE to_ms <> ?",
            row -> row.getLong(1),
            HiddenResets.JUDGED));
  }

  /** Whether the meter met a reset, or learned of one in a gap, while this period was open. */
  public boolean hasResetIn(long period) throws SQLException {
    String query = "SELECT 1 FROM ledgerview_time_resets WHERE period = ? AND to_ms <> 0";
    return !sql.query(query, _ -> 1, period).isEmpty();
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

  /** Steps must come in the log's order. */
  public void add(TimeStep step) throws SQLException {
    if (step.isReset()) {
      addReset(step);
      return;
    }
    sql.update(
        """
        INSERT INTO ledgerview_time_jumps AS stored VALUES (?, ?, ?) ON CONFLICT (period) DO UPDATE
        SET from_ms = excluded.from_ms - (stored.to_ms - stored.from_ms), to_ms = excluded.to_ms
        """,
        step.position(),
        step.fromMs(),
        step.toMs());
  }

  public void shortenJump(long endMs, long byMs) throws SQLException {
    sql.update(
        "UPDATE ledgerview_time_jumps SET from_ms = from_ms + ? WHERE to_ms = ? AND from_ms <= ?",
        byMs,
        endMs,
        endMs - byMs);
    sql.update("DELETE FROM ledgerview_time_jumps WHERE to_ms = ? AND from_ms = to_ms", endMs);
  }

  public void forgetJumpsAfter(long period) throws SQLException {
    sql.update("DELETE FROM ledgerview_time_jumps WHERE period > ?", period);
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

  private void addReset(TimeStep reset) throws SQLException {
    List<TimeStep> jumps =
        sql.query(
            "SELECT period, from_ms, to_ms FROM ledgerview_time_jumps ORDER BY period",
            row -> new TimeStep(row.getLong(1), row.getLong(2), row.getLong(3)));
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
    new PeriodTables(sql).markClosedEarly(mayBeDrift ? unjudged : Math.max(unjudged, first), reset);
    if (reset.undoesWrongClocks()) {
      sql.update("DELETE FROM ledgerview_time_jumps");
      TimeStep left = reset.leftOf(jumps);
      if (left != null) {
        // Under the last closed period, since a damaged meter forgets the open one's jumps.
        add(new TimeStep(left.position() - 1, left.fromMs(), left.toMs()));
      }
    }
    record(reset);
  }

  void record(TimeStep reset) throws SQLException {
    sql.update(
        "INSERT INTO ledgerview_time_resets VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
        reset.position(),
        reset.fromMs(),
        reset.toMs());
  }
}
