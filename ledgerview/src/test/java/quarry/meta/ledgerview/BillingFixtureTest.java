package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.YearMonth;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;

/**
 * Opens a dump of an SQLite database of format 2, whose mirror had read the first three entries
 * below. A failure here means that an upgrade would lose bills.
 */
class BillingFixtureTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/format-2.sql");
  private static final long DAY_MS = 86_400_000;

  private final FakeCluster cluster = new FakeCluster("cluster-a", new Random(1));

  @Test
  void itsClosedPeriodsAreBilledAndItsOpenOneGoesOnExactly(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    cluster.historyId = 7;
    onDay(29, Op.put("a", Long.MAX_VALUE), Op.put("b", 1), new Op("zoo", "k", 5, "GLACIER"));
    onDay(30, Op.delete("b"), new Op("zoo", "k", 7, ""));
    onDay(30.5, Op.put("c", 2), new Op("zoo", "k", -1, ""));
    Engine.execute(url, Files.readString(FIXTURE));
    onDay(31);

    try (MirrorProcess mirror = new MirrorProcess(url, cluster, List.of()).withMeter(null, null)) {
      LongStream.range(0, 100).forEach(step -> mirror.poll(50 * step));
      assertThat(mirror.failures).isEmpty();
    }

    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(Dialects.of(url))) {
      Bill bill = Bill.read(snapshot, MonthCoverage.read(snapshot, YearMonth.of(2027, 1)));
      BigInteger day = BigInteger.valueOf(DAY_MS);
      assertThat(bill.isComplete()).isTrue();
      assertThat(bill.lines())
          .containsExactly(
              new Bill.Line("", "logs", "STANDARD", day.shiftLeft(Long.SIZE)),
              new Bill.Line("", "zoo", "GLACIER", BigInteger.valueOf(5 * DAY_MS)),
              new Bill.Line("", "zoo", "STANDARD", BigInteger.valueOf(7 * DAY_MS / 2)));
    }
  }

  @Test
  void itsMarksAreKeptAndThenShowInCompleteAndInTheChecksum(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    Engine.execute(
        url, Files.readString(FIXTURE), "UPDATE ledgerview_periods SET closed_early = 1");
    Bill before = bill(url);
    migrate(url);

    assertThat(bill(url)).isEqualTo(before);
    assertThat(before.coverage().flaws()).singleElement().asString().contains("closed early");
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT count(*), max(complete), format FROM usage_periods, ledgerview_meta")) {
      assertThat(List.of(row.getInt(1), row.getInt(2), row.getInt(3))).containsExactly(2, 0, 6);
    }
    Engine.execute(url, "UPDATE ledgerview_periods SET closed_early = 0");
    assertThatThrownBy(() -> bill(url)).hasMessageContaining("checksum");
  }

  /** Format 2 recorded no jumps, so none explains the reset. */
  @Test
  void aResetAfterTheMigrationLeavesItsOldPeriodsExact(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    cluster.historyId = 7;
    onDay(29, Op.put("a", Long.MAX_VALUE), Op.put("b", 1), new Op("zoo", "k", 5, "GLACIER"));
    onDay(30, Op.delete("b"), new Op("zoo", "k", 7, ""));
    onDay(30.5, Op.put("c", 2), new Op("zoo", "k", -1, ""));
    String earlier = "start_ms = start_ms - %1$d, end_ms = end_ms - %1$d".formatted(40 * DAY_MS);
    Engine.execute(url, Files.readString(FIXTURE), "UPDATE ledgerview_periods SET " + earlier);
    onDay(30.25);

    try (MirrorProcess mirror = new MirrorProcess(url, cluster, List.of()).withMeter(null, null)) {
      LongStream.range(0, 100).forEach(step -> mirror.poll(50 * step));
      assertThat(mirror.failures).isEmpty();
    }

    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT count(*), sum(closed_early), (SELECT max(to_ms) FROM"
                    + " ledgerview_time_resets) FROM ledgerview_periods")) {
      assertThat(List.of(row.getLong(1), row.getLong(2), row.getLong(3)))
          .containsExactly(1L, 0L, FakeCluster.START_MS + (long) (30.25 * DAY_MS));
    }
  }

  @Test
  void itOpensBesideTablesThatALaterFormatLeftBehind(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    Engine.execute(url, Files.readString(FIXTURE));
    Bill before = bill(url);
    Engine.execute(
        url,
        "CREATE TABLE ledgerview_time_jumps (period PRIMARY KEY, from_ms, to_ms)",
        "CREATE TABLE ledgerview_time_resets (period, from_ms, to_ms PRIMARY KEY)");

    assertThat(bill(url)).isEqualTo(before);
    migrate(url);
    assertThat(bill(url)).isEqualTo(before);
  }

  /**
   * Dumps from the real releases. Under 0.2.0 the clocks jumped four days on 3 December, and were
   * reset on the 9th. It marked only the periods from the 9th on, and 0.3.0 added none.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void periodsThatAResetUnderFormatTwoLeftExactAreMarked(int format, @TempDir Path folder)
      throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    Engine.execute(
        url, Files.readString(FIXTURE.resolveSibling("format-" + format + "-after-reset.sql")));
    YearMonth december = YearMonth.of(2026, 12);
    Bill before = bill(url, december);

    migrate(url);

    Bill after = bill(url, december);
    assertThat(after.lines()).isNotEmpty().isEqualTo(before.lines());
    assertThat(closedEarly(before)).isEmpty();
    assertThat(closedEarly(after)).containsExactly(3L, 4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void soAreThoseBeforeAResetThatStayedWithinItsOpenPeriod(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    Engine.execute(url, Files.readString(FIXTURE), "UPDATE ledgerview_meter SET complete = 0");

    migrate(url);

    assertThat(closedEarly(bill(url))).containsExactly(1L);
  }

  @Test
  void andThoseBeforeAGapAreProvisionalUntilANodeCanTellOfResets(@TempDir Path folder)
      throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("views.db");
    Engine.execute(
        url,
        Files.readString(FIXTURE),
        """
        INSERT INTO ledgerview_periods (period, start_ms, end_ms, first_index, last_index,
          missing_ms, complete, cluster_id, history_id, checksum, repeated, closed)
        SELECT 2, end_ms, end_ms + 1, 3, 3, 1, 0, cluster_id, history_id, 0, 0, 1
        FROM ledgerview_periods
        """);

    migrate(url);

    assertThat(firstPeriod(url).provisional()).isTrue();
  }

  private static StoredPeriod firstPeriod(String url) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(Dialects.of(url))) {
      return snapshot.periods().between(0, Long.MAX_VALUE).getFirst();
    }
  }

  private static void migrate(String url) {
    try (Database database = new Database(Dialects.of(url))) {
      database.periods().progress(database.clusterId());
    }
  }

  private static List<Long> closedEarly(Bill bill) {
    return bill.coverage().periods().stream()
        .filter(StoredPeriod::closedEarly)
        .map(stored -> stored.period().number())
        .toList();
  }

  private static Bill bill(String url) {
    return bill(url, YearMonth.of(2027, 1));
  }

  private static Bill bill(String url, YearMonth month) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(Dialects.of(url))) {
      return Bill.read(snapshot, MonthCoverage.read(snapshot, month));
    }
  }

  private void onDay(double day, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + (long) (day * DAY_MS);
    cluster.write(ops);
  }
}
