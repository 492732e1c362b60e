package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.PrefixUsage;
import quarry.meta.ledgerview.view.View;

/** Pages of an SQLite file are overwritten while the mirror is stopped. */
@Tag("slow")
class CorruptFileTest {
  private static final int PAGE_BYTES = 1024;
  private static final String EXACT_SUMS =
      "SELECT (SELECT sum(byte_ms) FROM usage_periods u WHERE u.period = p.period)"
          + " FROM billing_periods p WHERE complete = 1";
  private static final String SCHEMA = "SELECT sql FROM sqlite_master ORDER BY name";

  private final FakeCluster cluster = new FakeCluster("cluster", new Random(1));
  private final Path folder;
  private final Path file;
  private List<View> views = Rig.VIEWS;
  private long nowMs;

  CorruptFileTest(@TempDir Path folder) {
    this.folder = folder;
    this.file = folder.resolve("views.db");
  }

  @BeforeEach
  void closeTwentyPeriods() {
    cluster.historyId = 7;
    cluster.write(
        IntStream.range(0, 30).mapToObj(i -> new Op("b" + i, "k", 1, "")).toArray(Op[]::new));
    assertThat(closePeriodsUpTo(20)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "meta",
        "generations",
        "one_of_each_state",
        "definitions",
        "meter",
        "meter_pages",
        "periods",
        "periods_by_end",
        "period_rows",
        "period_owners",
        "time_jumps",
        "time_resets",
        "time_doubts",
        "gaps",
        "former_logs",
        "adoptions",
        "evidence",
        "rows_bucket_usage",
        "rows_size_histogram"
      })
  void everyViewFollowsWhicheverTableIsCorrupt(String table) throws Exception {
    List<String> schema = query(file, SCHEMA);
    spoilRootOf(file, "ledgerview_" + table);
    if (table.equals("definitions")) {
      // Only the start of a build reads it.
      Engine.execute("jdbc:sqlite:" + file, "UPDATE ledgerview_generations SET damaged = 1");
    }

    assertRecovers();
    assertThat(query(file, "PRAGMA integrity_check")).containsExactly("ok");
    assertThat(query(file, "PRAGMA journal_mode")).containsExactly("wal");
    assertThat(query(file, SCHEMA)).isEqualTo(schema);
  }

