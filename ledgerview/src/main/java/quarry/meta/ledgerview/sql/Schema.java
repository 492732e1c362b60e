package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.AdoptionTable;
import quarry.meta.ledgerview.sql.periods.BillingSchema;
import quarry.meta.ledgerview.sql.periods.ClockCheckTable;
import quarry.meta.ledgerview.sql.periods.DoubtTable;
import quarry.meta.ledgerview.sql.periods.Evidence;
import quarry.meta.ledgerview.sql.periods.MeterRow;
import quarry.meta.ledgerview.sql.periods.WitnessedRows;
import quarry.meta.ledgerview.sql.views.RowTable;
import quarry.meta.ledgerview.upgrade.UnrecordedResets;
import quarry.meta.ledgerview.upgrade.UnwatchedJumps;
import quarry.meta.ledgerview.view.Column;

/**
 * Creates and migrates the bookkeeping tables, and knows whose database this is.
 *
 * <p>Each format only adds to the one before. A database gets the additions and the newest number
 * at once, which shuts out the mirrors that would not keep its checksums or the cluster's doubts
 * about the time.
 */
final class Schema {
  private static final long FIRST_FORMAT = 1;
  private static final long SECOND_FORMAT = 2;
  private static final long FOURTH_FORMAT = 4;
  private static final long FIFTH_FORMAT = 5;
  private static final long FORMAT = 6;

  static final String META = "ledgerview_meta";
  static final String CATALOG = "ledgerview_generations";

  /** Every table but those of the views' rows. */
  static final List<String> BOOKKEEPING =
      Stream.of(
              "meta",
              "generations",
              "definitions",
              "meter",
              "meter_pages",
              "periods",
              "period_rows",
              "period_owners",
              "time_jumps",
              "time_resets",
              "time_doubts",
              "clock_checks",
              "gaps",
              "former_logs",
              "adoptions",
              "evidence")
          .map(name -> "ledgerview_" + name)
          .toList();

  private static final List<String> FIRST_TABLES =
      List.of(
          """
          CREATE TABLE ledgerview_meta (format {number} PRIMARY KEY, cluster_id {text} NOT NULL)
          """,
          """
          CREATE TABLE ledgerview_generations (
            view_name {text} NOT NULL, generation {number} NOT NULL, state {text} NOT NULL,
            definition {text} NOT NULL, applied_index {number} NOT NULL DEFAULT 0,
            scan_position {bytes}, scanned_objects {number} NOT NULL DEFAULT 0,
            expected_objects {number} NOT NULL DEFAULT 0, source_index {number} NOT NULL DEFAULT 0,
            current_at_ms {number} NOT NULL DEFAULT 0, committed_at_ms {number} NOT NULL DEFAULT 0,
            PRIMARY KEY (view_name, generation))
          """,
          """
          CREATE UNIQUE INDEX ledgerview_one_of_each_state
          ON ledgerview_generations (view_name, state) WHERE state <> 'retired'
          """,
          """
          CREATE VIEW view_progress AS
          SELECT view_name, applied_index, source_index, current_at_ms, committed_at_ms,
            generation, definition
          FROM ledgerview_generations WHERE state = 'published'
          """);

  /**
   * A mirror of format 1 updates neither {@code log_hash} nor {@code checksum}. So they hold only
   * while {@code sealed_at_ms} equals {@code committed_at_ms}, which its commits change.
   */
  private static final List<String> ADDITIONS =
      List.of(
          "ALTER TABLE ledgerview_generations ADD history_id {number} NOT NULL DEFAULT 0",
          "ALTER TABLE ledgerview_generations ADD log_hash {number} NOT NULL DEFAULT 0",
          "ALTER TABLE ledgerview_generations ADD checksum {number}",
          "ALTER TABLE ledgerview_generations ADD sealed_at_ms {number} NOT NULL DEFAULT 0",
          "ALTER TABLE ledgerview_generations ADD damaged {number} NOT NULL DEFAULT 0",
          "ALTER TABLE ledgerview_generations ADD problem {text}",
          """
          CREATE TABLE ledgerview_definitions (
            view_name {text} NOT NULL, definition {text} NOT NULL,
            PRIMARY KEY (view_name, definition))
          """);

