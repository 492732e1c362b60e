package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.ChecksumAudit;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.Dialect;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;

/** A page of one table is overwritten while the mirror is stopped. */
class CorruptPagesTest {
  private static final View USAGE = new BucketUsage();
  private static final String ROWS = "ledgerview_rows_bucket_usage";
  private static final String INDEX =
      "SELECT applied_index FROM view_progress WHERE view_name = 'bucket_usage'";

  private final FakeCluster cluster = new FakeCluster("cluster", new Random(1));
  private final List<String> databases = new ArrayList<>();
  private String url = "";
  private long nowMs;

  @AfterEach
  void dropDatabases() throws SQLException {
    for (String name : databases) {
      query(server(), "DROP DATABASE " + name + " WITH (FORCE)");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mirror", "audit", "operator"})
  void onPostgresTheViewIsRebuiltAndFollowsWhoeverFindsIt(String finder) throws Exception {
    corruptOnPostgres(ROWS);
    try (Database database = new Database(Dialect.of(url))) {
      if (finder.equals("audit")) {
        new ChecksumAudit(database, List.of(USAGE)).check(USAGE);
        assertThat(query(url, INDEX)).isEmpty();
      } else if (finder.equals("operator")) {
        database.startBuild(BucketUsage.NAME, USAGE.definition());
      }
    }
    try (MirrorProcess mirror = start()) {
      run(mirror, 200);
      cluster.write(Op.put("later", 1));
      run(mirror, 20);
    }

    assertThat(query(url, "SELECT sum(bytes) FROM bucket_usage")).containsExactly("31");
    assertThat(query(url, INDEX)).containsExactly("" + cluster.head());
  }

  @Test
  void aSnapshotFromBeforeNeverFindsTheTableEmpty() throws Exception {
    corruptOnPostgres(ROWS);
    try (MirrorProcess mirror = start();
        Connection reader = DriverManager.getConnection(url)) {
      reader.setAutoCommit(false);
      reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      assertThat(query(reader, INDEX)).hasSize(1);
      run(mirror, 100);
      assertThat(query(url, INDEX)).isEmpty();
      assertThat(mirror.failures.getLast()).hasMessageContaining("older transactions");

      reader.rollback();
      run(mirror, 100);
    }

    assertThat(query(url, "SELECT sum(bytes) FROM bucket_usage")).containsExactly("30");
  }

  @Test
  void noOtherMirrorBuildsUntilTheTableIsTruncated() throws Exception {
    corruptOnPostgres(ROWS);
    try (MirrorProcess other = start();
        Connection reader = DriverManager.getConnection(url)) {
      reader.setAutoCommit(false);
      reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      assertThat(query(reader, INDEX)).hasSize(1);
      try (MirrorProcess finder = start()) {
        run(finder, 100);
      }
      run(other, 100);
      assertThat(other.builds).isZero();

      reader.rollback();
      run(other, 100);
    }

    assertThat(query(url, "SELECT sum(bytes) FROM bucket_usage")).containsExactly("30");
  }

  @Test
  void aBuildFromReplicasThatLagDoesNotLowerTheIndex() throws Exception {
    IntStream.range(0, 50).forEach(_ -> cluster.write());
    corruptOnPostgres(ROWS);
    List<String> shown = new ArrayList<>();
    try (MirrorProcess mirror = start()) {
      for (int step = 0; step < 190; step++) {
        cluster.maxLag = step < 150 ? 50 : 0;
        run(mirror, 1);
        shown.addAll(query(url, INDEX));
      }
    }

    assertThat(shown).containsOnly("" + cluster.head());
    assertThat(query(url, "SELECT sum(bytes) FROM bucket_usage")).containsExactly("30");
  }

  @Test
  void onPostgresTheMetersPagesCostOnlyTheOpenPeriod() throws Exception {
    corruptOnPostgres("ledgerview_meter_pages");
    for (int second : new int[] {1, 20}) {
      cluster.clockMs = FakeCluster.START_MS + second * 1000L;
      cluster.write();
    }
    try (MirrorProcess mirror = start()) {
      run(mirror, 100);
    }

    String periods = "SELECT sum(byte_ms) FROM usage_periods WHERE complete = 1";
    assertThat(query(url, periods)).containsExactly("300000");
  }

  @Test
  void onSqliteTheViewIsWithdrawnAndTheFileIsCalledCorrupt(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("views.db");
    url = "jdbc:sqlite:" + file;
    build();
    String start =
        "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = '"
            + ROWS
            + "'";
    long offset = Long.parseLong(query(url, start).getFirst());
    try (RandomAccessFile pages = new RandomAccessFile(file.toFile(), "rw")) {
      pages.seek(offset);
      pages.write(new byte[100]);
    }
    try (MirrorProcess mirror = start()) {
      run(mirror, 100);
    }

    assertThat(query(url, INDEX)).isEmpty();
    assertThat(query(url, "SELECT problem FROM ledgerview_generations WHERE problem IS NOT NULL"))
        .anyMatch(problem -> problem.contains("malformed") || problem.contains("corrupt"));
  }

  /** In a copy of the database, since none of that one's pages are in the server's memory yet. */
  private void corruptOnPostgres(String table) throws SQLException {
    assumeTrue(System.getenv("QUARRY_TEST_POSTGRES") != null, "QUARRY_TEST_POSTGRES is not set");
    createDatabase("");
    build();
    String file = query(url, "SELECT pg_relation_filenode('%s')".formatted(table)).getFirst();
    int version = Integer.parseInt(query(url, "SHOW server_version_num").getFirst());
    createDatabase(
        " TEMPLATE " + databases.getFirst() + (version >= 150_000 ? " STRATEGY FILE_COPY" : ""));
    String folder = "SELECT oid FROM pg_database WHERE datname = current_database()";
    String path = "base/" + query(url, folder).getFirst() + "/" + file;
    String spoil =
        "SELECT lo_from_bytea(0, overlay(pg_read_binary_file('"
            + path
            + "')"
            + " PLACING decode(repeat('a5', 100), 'hex') FROM 1))";
    String spoilt = query(url, spoil).getFirst();
    query(url, "SELECT lo_export(%s, '%s')".formatted(spoilt, path));
  }

  private void createDatabase(String how) throws SQLException {
    String name = "test_" + UUID.randomUUID().toString().replace('-', '_');
    query(server(), "CREATE DATABASE " + name + how);
    databases.add(name);
    url = server().replaceFirst("/[^/?]*\\?", "/" + name + "?");
  }

  private static String server() {
    return Objects.requireNonNull(System.getenv("QUARRY_TEST_POSTGRES"));
  }

  private void build() {
    cluster.write(
        IntStream.range(0, 30).mapToObj(i -> new Op("b" + i, "k", 1, "")).toArray(Op[]::new));
    try (MirrorProcess mirror = start()) {
      run(mirror, 60);
      assertThat(mirror.failures).isEmpty();
    }
  }

  private MirrorProcess start() {
    return new MirrorProcess(url, cluster, List.of(USAGE))
        .withMeter(new PeriodLength(10_000), null);
  }

  private void run(MirrorProcess mirror, int steps) {
    for (int step = 0; step < steps; step++) {
      nowMs += 50;
      mirror.poll(nowMs);
    }
  }

  private static List<String> query(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      return query(connection, sql);
    }
  }

  /** Returns the first column of the results, if there are any. */
  private static List<String> query(Connection connection, String sql) throws SQLException {
    List<String> cells = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          cells.add(rows.getString(1));
        }
      }
    }
    return cells;
  }
}