  @Test
  void aViewNeedsNoRestartAfterItsRepair() throws Exception {
    spoilRootOf(file, "ledgerview_rows_bucket_usage");
    closePeriodsUpTo(22);

    assertThat(query(file, "SELECT sum(bytes) FROM bucket_usage")).containsExactly("30");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("corruptFiles", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andWhicheverPageOutsideTheSchema(int seed) throws Exception {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<String> pages =
        query(file, "SELECT pageno FROM dbstat WHERE name <> 'sqlite_schema' ORDER BY 1");
    byte[] page = new byte[PAGE_BYTES];
    if (random.nextBoolean()) {
      random.nextBytes(page);
    }
    byte[] bytes = Files.readAllBytes(file);
    int number = Integer.parseInt(pages.get(random.nextInt(pages.size())));
    System.arraycopy(page, 0, bytes, (number - 1) * PAGE_BYTES, PAGE_BYTES);
    Files.write(file, bytes);

    assertRecovers();
  }

  @Test
  void aViewCostsNoPeriodNorAReadersSnapshotNorWhatTheUserAdded() throws Exception {
    Engine.execute(
        "jdbc:sqlite:" + file,
        "CREATE INDEX mine ON ledgerview_rows_bucket_usage (bytes)",
        "CREATE TABLE \"my \"\"prices?\" AS SELECT 7 AS price",
        "CREATE VIEW my_view AS SELECT sum(price * bytes) FROM bucket_usage, \"my \"\"prices?\"");
    List<String> schema = query(file, SCHEMA);
    spoilRootOf(file, "ledgerview_rows_bucket_usage");
    try (Connection reader = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      reader.setAutoCommit(false);
      query(reader, "SELECT 1 FROM view_progress");
      assertRecovers();

      assertThat(query(reader, EXACT_SUMS)).hasSize(20).containsOnly("300000");
      reader.rollback();
      assertThat(query(reader, EXACT_SUMS)).hasSize(24);
      assertThat(query(reader, "SELECT * FROM my_view")).containsExactly("210");
    }
    assertThat(query(file, SCHEMA)).isEqualTo(schema);
    assertThat(filesWith("-corrupt-")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (n INTEGER PRIMARY KEY AUTOINCREMENT); SELECT seq FROM sqlite_sequence",
        "CREATE TABLE t (n); SELECT rowid FROM t",
        "CREATE TABLE t (n, \"true\"); SELECT n FROM t",
        "CREATE TABLE t (n CHECK (n > 2)); SELECT n FROM t",
        "CREATE TABLE t (twice AS (2 * n), n PRIMARY KEY) WITHOUT ROWID; SELECT twice FROM t",
        "CREATE VIRTUAL TABLE t USING fts5(n); SELECT rowid FROM t('2')"
      })
  void aUsersTableStaysAsItWas(String tableAndQuery) throws Exception {
    String[] parts = tableAndQuery.split(";", -1);
    Engine.execute(
        "jdbc:sqlite:" + file,
        parts[0],
        "CREATE VIEW broken AS SELECT * FROM dropped",
        "PRAGMA ignore_check_constraints = ON",
        "INSERT INTO t (n) VALUES (1), (2), (3)",
        "DELETE FROM t WHERE n <> 2");
    List<String> before = query(file, parts[1]);
    List<String> schema = query(file, SCHEMA);
    spoilRootOf(file, "ledgerview_rows_bucket_usage");

    assertRecovers();
    assertThat(query(file, parts[1])).hasSize(1).isEqualTo(before);
    assertThat(query(file, SCHEMA)).isEqualTo(schema);
  }

  @Test
  void theStoredDepthOutlivesTheCatalog() throws Exception {
    assertThat(depthsAfterLosing("generations")).containsExactly("1", "2");
  }

  @Test
  void aViewThatLostItsRowsWithTheCatalogIsBuiltAgain() throws Exception {
    assertThat(depthsAfterLosing("generations", "rows_prefix_usage")).contains("1");
  }

  @Test
  void andKeepsItsDepth() throws Exception {
    assertThat(depthsAfterLosing("generations", "rows_prefix_usage")).contains("2");
  }

  @Test
  void withoutTheDefinitionsCopyTheRowsTellTheDepth() throws Exception {
    assertThat(depthsAfterLosing("generations", "definitions")).containsExactly("1", "2");
  }

  private List<String> depthsAfterLosing(String... tables) throws Exception {
    cluster.write(new Op("b0", "a/b/c/d", 1, ""));
    closePeriodsUpTo(21);
    for (String table : tables) {
      spoilRootOf(file, "ledgerview_" + table);
    }
    views = List.of(new BucketUsage(), PrefixUsage.atStoredDepth());
    closePeriodsUpTo(22);
    return query(file, "SELECT depth FROM prefix_usage ORDER BY 1");
  }

  @Test
  void aPageOfClosedPeriodsCostsOnlyThoseAndIsKept() throws Exception {
    String leaves =
        "SELECT pgoffset FROM dbstat WHERE name = 'ledgerview_period_rows' AND pagetype = 'leaf'";
    int offset = Integer.parseInt(query(file, leaves).get(5));
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);

    assertRecovers();
    assertThat(query(file, EXACT_SUMS)).hasSizeBetween(20, 23);
    assertThat(filesWith("-corrupt-")).hasSize(1);
    assertThat(Files.readAllBytes(filesWith("-corrupt-").getFirst()))
        .containsSequence(Arrays.copyOfRange(bytes, offset, offset + PAGE_BYTES));
  }

  @Test
  void whatAKilledRebuildLeftIsDeleted() throws Exception {
    for (String end : List.of("", "-old", "-old-journal")) {
      Files.createFile(Path.of(file + "-draft-1800000000000-7" + end));
    }
    spoilRootOf(file, "ledgerview_rows_bucket_usage");

    assertRecovers();
  }

  @Test
  void theInventoryIsBuiltAgainToo() throws Exception {
    Path inventory = folder.resolve("views.db-objects");
    spoilRootOf(inventory, "ledgerview_rows_objects");

    assertRecovers();
    assertThat(query(inventory, "SELECT count(*) FROM objects")).containsExactly("30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"time_jumps", "time_resets", "time_doubts", "former_logs"})
  void evidenceThatHadNoCopyCostsNoPeriodWhileTheClocksAreRight(String table) throws Exception {
    Engine.execute("jdbc:sqlite:" + file, "UPDATE ledgerview_meta SET format = 4");
    cluster.inPins.setOldReset(ByteString.EMPTY);
    spoilRootOf(file, "ledgerview_" + table);

    assertRecovers();
    assertThat(query(file, EXACT_SUMS)).hasSize(24);
  }

  @Test
  void aRebuildThatWouldEmptyAUsersTableChangesNothingAndStopsNoBilling() throws Exception {
    Engine.execute("jdbc:sqlite:" + file, "CREATE TABLE mine AS SELECT 7");
    spoilRootOf(file, "mine");
    spoilRootOf(file, "ledgerview_rows_bucket_usage");
    closePeriodsUpTo(22);

    assertThat(query(file, "SELECT view_name FROM view_progress")).doesNotContain("bucket_usage");
    assertThat(query(file, "SELECT problem FROM ledgerview_generations WHERE problem IS NOT NULL"))
        .anyMatch(problem -> problem.contains("malformed") || problem.contains("corrupt"));
    assertThat(catchThrowable(() -> query(file, "SELECT * FROM mine")))
        .hasMessageContaining("malformed");
    assertThat(query(file, EXACT_SUMS)).hasSize(22).containsOnly("300000");
    assertThat(filesWith("-draft-")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/corrupt-sqlite-file-is-not-repaired.md",
      withExceptions = AssertionError.class)
  void aFileWhoseSchemaIsCorruptIsRebuilt() throws Exception {
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, 100, PAGE_BYTES, (byte) 0);
    Files.write(file, bytes);
    closePeriodsUpTo(22);

    assertThat(closePeriodsUpTo(24)).isEmpty();
  }

  private void assertRecovers() throws Exception {
    closePeriodsUpTo(22);
    assertThat(closePeriodsUpTo(24)).isEmpty();
    assertThat(query(file, "SELECT applied_index FROM view_progress"))
        .hasSize(4)
        .containsOnly("" + cluster.head());
    assertThat(query(file, "SELECT sum(bytes) FROM bucket_usage")).containsExactly("30");
    assertThat(query(file, "SELECT sum(bytes) FROM size_histogram")).containsExactly("30");
    assertThat(query(file, EXACT_SUMS)).containsOnly("300000");
    assertThat(query(file, "SELECT max(end_ms) FROM billing_periods WHERE complete = 1"))
        .containsExactly("" + (FakeCluster.START_MS + 240_000));
    assertThat(filesWith("-draft-")).isEmpty();
  }

  /** Returns the mirror's failures. */
  private List<RuntimeException> closePeriodsUpTo(int last) {
    cluster.clockMs = FakeCluster.START_MS + last * 10_000L;
    cluster.write();
    try (MirrorProcess mirror = new MirrorProcess(file.toString(), cluster, views)) {
      mirror.withMeter(new PeriodLength(10_000), null);
      for (int step = 0; step < 120; step++) {
        nowMs += 50;
        mirror.poll(nowMs);
      }
      if (catchThrowable(mirror.database::auditPeriods) instanceof RuntimeException failure) {
        mirror.failed(failure);
      }
      return mirror.failures;
    }
  }

  private List<Path> filesWith(String part) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(each -> each.getFileName().toString().contains(part)).toList();
    }
  }

  private void spoilRootOf(Path database, String table) throws Exception {
    String start =
        "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = '%s'"
            .formatted(table);
    int offset = Integer.parseInt(query(database, start).getFirst());
    byte[] bytes = Files.readAllBytes(database);
    Arrays.fill(bytes, offset, offset + 100, (byte) 0);
    Files.write(database, bytes);
  }

  private List<String> query(Path database, String query) throws SQLException {
    try (DatabaseLink link = Dialects.of(database.toString()).connectReader()) {
      return query(link.jdbc(), query);
    }
  }

  private List<String> query(Connection connection, String query) throws SQLException {
    return new Sql(connection, Dialects.of(file.toString()))
        .query(query, row -> String.valueOf(row.getString(1)));
  }
}
