package quarry.meta.ledgerview.sql.periods;

import java.sql.SQLException;
import java.util.List;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * {@code ledgerview_adoptions}: where the database turned from one log to another. If both clusters
 * were running, either's archive holds all of a period's time, but only a part of its usage.
 */
public final class AdoptionTable {
  /**
   * Of format 4, but for the last column. A dump of an earlier format that is put back leaves the
   * table behind.
   */
  public static final List<String> STATEMENTS =
      List.of(
          "DROP TABLE IF EXISTS ledgerview_adoptions",
          """
          CREATE TABLE ledgerview_adoptions (
            adoption {number} PRIMARY KEY, cluster_id {text} NOT NULL, history_id {number} NOT NULL,
            period {number} NOT NULL, measured_ms {number} NOT NULL, at_ms {number} NOT NULL,
            began_ms {number} NOT NULL DEFAULT 0)
          """);

  /** A log, of which a history id of 0 is unknown. */
  public record Log(String clusterId, long historyId) {
    boolean mayBe(Log known) {
      return clusterId.equals(known.clusterId) && (historyId == 0 || historyId == known.historyId);
    }
  }

  /**
   * An operator's word on when a log alone took the writes.
   *
   * @param sinceMs counts if it is earlier than the log's adoption
   * @param untilMs for a former log; the earliest of all times if nobody has said
   */
  public record Served(long sinceMs, long untilMs) {
    boolean endedBefore(long timeMs) {
      return untilMs != Long.MIN_VALUE && untilMs < timeMs;
    }
  }

  /** Callers had left the former log by {@code atMs}, while this period was open. */
  private record Adoption(Log former, long period, long atMs) {}

  private final Sql sql;

  public AdoptionTable(Sql sql) {
    this.sql = sql;
  }

  /** Format 2 noted no adoption, and one in the first period shows in no period before it. */
  public void distrustFirstPeriod() throws SQLException {
    sql.update("INSERT INTO ledgerview_adoptions VALUES (0, '', 0, 1, 0, 0, 0)");
  }

  /** Notes that the meter has just left a log. Only format 5 filled the columns that get 0. */
  public void add(Log former, long servedSinceMs) throws SQLException {
    MeterRow.lock(sql);
    sql.update(
        """
        INSERT INTO ledgerview_adoptions
        SELECT coalesce(max(adoption), 0) + 1, ?, ?, ?, 0, ?, 0 FROM ledgerview_adoptions
        """,
        former.clusterId(),
        former.historyId(),
        new PeriodTables(sql).closedCount() + 1,
        servedSinceMs == Long.MAX_VALUE ? sql.nowMs() : servedSinceMs);
  }

  /**
   * Moves the last adoption back to the present, if a reset has left it in the future by both the
   * log's time and the database's clock.
   *
   * @param logMs the time of the log's newest entry
   */
  public void followReset(long logMs) throws SQLException {
    String resetSince =
        """
        SELECT adoption FROM ledgerview_adoptions a
        WHERE adoption = (SELECT max(adoption) FROM ledgerview_adoptions) AND at_ms > ?
          AND EXISTS (SELECT 1 FROM ledgerview_time_resets r
                      WHERE r.period >= a.period AND r.from_ms >= a.at_ms AND r.to_ms > 0)
        """;
    long nowMs = Math.max(logMs, sql.nowMs());
    for (long adoption : sql.query(resetSince, row -> row.getLong(1), nowMs)) {
      sql.update("UPDATE ledgerview_adoptions SET at_ms = ? WHERE adoption = ?", nowMs, adoption);
    }
  }

  /** Whether a period closed after the last adoption. Formats before 4 noted none. */
  boolean isKnownToFollowAll(long period) throws SQLException {
    String query =
        "SELECT period FROM ledgerview_adoptions WHERE adoption > 0 ORDER BY adoption DESC LIMIT 1";
    return sql.query(query, row -> row.getLong(1)).stream().anyMatch(open -> open <= period);
  }

  /** Since when the meter's log is known to be the only one that serves callers. */
  public long servedSinceMs() throws SQLException {
    String query = "SELECT at_ms FROM ledgerview_adoptions ORDER BY adoption DESC LIMIT 1";
    return sql.query(query, row -> row.getLong(1)).stream().findAny().orElse(Long.MIN_VALUE);
  }

  /** Whether no part of a period is another log's. False if the database cannot tell. */
  public boolean isWhollyOf(Log log, StoredPeriod stored, Served served) throws SQLException {
    MeterRow.lock(sql);
    ClosedPeriod period = stored.period();
    if (served.endedBefore(period.endMs())) {
      return false;
    }
    List<Adoption> adoptions =
        sql.query(
            """
            SELECT cluster_id, history_id, period, at_ms FROM ledgerview_adoptions
            WHERE period <= ? ORDER BY adoption
            """,
            row ->
                new Adoption(
                    new Log(row.getString(1), row.getLong(2)), row.getLong(3), row.getLong(4)),
            period.number());
    if (new Log(stored.clusterId(), period.historyId()).mayBe(log)) {
      return adoptions.stream().noneMatch(adoption -> adoption.period() == period.number())
          && (adoptions.isEmpty()
              || !period.beginsBefore(Math.min(served.sinceMs(), adoptions.getLast().atMs())))
          && followsNoOther(log, period);
    }
    Adoption previous = null;
    for (Adoption adoption : adoptions) {
      boolean beginsInLog =
          previous == null
              || (period.number() > previous.period() && period.startMs() >= previous.atMs());
      // A cluster that left no trace may have come between, so only an operator knows the end.
      boolean endsInLog = period.endMs() <= Math.min(adoption.atMs(), served.untilMs());
      if (beginsInLog
          && endsInLog
          && adoption.former().mayBe(log)
          && (period.number() != adoption.period() || followsNoOther(log, period))) {
        return true;
      }
      previous = adoption;
    }
    return false;
  }

  /** An adoption by a mirror of an earlier format shows only in the period before. */
  private boolean followsNoOther(Log log, ClosedPeriod period) throws SQLException {
    List<Log> previous =
        sql.query(
            "SELECT cluster_id, history_id FROM ledgerview_periods WHERE period = ?",
            row -> new Log(row.getString(1), row.getLong(2)),
            period.number() - 1);
    return previous.isEmpty()
        ? period.number() == 1 || !new PeriodTables(sql).hasFormerLog()
        : previous.getFirst().mayBe(log);
  }
}