  /** A migration cannot mend evidence that it has yet to create. */
  private final Sql sql;

  private final Sql guarded;

  Schema(Sql sql) {
    this.sql = sql.unguarded();
    this.guarded = sql;
  }

  boolean exists() throws SQLException {
    return sql.tables().contains("ledgerview_meta");
  }

  boolean hasAdditions() throws SQLException {
    return sql.tables().contains("ledgerview_definitions");
  }

  /**
   * Whether {@link #claim} has nothing to do or to refuse. Mirrors ask this every second, so it
   * takes few round trips.
   */
  boolean isClaimedBy(String clusterId) throws SQLException {
    List<String> needed =
        List.of(
            META,
            "ledgerview_definitions",
            "ledgerview_periods",
            BillingSchema.RESETS,
            BillingSchema.DOUBTS);
    return sql.tables().containsAll(needed)
        && sql.query(
                "SELECT format, cluster_id FROM ledgerview_meta",
                row -> row.getLong(1) == FORMAT && clusterId.equals(row.getString(2)))
            .equals(List.of(true))
        && sql.dialect().tablesWithoutKeys(sql.connection()).isEmpty()
        && sql.columns("ledgerview_periods").contains("marks_checksum");
  }

  /** Creates the tables for this cluster if there are none, and refuses another cluster's. */
  void claim(String clusterId) throws SQLException {
    if (!exists()) {
      create(FIRST_TABLES);
      sql.update("INSERT INTO ledgerview_meta VALUES (?, ?)", FORMAT, clusterId);
    }
    if (!clusterId().equals(clusterId) && hasDamagedEvidence()) {
      // The id itself may be what is damaged.
      new Evidence(sql).lockAndMend();
    }
    checkCluster(clusterId);
    migrate();
  }

  /** Checks the format, and that the tables are whole, before it changes anything. */
  void migrate() throws SQLException {
    clusterId();
    requireKeys();
    if (isInFormat(FORMAT) && hasAdditions() && hasTimeTables() && hasDoubts()) {
      return;
    }
    List<String> before = sql.tables();
    if (hasEvidence() && hasBilling()) {
      // Damage must not be sealed as the truth.
      new Evidence(sql).lockAndMend();
    }
    if (!hasAdditions()) {
      create(ADDITIONS);
      create(sql.dialect().functions());
    }
    boolean hadBilling = hasBilling();
    boolean hadOldMeter = hadBilling && !hasDoubts();
    if (!hadBilling) {
      create(BillingSchema.STATEMENTS);
      create(sql.dialect().storeUncompressed("ledgerview_meter_pages", "accounts"));
    }
    addColumn("ledgerview_periods", "withdrawn", 0);
    if (!hasTimeTables()) {
      create(BillingSchema.ADDITIONS);
      new UnwatchedJumps(sql).boundDoubtOfUnrecordedJumps();
      create(sql.dialect().replaceView("view_progress", BillingSchema.PROGRESS));
    }
    if (!hadBilling && isInFormat(FIRST_FORMAT)) {
      // Its billing starts where its bucket_usage stands.
      MeterRow.create(sql, MeterState.Phase.LOST);
    }
    if (isInFormat(SECOND_FORMAT)) {
      sql.update("UPDATE ledgerview_periods SET marks_checksum = " + BillingSchema.MARKS_CHECKSUM);
    }
    if (!hadBilling || !hasDoubts()) {
      addDoubts(hadBilling);
    }
    createBillingViews(hadBilling);
    if (hadBilling) {
      // Counting a write makes a mirror of an earlier format look again, and so stop.
      sql.update("UPDATE ledgerview_meter SET writes = writes + 1");
    }
    // How many periods had closed when the meter last agreed with the cluster.
    addColumn(BillingSchema.METER, "checked_periods", 0);
    if (hadOldMeter) {
      sql.update("UPDATE ledgerview_meter SET checked_periods = ?", BillingSchema.MAY_HAVE_SKIPPED);
    }
    for (String checksum : Evidence.CHECKSUMS) {
      addColumn(BillingSchema.METER, checksum, -1);
    }
    addColumn("ledgerview_adoptions", "began_ms", 0);
    create(List.of(ClockCheckTable.CREATE, Evidence.CREATE_COPY));
    new WitnessedRows(sql).beginUnlessBegun();
    new Evidence(sql).seal();
    shareNewTables(before);
    sql.update("UPDATE ledgerview_meta SET format = ?", FORMAT);
  }

