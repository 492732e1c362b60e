package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.Evidence;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.view.BucketUsage;

/** Damages each table that the database has, unless another test is named for it. */
class EveryTableTest extends OnEachEngine {
  private static final Map<String, Class<?>> DAMAGED_ELSEWHERE =
      Map.of(
          "ledgerview_meta", RestoreUnderMirrorTest.class,
          "ledgerview_generations", DamageTest.class,
          "ledgerview_definitions", CorruptPagesTest.class,
          "ledgerview_meter", DamagedMeterTest.class,
          "ledgerview_meter_pages", DamagedMeterTest.class,
          "ledgerview_periods", BillTest.class,
          "ledgerview_period_rows", BillTest.class,
          "ledgerview_period_owners", EveryTableTest.class,
          "ledgerview_evidence", EveryTableTest.class,
          "ledgerview_gaps", GapsTest.class);

  @BeforeEach
  void fillEveryTable() throws Exception {
    rig.stopCheckingPeriods();
    cluster.clockMs = FakeCluster.START_MS;
    cluster.write(Op.put("a", 1));
    cluster.clockMs += 25_000;
    try (MirrorProcess mirror = start()) {
      run(mirror);
    }
    Engine.executeAsMirror(
        rig.url,
        "INSERT INTO ledgerview_time_doubts VALUES (-2, 5, NULL)",
        "INSERT INTO ledgerview_time_jumps VALUES (0, 1, 2)",
        "INSERT INTO ledgerview_time_resets VALUES (0, 4, 3)",
        "INSERT INTO ledgerview_adoptions VALUES (1, 'a ''b'' +%', -7, 1, 0, 0, 6)",
        "INSERT INTO ledgerview_clock_checks VALUES (1, 3, 2)",
        "INSERT INTO ledgerview_former_logs VALUES ('', 0), ('null', 7)");
  }

  @Test
  void everyLossOrChangeIsRefusedUntilItIsMended() throws Exception {
    List<StoredPeriod> periods = periods();
    assertThat(tables()).containsExactlyInAnyOrderElementsOf(Evidence.TABLES);
    try (Database database = new Database(rig.dialect())) {
      for (String table : tables()) {
        List<String> rows = rows(table);
        for (String damage : damageTo(table)) {
          Engine.execute(rig.url, damage);
          assertThatThrownBy(this::periods, "%s", damage).hasMessageContainingAll(table, "repair");

          database.mendEvidence();
          assertThat(rows(table)).as(damage).isEqualTo(rows);
          assertThat(periods()).as(damage).isNotEmpty().isEqualTo(periods);
        }
      }
    }
  }

  @Test
  void aRunningMirrorPutsBackEachTableAndTheCopy() throws Exception {
    try (MirrorProcess mirror = start()) {
      run(mirror);
      List<String> tables = new ArrayList<>(tables());
      tables.addFirst(Evidence.COPY);
      for (String table : tables) {
        List<String> rows = rows(table);
        Engine.execute(rig.url, "DELETE FROM " + table);
        run(mirror);

        assertThat(rows(table)).as(table).isNotEmpty().isEqualTo(rows);
      }
    }
  }

  @Test
  void anAdoptionKeepsADoubtThatWasLost() throws Exception {
    Engine.execute(rig.url, "DELETE FROM ledgerview_time_doubts");
    adopt();

    assertThat(periods()).isNotEmpty().allMatch(StoredPeriod::closedEarly);
  }

  @Test
  void nobodyGoesOnWithoutBothATableAndItsCopy() throws Exception {
    Engine.execute(rig.url, "DELETE FROM ledgerview_time_doubts", "DELETE FROM " + Evidence.COPY);
    try (MirrorProcess mirror = start()) {
      run(mirror);
      assertThat(mirror.failures.getLast()).hasMessageContaining("from a backup");
    }

    assertThatThrownBy(this::adopt).hasMessageContaining("from a backup");
    assertThatThrownBy(this::periods).hasMessageContaining("from a backup");
  }

