package quarry.meta.ledgerview.upgrade;

import static quarry.meta.ledgerview.sql.periods.TimeTables.JUDGED;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.MeterRow;
import quarry.meta.ledgerview.sql.periods.PeriodTables;
import quarry.meta.ledgerview.sql.periods.TimeTables;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.TimeStep;

/**
 * The resets of the log's time that release 0.2.0 may have made in the meter's gaps. The cluster
 * knows only the last, so any gap up to that one may hide another, of any length. Writers must hold
 * the lock on {@link MeterRow}.
 */
public final class HiddenResets {
  /** Stands for the last reset of a log that the database has left, and so cannot ask. */
  private static final TimeReset UNKNOWN = new TimeReset(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final String SECOND_FORMAT =
      "start_ms <= coalesce((SELECT from_ms FROM ledgerview_time_resets WHERE to_ms = 0), -1)";

  private static final String INCOMPLETE =
      """
      SELECT p.period, p.history_id, p.start_ms, p.end_ms, p.missing_ms,
        coalesce(previous.end_ms, 0), p.is_old
      FROM (SELECT period, history_id, start_ms, end_ms, missing_ms,
              CASE WHEN %1$s THEN 1 ELSE 0 END AS is_old
            FROM ledgerview_periods WHERE closed = 1 AND complete = 0
            UNION ALL
            SELECT ?, history_id, start_ms, time_ms, missing_ms, 0 FROM ledgerview_meter
            WHERE start_ms IS NOT NULL AND (complete = 0 OR ? = 1)) p
        LEFT JOIN ledgerview_periods previous ON previous.period = p.period - 1
      ORDER BY 1
      """
          .formatted(SECOND_FORMAT);

  /** Format 2 recorded no jumps, so any of its periods can hold one. */
  private static final String FIRST_IN_DOUBT =
      """
      SELECT period FROM ledgerview_periods
      WHERE period < ? AND history_id IN (0, ?) AND end_ms > ?
        AND (end_ms > ? OR %s OR period IN (SELECT period FROM ledgerview_time_jumps))
      ORDER BY period LIMIT 1
      """
          .formatted(SECOND_FORMAT);

  private record Incomplete(
      long number,
      long historyId,
      long startMs,
      long endMs,
      long missingMs,
      long previousEndMs,
      boolean isOfSecondFormat) {
    /** The time that is missing from the period after a reset is no gap. */
    boolean hasGap() {
      return missingMs > 0 && previousEndMs <= startMs;
    }

    /** See {@link UnrecordedResets}. */
    boolean shows(TimeReset reset) {
      return missingMs == 0
          ? startMs <= reset.toMs() && reset.toMs() < endMs
          : startMs + missingMs == reset.toMs();
    }
  }

  private final Sql sql;

  public HiddenResets(Sql sql) {
    this.sql = sql;
  }

  public boolean areJudged() throws SQLException {
    return !sql.query("SELECT 1 FROM ledgerview_time_resets WHERE to_ms = ?", _ -> 1, JUDGED)
        .isEmpty();
  }

  /** For a meter that has passed every entry of release 0.2.0. */
  public void setJudged() throws SQLException {
    new TimeTables(sql).record(new TimeStep(0, JUDGED, JUDGED));
  }

  /**
   * Marks the periods that such a reset would put in doubt.
   *
   * @param last null if release 0.2.0 made none in the log that the meter follows
   * @param isInGap the open period has a gap whose length is not known yet
   */
  public void mark(@Nullable TimeReset last, boolean isInGap) throws SQLException {
    long open = new PeriodTables(sql).closedCount() + 1;
    long log = longOf("SELECT history_id FROM ledgerview_meter");
    long firstMs = longOf("SELECT coalesce(min(start_ms), 0) FROM ledgerview_periods");
    // No gap after the meter has met the last reset can hide one.
    long lastSuspect =
        last == null
            ? 0
            : longOf(
                "SELECT coalesce(min(period), ?) FROM ledgerview_time_resets WHERE to_ms = ?",
                open,
                last.toMs());
    boolean hasReachedLast = last == null || last.toMs() < firstMs;
    for (Incomplete period : incomplete(open, isInGap)) {
      boolean isPending = isInGap && period.number == open;
      if (period.historyId != log && period.historyId != 0) {
        if (period.hasGap() && period.isOfSecondFormat) {
          markBefore(period, UNKNOWN);
        }
      } else if (last != null && period.number <= lastSuspect) {
        if (!isPending && period.shows(last)) {
          lastSuspect = 0;
        } else if (isPending || period.hasGap()) {
          // After a longer reset in the same gap, the last one begins before the gap's first time.
          if (period.startMs <= last.fromMs() || !hasReachedLast) {
            markBefore(period, last);
          }
          hasReachedLast |= period.endMs >= last.toMs();
        }
      }
    }
  }

  private void markBefore(Incomplete gap, TimeReset last) throws SQLException {
    long sinceMs = Math.min(gap.startMs, last.toMs()) - TimeStep.DOUBT_MS;
    for (long first :
        sql.query(
            FIRST_IN_DOUBT,
            row -> row.getLong(1),
            gap.number,
            gap.historyId,
            sinceMs,
            last.toMs())) {
      new PeriodTables(sql).markClosedEarlyBetween(first, gap.number - 1);
    }
  }

  private List<Incomplete> incomplete(long open, boolean isInGap) throws SQLException {
    return sql.query(
        INCOMPLETE,
        row ->
            new Incomplete(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getLong(5),
                row.getLong(6),
                row.getInt(7) == 1),
        open,
        isInGap ? 1 : 0);
  }

  private long longOf(String query, Object... parameters) throws SQLException {
    return sql.query(query, row -> row.getLong(1), parameters).getFirst();
  }
}
