package quarry.meta.ledgerview.sql.periods;

import java.util.List;
import java.util.Map;
import quarry.meta.ledgerview.billing.PeriodUsage;

/** The tables of billing periods, in the form that {@link Schema} creates. Part of the format. */
public final class BillingSchema {
  public static final String METER = "ledgerview_meter";

  public static final String RESETS = "ledgerview_time_resets";
  public static final String DOUBTS = "ledgerview_time_doubts";

  /** Kept apart from the period's checksum, since a reset marks periods without reading them. */
  public static final String MARKS_CHECKSUM = "(checksum + closed_early + 2 * repeated)";

  /** A condition on a row of {@code ledgerview_periods}. See {@link DoubtTable}. */
  static final String IS_PROVISIONAL =
      "EXISTS (SELECT 1 FROM ledgerview_time_doubts WHERE to_ms IS NULL AND from_ms < end_ms)";

  private static final String AWAITS_CONFIRMATION =
      "(%s OR %s)".formatted(IS_PROVISIONAL, WitnessedRows.IS_UNCONFIRMED);

  /** A mirror of format 2 leaves the marks' checksum out. */
  private static final String COMPLETE =
      """
      CASE WHEN closed_early = 0 AND coalesce(marks_checksum, %1$s) = %1$s AND NOT %2$s
        THEN complete ELSE 0 END
      """
          .formatted(MARKS_CHECKSUM, AWAITS_CONFIRMATION);

  private static final String PERIOD_ROWS =
      """
      SELECT start_ms, end_ms, bucket, storage_class, byte_ms, %s AS complete, missing_ms,
        first_index, last_index, cluster_id, p.period
      FROM ledgerview_periods p JOIN ledgerview_period_rows r ON r.period = p.period
      WHERE closed = 1 AND repeated = %s
      """;

  /** The queries of the SQL views, by name. */
  public static final Map<String, String> VIEWS =
      Map.of(
          PeriodUsage.VIEW,
          PERIOD_ROWS.formatted(COMPLETE, 0),
          "repeated_usage_periods",
          PERIOD_ROWS.formatted(COMPLETE, 1),
          "billing_periods",
          """
          SELECT period, start_ms, end_ms, %s AS complete, missing_ms, first_index, last_index,
            cluster_id, repeated, closed_early, %s AS provisional
          FROM ledgerview_periods WHERE closed = 1
          """
              .formatted(COMPLETE, flag(AWAITS_CONFIRMATION)),
          PeriodUsage.OWNER_VIEW,
          """
          SELECT start_ms, end_ms, owner, bucket, storage_class, byte_ms, %s AS complete, repeated,
            p.period
          FROM ledgerview_periods p JOIN ledgerview_period_owners o ON o.period = p.period
          WHERE closed = 1
          """
              .formatted(COMPLETE));

  /** Those of format 2. */
  public static final List<String> STATEMENTS =
      List.of(
          """
          CREATE TABLE ledgerview_meter (
            one {number} PRIMARY KEY, writes {number} NOT NULL DEFAULT 0,
            applied_index {number} NOT NULL DEFAULT 0, history_id {number} NOT NULL DEFAULT 0,
            log_hash {number} NOT NULL DEFAULT 0, source_index {number} NOT NULL DEFAULT 0,
            current_at_ms {number} NOT NULL DEFAULT 0, committed_at_ms {number}, problem {text},
            period_ms {number} NOT NULL, phase {text} NOT NULL, start_ms {number},
            first_index {number}, time_ms {number}, missing_ms {number}, complete {number},
            checksum {number} NOT NULL DEFAULT 0)
          """,
          """
          CREATE TABLE ledgerview_meter_pages (page {number} PRIMARY KEY, accounts {bytes} NOT NULL)
          """,
          """
          CREATE TABLE ledgerview_periods (
            period {number} PRIMARY KEY, start_ms {number} NOT NULL, end_ms {number} NOT NULL,
            first_index {number} NOT NULL, last_index {number} NOT NULL,
            missing_ms {number} NOT NULL, complete {number} NOT NULL, cluster_id {text} NOT NULL,
            history_id {number} NOT NULL, checksum {number} NOT NULL, repeated {number} NOT NULL,
            closed {number} NOT NULL DEFAULT 0, closed_early {number} NOT NULL DEFAULT 0)
          """,
          "CREATE INDEX ledgerview_periods_by_end ON ledgerview_periods (end_ms)",
          """
          CREATE TABLE ledgerview_period_rows (
            period {number} NOT NULL, bucket {text} NOT NULL, storage_class {text} NOT NULL,
            byte_ms {sum} NOT NULL, PRIMARY KEY (period, bucket, storage_class)) {appended}
          """);