  private void addColumn(String table, String column, long initial) throws SQLException {
    if (!sql.columns(table).contains(column)) {
      create(
          List.of(
              "ALTER TABLE %s ADD %s {number} NOT NULL DEFAULT %s"
                  .formatted(table, column, initial)));
    }
  }

  /** Ledgerview's own view may be left from a later format, and is replaced. */
  private void requireOwnerViewIsOurs() throws SQLException {
    String name = PeriodUsage.OWNER_VIEW;
    for (String query : sql.query(sql.dialect().definitionQuery(), row -> row.getString(1), name)) {
      if (!query.contains("ledgerview_period_owners")) {
        throw new WrongDatabaseException(
            "%s has a view or table called %s, and this version needs that name. Rename yours"
                .formatted(sql.dialect(), name));
      }
    }
  }

  /** Whoever could bill before must not be stopped by the tables that a bill now reads too. */
  private void shareNewTables(List<String> before) throws SQLException {
    List<String> added = new ArrayList<>(BOOKKEEPING);
    added.removeAll(before);
    for (String role : sql.dialect().readersOf(sql.connection(), "ledgerview_period_rows")) {
      for (String table : added) {
        sql.update("GRANT SELECT ON %s TO %s".formatted(table, role));
      }
    }
  }

  private void addDoubts(boolean hadBilling) throws SQLException {
    boolean hasMeter = hadBilling && sql.update("UPDATE ledgerview_meter SET writes = writes") == 1;
    create(BillingSchema.DOUBT_TABLE);
    create(AdoptionTable.STATEMENTS);
    requireOwnerViewIsOurs();
    create(BillingSchema.OWNER_TABLE);
    if (hasMeter) {
      new DoubtTable(sql).setUnknown();
      UnrecordedResets.mark(sql);
      UnrecordedResets.doubtGaps(sql);
      new AdoptionTable(sql).distrustFirstPeriod();
    }
  }

  private void createBillingViews(boolean hadBilling) throws SQLException {
    for (Map.Entry<String, String> view : BillingSchema.VIEWS.entrySet()) {
      create(
          hadBilling
              ? sql.dialect().replaceView(view.getKey(), view.getValue())
              : List.of("CREATE VIEW " + view.getKey() + " AS " + view.getValue()));
    }
    if (sql.dialect().roundsLargeSums()) {
      sql.update(BillingSchema.SUMMABLE_VIEW);
    }
  }

  /** A restore loads table by table, and gives each its primary key only after its rows. */
  private void requireKeys() throws SQLException {
    List<String> keyless = sql.dialect().tablesWithoutKeys(sql.connection());
    if (keyless.isEmpty()) {
      return;
    }
    List<String> ours = new ArrayList<>(BOOKKEEPING);
    ours.addAll(
        sql.query(
            "SELECT view_name FROM ledgerview_generations",
            row -> RowTable.nameFor(row.getString(1))));
    for (String table : keyless) {
      if (ours.contains(table)) {
        throw beingRestored(table + " has no primary key");
      }
    }
  }

  private IllegalStateException beingRestored(String sign) {
    return new IllegalStateException(
        "%s is being restored, or its restore did not end: %s".formatted(sql.dialect(), sign));
  }

  boolean hasTimeTables() throws SQLException {
    return sql.tables().containsAll(List.of(BillingSchema.RESETS, "ledgerview_periods"))
        && sql.columns("ledgerview_periods").contains("marks_checksum");
  }

