package quarry.meta.ledgerview.sql.periods;

import java.sql.SQLException;
import java.util.List;
import quarry.meta.ledgerview.billing.ClockCheck;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.UnwatchedTime;

/**
 * A copy of the cluster's {@link ClockDoubt}s. One that has ended marks its periods for good. The
 * open one has no {@code to_ms}, and makes its periods provisional for as long as it is here. The
 * table also holds the {@link WitnessedRows}. Writers must hold the lock on {@link MeterRow}.
 */
public final class DoubtTable {
  /** The number of the last period that closed before the present log was adopted, or 0. */
  static final String LAST_FORMER_PERIOD =
      "(SELECT coalesce(max(a.period), 1) - 1 FROM ledgerview_adoptions a)";

  /** The number of the doubt that {@link #openFromFirstJumpIn} keeps. */
  private static final long UNWATCHED = -2;

  private final Sql sql;

  public DoubtTable(Sql sql) {
    this.sql = sql;
  }

  /** Notes that the doubts are unknown, with a row that covers no time. */
  public void setUnknown() throws SQLException {
    sql.update("INSERT INTO ledgerview_time_doubts VALUES (0, 0, 0)");
  }

  public boolean isUnknown() throws SQLException {
    return lengthOfOneEndingAt(0) >= 0;
  }

  /** Returns -1 if none ends then. */
  public long lengthOfOneEndingAt(long timeMs) throws SQLException {
    return sql.query(
            "SELECT coalesce(max(to_ms - from_ms), -1) FROM ledgerview_time_doubts"
                + " WHERE doubt >= 0 AND to_ms = ?",
            row -> row.getLong(1),
            timeMs)
        .getFirst();
  }

  /** Adds an open doubt for a migration, unless there is one. {@link #replace} removes it. */
  public void openFrom(long timeMs) throws SQLException {
    sql.update(
        "INSERT INTO ledgerview_time_doubts VALUES (-1, ?, NULL) ON CONFLICT DO NOTHING", timeMs);
  }

  /** Keeps a doubt open from the first period of this log that may have a long jump in the span. */
  public void openFromFirstJumpIn(UnwatchedTime span) throws SQLException {
    sql.update("DELETE FROM ledgerview_time_doubts WHERE doubt = ?", UNWATCHED);
    // A period's jumps are stored as one, so each may lie anywhere after its start.
    String jumps =
        """
        SELECT coalesce(p.start_ms, m.start_ms, j.from_ms), j.from_ms, j.to_ms
        FROM ledgerview_meter m, ledgerview_time_jumps j
          LEFT JOIN ledgerview_periods p ON p.period = j.period
        WHERE j.period > %s ORDER BY j.period
        """
            .formatted(LAST_FORMER_PERIOD);
    for (TimeStep jump :
        sql.query(jumps, row -> new TimeStep(row.getLong(1), row.getLong(2), row.getLong(3)))) {
      long fromMs = Math.min(jump.position(), jump.fromMs());
      if (jump.isLong() && span.overlaps(fromMs, jump.toMs())) {
        sql.update("INSERT INTO ledgerview_time_doubts VALUES (?, ?, NULL)", UNWATCHED, fromMs);
        return;
      }
    }
  }

  public void replace(List<ClockDoubt> doubts) throws SQLException {
    sql.update("DELETE FROM ledgerview_time_doubts WHERE doubt > ?", UNWATCHED);
    long formerEndMs =
        sql.query(
                "SELECT coalesce(max(end_ms), 0) FROM ledgerview_periods WHERE period = "
                    + LAST_FORMER_PERIOD,
                row -> row.getLong(1))
            .getFirst();
    long servedSinceMs = new AdoptionTable(sql).servedSinceMs();
    long number = 1;
    for (ClockDoubt doubt : ClockCheck.narrow(doubts, new PeriodTables(sql).clockChecks())) {
      // A restored log inherits its backup's doubts, which the former log has judged since. But a
      // later step back may show that the clocks were ahead under both logs.
      boolean sparesFormerLog = doubt.firstStepMs() < formerEndMs;
      if (!sparesFormerLog && !doubt.isOpen()) {
        mark("period <= " + LAST_FORMER_PERIOD, doubt.fromMs(), doubt.toMs());
      }
      sql.update(
          "INSERT INTO ledgerview_time_doubts VALUES (?, ?, ?)",
          number++,
          doubt.isOpen() && sparesFormerLog
              ? Math.max(doubt.fromMs(), Math.min(formerEndMs, servedSinceMs))
              : doubt.fromMs(),
          doubt.isOpen() ? null : doubt.toMs());
    }
    markAfter(0);
  }

  /** Marks the present log's periods after a number, if an ended doubt touches them. */
  public void markAfter(long number) throws SQLException {
    record Span(long fromMs, long toMs) {}
    String ended =
        """
        SELECT from_ms, to_ms FROM ledgerview_time_doubts
        WHERE doubt >= 0 AND to_ms >= (SELECT min(start_ms) FROM ledgerview_periods WHERE period > ?)
        """;
    for (Span doubt : sql.query(ended, row -> new Span(row.getLong(1), row.getLong(2)), number)) {
      mark(
          "period > %d AND period > %s".formatted(number, LAST_FORMER_PERIOD),
          doubt.fromMs,
          doubt.toMs);
    }
  }

  /** Spares a repeat that was measured only from the doubt's end, and so is incomplete. */
  private void mark(String candidates, long fromMs, long toMs) throws SQLException {
    sql.update(
        "%s %s AND %s AND NOT (repeated = 1 AND start_ms + missing_ms = ?)"
            .formatted(PeriodTables.MARK, candidates, Exactness.TOUCHES),
        fromMs,
        toMs,
        toMs);
  }

  /** On an operator's word that the clocks were right. Ended doubts keep their marks. */
  public void liftOpen() throws SQLException {
    sql.update("DELETE FROM ledgerview_time_doubts WHERE to_ms IS NULL");
  }

  /** For a database that leaves its cluster, which then cannot confirm the open doubt. */
  public void markProvisional() throws SQLException {
    sql.update(PeriodTables.MARK + BillingSchema.IS_PROVISIONAL);
    sql.update("DELETE FROM ledgerview_time_doubts WHERE NOT " + WitnessedRows.ARE_OURS);
  }
}
