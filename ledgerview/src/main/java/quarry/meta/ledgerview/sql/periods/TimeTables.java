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
  /** A row of {@code ledgerview_time_resets} with this {@code to_ms} is no reset, but a note. */
  public static final long JUDGED = -1;

  private final Sql sql;

  public TimeTables(Sql sql) {
    this.sql = sql;
  }

  public Set<Long> resetTimes() throws SQLException {
    return Set.copyOf(
        sql.query(
            "SELECT to_ms FROM ledgerview_time_resets WHERE to_ms <> ?",
            row -> row.getLong(1),
            JUDGED));
  }

  /** Whether the meter met a reset, or learned of one in a gap, while this period was open. */
  public boolean hasResetIn(long period) throws SQLException {
    String query = "SELECT 1 FROM ledgerview_time_resets WHERE period = ? AND to_ms <> 0";
    return !sql.query(query, _ -> 1, period).isEmpty();
  }

  /** Steps must come in the log's order. */
  public void addJump(TimeStep step) throws SQLException {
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

  /** Those since the last reset that undid wrong clocks, and what that left. */
  public List<TimeStep> jumps() throws SQLException {
    return sql.query(
        "SELECT period, from_ms, to_ms FROM ledgerview_time_jumps ORDER BY period",
        row -> new TimeStep(row.getLong(1), row.getLong(2), row.getLong(3)));
  }

  /** Marks the periods that ended after the time that it set, and all from a number on. */
  public void addReset(TimeStep reset, long firstInDoubt) throws SQLException {
    List<TimeStep> jumps = jumps();
    new PeriodTables(sql).markClosedEarly(firstInDoubt, reset);
    if (reset.undoesWrongClocks()) {
      sql.update("DELETE FROM ledgerview_time_jumps");
      TimeStep left = reset.leftOf(jumps);
      if (left != null) {
        // Under the last closed period, since a damaged meter forgets the open one's jumps.
        addJump(new TimeStep(left.position() - 1, left.fromMs(), left.toMs()));
      }
    }
    record(reset);
  }

  public void record(TimeStep reset) throws SQLException {
    sql.update(
        "INSERT INTO ledgerview_time_resets VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
        reset.position(),
        reset.fromMs(),
        reset.toMs());
  }
}