  @Test
  void aPeriodsChecksumCoversItsOwners() throws Exception {
    Engine.execute(rig.url, "INSERT INTO ledgerview_period_owners VALUES (1, 'b', 'c', 'o', 1)");
    StoredPeriod first = periods().getFirst();
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      assertThat(first.matches(snapshot.periods().rows(first.period()))).isFalse();
    }
  }

  @Test
  void sqlReadersSeeThatAPeriodHasLostItsRows() throws Exception {
    Engine.executeAsMirror(rig.url, "DELETE FROM ledgerview_time_doubts");
    Engine.execute(rig.url, "DELETE FROM ledgerview_period_rows WHERE period = 1");
    audit();

    assertThat(rig.query("SELECT complete FROM billing_periods WHERE period = 1"))
        .containsExactly("0");
  }

  @Test
  void aPeriodIsIncompleteInSqlForAsLongAsAnyCellOfItIsWrong() throws Exception {
    Engine.executeAsMirror(rig.url, "DELETE FROM ledgerview_time_doubts");
    String complete = "SELECT complete FROM billing_periods ORDER BY period";
    for (String cell :
        List.of(
            "periods.start_ms",
            "periods.end_ms",
            "periods.first_index",
            "periods.last_index",
            "periods.missing_ms",
            "periods.cluster_id",
            "periods.history_id",
            "periods.checksum",
            "periods.repeated",
            "period_rows.bucket",
            "period_rows.byte_ms")) {
      String table = "ledgerview_" + cell.substring(0, cell.indexOf('.'));
      String undo = change(table, cell.substring(cell.indexOf('.') + 1), "period = 1");
      assertThat(audit()).as(cell).containsExactly(1L);
      assertThat(rig.query(complete)).as(cell).containsExactly("0", "1");

      Engine.execute(rig.url, undo);
      assertThat(audit()).as(cell).isEmpty();
      assertThat(rig.query(complete)).as(cell).containsExactly("1", "1");
    }
  }

  @Test
  void aPeriodThatIsDistrustedWhileItIsDamagedStaysIncomplete() throws Exception {
    Engine.executeAsMirror(rig.url, "UPDATE ledgerview_meter SET checked_periods = 0");
    String undo = change("ledgerview_period_rows", "byte_ms", "period = 1");
    audit();
    try (Database database = new Database(rig.dialect())) {
      database.periods().distrustPeriods();
    }
    Engine.execute(rig.url, undo);

    assertThat(audit()).isEmpty();
    assertThat(periods()).isNotEmpty().noneMatch(stored -> stored.period().complete());
  }

  @ParameterizedTest
  @CsvSource({
    "meta, cluster_id",
    "meter, history_id",
    "meter, period_ms",
    "meter, closed_periods",
    "meter, checked_periods"
  })
  void whatAMeterStartsAgainFromIsPutBack(String name, String column) throws Exception {
    String table = "ledgerview_" + name;
    String select = "SELECT %s FROM %s".formatted(column, table);
    List<String> sound = rig.query(select);
    change(table, column, "true");
    assertThatThrownBy(this::periods).hasMessageContaining(table);

    try (Database database = new Database(rig.dialect())) {
      database.periods().progress(cluster.clusterId());
    }

    assertThat(rig.query(select)).isEqualTo(sound);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log_hash = log_hash / 2 + 1",
        "last_entry_ms = time_ms - 1",
        "phase = 'MEASURINF'"
      })
  void theMetersChecksumCoversItsLastEntry(String damage) throws Exception {
    try (Database database = new Database(rig.dialect())) {
      assertThat(database.periods().load().damaged()).isFalse();
      Engine.execute(rig.url, "UPDATE ledgerview_meter SET " + damage);
      assertThat(database.periods().load().damaged()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/wrong-rows-were-moved-on.md",
      withExceptions = AssertionError.class)
  void sqlReadersSeeNoEditedRowBeforeAMirrorHasLooked() throws Exception {
    Engine.execute(rig.url, "UPDATE ledgerview_rows_bucket_usage SET bytes = 8");

    assertThat(rig.query("SELECT bytes FROM bucket_usage")).doesNotContain("8");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/sql-readers-see-damaged-periods.md",
      withExceptions = AssertionError.class)
  void norAnEditedPeriod() throws Exception {
    Engine.executeAsMirror(rig.url, "DELETE FROM ledgerview_time_doubts");
    Engine.execute(rig.url, "UPDATE ledgerview_period_rows SET byte_ms = 8");

    assertThat(rig.query("SELECT byte_ms FROM usage_periods WHERE complete = 1"))
        .doesNotContain("8");
  }

  /** Changes one cell, and returns the statement that puts it back. */
  private String change(String table, String column, String where) throws SQLException {
    String sound =
        rig.query("SELECT %s FROM %s WHERE %s".formatted(column, table, where)).getFirst();
    String wrong =
        sound.matches("-?\\d+") ? Long.toString(Long.parseLong(sound) ^ 64) : sound + "x";
    String set = "UPDATE %s SET %s = '".formatted(table, column);
    Engine.execute(rig.url, set + wrong + "' WHERE " + where);
    return set + sound + "' WHERE " + where;
  }

  private List<Long> audit() {
    try (Database database = new Database(rig.dialect())) {
      return database.auditPeriods().stream().map(ClosedPeriod::number).toList();
    }
  }

  private List<String> tables() throws SQLException {
    return rig.query(rig.dialect().tablesQuery()).stream()
        .filter(table -> table.startsWith("ledgerview_") && !table.startsWith("ledgerview_rows_"))
        .filter(table -> !DAMAGED_ELSEWHERE.containsKey(table))
        .toList();
  }

  private List<String> damageTo(String table) throws SQLException {
    List<String> damage = new ArrayList<>(List.of("DELETE FROM " + table));
    try (Connection connection = DriverManager.getConnection(rig.url)) {
      for (String column : new Sql(connection, rig.dialect()).columns(table)) {
        String other =
            column.equals("cluster_id") ? "cluster_id || 'x'" : "coalesce(" + column + ", 0) - 64";
        damage.add("UPDATE %s SET %s = %s".formatted(table, column, other));
      }
    }
    return damage;
  }

  private List<String> rows(String table) throws SQLException {
    try (Connection connection = DriverManager.getConnection(rig.url)) {
      List<String> cells = new ArrayList<>(new Sql(connection, rig.dialect()).columns(table));
      cells.replaceAll(column -> "coalesce(CAST(" + column + " AS text), 'NULL')");
      return rig.query("SELECT " + String.join(", ", cells) + " FROM " + table);
    }
  }

  /** As {@code bill}, {@code verify} and {@code repair} read them. */
  private List<StoredPeriod> periods() {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return snapshot.periods().between(0, Long.MAX_VALUE);
    }
  }

  private void adopt() {
    try (Database database = new Database(rig.dialect())) {
      database.adopt("cluster-b", 7, Long.MAX_VALUE);
    }
  }

  private MirrorProcess start() {
    return new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))
        .withMeter(new PeriodLength(10_000), null);
  }

  private void run(MirrorProcess mirror) {
    cluster.write(Op.put("a", 1));
    rig.pollUnchecked(100, mirror);
  }
}