  boolean hasDoubts() throws SQLException {
    String older = "SELECT 1 FROM ledgerview_meta WHERE format < ?";
    return sql.tables().contains(BillingSchema.DOUBTS)
        && sql.query(older, _ -> true, FOURTH_FORMAT).isEmpty();
  }

  boolean hasEvidence() throws SQLException {
    return isInFormat(FORMAT) || isInFormat(FIFTH_FORMAT);
  }

  boolean hasDamagedEvidence() throws SQLException {
    return exists() && hasEvidence() && hasBilling() && !new Evidence(sql).isWhole();
  }

  void requireNewest() throws SQLException {
    if (!isInFormat(FORMAT)) {
      throw new IllegalStateException(sql.dialect() + " has not been migrated");
    }
  }

  boolean hasBilling() throws SQLException {
    return sql.tables().contains(BillingSchema.METER);
  }

  private boolean isInFormat(long format) throws SQLException {
    return !sql.query("SELECT 1 FROM ledgerview_meta WHERE format = ?", _ -> true, format)
        .isEmpty();
  }

  /** Gives the database to a cluster, and notes the log that it mirrored before. */
  void setCluster(String clusterId) throws SQLException {
    guarded.update(
        """
        INSERT INTO ledgerview_former_logs
        SELECT cluster_id, history_id FROM ledgerview_meta, ledgerview_meter WHERE true
        ON CONFLICT DO NOTHING
        """);
    guarded.update("UPDATE ledgerview_meta SET format = ?, cluster_id = ?", FORMAT, clusterId);
  }

  boolean hasLostMeta() throws SQLException {
    return sql.query("SELECT 1 FROM ledgerview_meta", _ -> true).isEmpty();
  }

  /** Puts back {@link #META} from the evidence's copy, without reading it. */
  void refillMeta() throws SQLException {
    if (!hasBilling() || !sql.columns(BillingSchema.METER).containsAll(Evidence.CHECKSUMS)) {
      throw new IllegalStateException(
          "%s has a corrupt page in %s, which names its cluster. Restore the database from a backup"
              .formatted(sql.dialect(), META));
    }
    List<@Nullable Object[]> rows = new ArrayList<>();
    // The copy does not tell format 5 from 6, and the migration between them may be repeated.
    rows.add(new @Nullable Object[] {FIFTH_FORMAT, new Evidence(sql).copiedClusterId()});
    sql.dialect().refill(sql.connection(), META, List.of("format", "cluster_id"), rows);
  }

  void checkCluster(String clusterId) throws SQLException {
    WrongDatabaseException.checkCluster(sql.dialect().toString(), clusterId(), clusterId);
  }

  /** Also checks the format. */
  String clusterId() throws SQLException {
    if (!exists()) {
      throw new WrongDatabaseException(
          sql.dialect() + " holds no views; `ledgerview run` creates them");
    }
    List<String> ids =
        sql.query(
            "SELECT cluster_id FROM ledgerview_meta WHERE format BETWEEN ? AND ?",
            row -> row.getString(1),
            FIRST_FORMAT,
            FORMAT);
    if (ids.isEmpty() && hasLostMeta()) {
      throw beingRestored("ledgerview_meta is empty");
    } else if (ids.isEmpty()) {
      throw new WrongDatabaseException(
          sql.dialect() + " is in a format that this version does not know");
    }
    return ids.getFirst();
  }

  private void create(List<String> statements) throws SQLException {
    Dialect dialect = sql.dialect();
    for (String statement : statements) {
      sql.update(
          statement
              .replace("{number}", dialect.typeName(Column.Type.NUMBER))
              .replace("{text}", dialect.typeName(Column.Type.TEXT))
              .replace("{sum}", dialect.typeName(Column.Type.SUM))
              .replace("{appended}", dialect.tableOptions(false))
              .replace("{bytes}", dialect.bytesTypeName()));
    }
  }
}