  /** What format 3 adds. */
  public static final List<String> ADDITIONS =
      List.of(
          // A dump of an earlier format that is put back leaves these behind.
          "DROP TABLE IF EXISTS ledgerview_time_jumps",
          "DROP TABLE IF EXISTS ledgerview_time_resets",
          "DROP TABLE IF EXISTS ledgerview_gaps",
          "DROP TABLE IF EXISTS ledgerview_former_logs",
          "ALTER TABLE ledgerview_meter ADD last_entry_ms {number}",
          "ALTER TABLE ledgerview_periods ADD marks_checksum {number}",
          "ALTER TABLE ledgerview_meter ADD closed_periods {number} NOT NULL DEFAULT 0",
          """
          CREATE TABLE ledgerview_time_jumps (
            period {number} PRIMARY KEY, from_ms {number} NOT NULL, to_ms {number} NOT NULL)
          """,
          """
          CREATE TABLE ledgerview_time_resets (
            period {number} NOT NULL, from_ms {number} NOT NULL, to_ms {number} PRIMARY KEY)
          """,
          """
          CREATE TABLE ledgerview_gaps (
            last_index {number} PRIMARY KEY, checksum {number} NOT NULL, meter {bytes} NOT NULL)
          """,
          """
          CREATE TABLE ledgerview_former_logs (
            cluster_id {text} NOT NULL, history_id {number} NOT NULL,
            PRIMARY KEY (cluster_id, history_id))
          """);

  /** What format 4 adds. A dump of an earlier format that is put back leaves the table behind. */
  public static final List<String> DOUBT_TABLE =
      List.of(
          """
          CREATE TABLE IF NOT EXISTS ledgerview_time_doubts (
            doubt {number} PRIMARY KEY, from_ms {number} NOT NULL, to_ms {number})
          """,
          "DELETE FROM ledgerview_time_doubts");

  /** Format 4 adds this too, and such a dump leaves it behind likewise. */
  public static final List<String> OWNER_TABLE =
      List.of(
          "DROP VIEW IF EXISTS " + PeriodUsage.OWNER_VIEW,
          "DROP TABLE IF EXISTS ledgerview_period_owners",
          """
          CREATE TABLE ledgerview_period_owners (
            period {number} NOT NULL, bucket {text} NOT NULL, storage_class {text} NOT NULL,
            owner {text} NOT NULL, byte_ms {sum} NOT NULL,
            PRIMARY KEY (period, bucket, storage_class, owner)) {appended}
          """);

  /** In {@code checked_periods}: none, and the meter comes from a mirror of 0.3.0 or earlier. */
  public static final long MAY_HAVE_SKIPPED = -1;

  /**
   * For SQLite: each amount as two integers, whose sums are exact or fail. An amount that is too
   * large even for that fails too, by an overflow in {@code abs}.
   */
  public static final String SUMMABLE_VIEW =
      """
      CREATE VIEW IF NOT EXISTS summable_usage_periods AS
      SELECT start_ms, end_ms, bucket, storage_class,
        CASE WHEN length(byte_ms) <= 27
          THEN CAST(substr(byte_ms, 1, max(0, length(byte_ms) - 9)) AS INTEGER)
          ELSE abs(-9223372036854775807 - min(1, length(byte_ms))) END AS gb_ms,
        CAST(substr(byte_ms, -9) AS INTEGER) AS rest_byte_ms, complete, period
      FROM (SELECT * FROM usage_periods UNION ALL SELECT * FROM repeated_usage_periods)
      """;

  public static final String PROGRESS =
      """
      SELECT view_name, applied_index, source_index, current_at_ms, committed_at_ms,
        generation, definition
      FROM ledgerview_generations WHERE state = 'published' AND damaged = 0
      UNION ALL
      SELECT 'usage_periods', applied_index, source_index, current_at_ms, committed_at_ms,
        one, 'period_ms=' || period_ms
      FROM ledgerview_meter WHERE committed_at_ms IS NOT NULL
      """;

  private BillingSchema() {}

  /** A condition as 1 or 0. */
  static String flag(String condition) {
    return "CASE WHEN " + condition + " THEN 1 ELSE 0 END";
  }
}
