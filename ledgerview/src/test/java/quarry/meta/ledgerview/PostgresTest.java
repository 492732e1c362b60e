package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseException;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialect;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** What only PostgreSQL has: poolers, search paths, locks and a network. */
@Tag("slow")
@Timeout(120)
@EnabledIfEnvironmentVariable(named = "QUARRY_TEST_PGBOUNCER", matches = ".+")
class PostgresTest {
  private static final Table USAGE = new BucketUsage().table();

  private final String name = "test_" + UUID.randomUUID().toString().replace('-', '_');
  private final String direct = inOwnDatabase("QUARRY_TEST_POSTGRES");
  private final String pooled = inOwnDatabase("QUARRY_TEST_PGBOUNCER");
  private final FakeCluster cluster = new FakeCluster("cluster", new Random(1));
  private long nowMs;

  @BeforeEach
  void createDatabase() throws SQLException {
    run(variable("QUARRY_TEST_POSTGRES"), "CREATE DATABASE " + name);
  }

  @AfterEach
  void dropDatabase() throws SQLException {
    run(variable("QUARRY_TEST_POSTGRES"), "DROP DATABASE " + name + " WITH (FORCE)");
  }

  @Test
  void behindAPoolerEachSnapshotIsExactAndNothingIsLeftForItsOtherUsers() throws Exception {
    run(direct, "CREATE SCHEMA billing");
    String url = pooled + "&currentSchema=billing";
    try (MirrorProcess mirror = new MirrorProcess(url, cluster, Rig.VIEWS)) {
      for (int round = 0; round < 8; round++) {
        advance(mirror);
        long index = cluster.head();
        try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(Dialect.of(url))) {
          advance(mirror);
          for (View view : Rig.VIEWS) {
            String table = view.table().name();
            assertThat(snapshot.published(table).index()).isEqualTo(index);
            assertThat(Replay.lines(snapshot.rows(view.table())))
                .isEqualTo(
                    Replay.rows(table, view.definition(), cluster.objectsAt(index).values()));
          }
        }
        assertThat(
                run(
                    pooled + "&prepareThreshold=0",
                    """
                    SELECT name FROM pg_settings WHERE source = 'session' AND setting <> reset_val
                      AND name NOT IN ('application_name', 'DateStyle', 'TimeZone')
                    UNION SELECT name FROM pg_prepared_statements
                    """))
            .isEmpty();
      }
      assertThat(mirror.failures).isEmpty();
    }
  }

  @Test
  void theTablesAreFoundWhereTheyAreWhenTheSearchPathChanges() throws Exception {
    mirrorInto(direct);
    run(direct, "CREATE SCHEMA AUTHORIZATION CURRENT_USER");
    mirrorInto(direct);
    run(direct, "ALTER DATABASE " + name + " SET search_path = \"$user\"");
    mirrorInto(direct);

    assertThat(run(direct, "SELECT schemaname FROM pg_tables WHERE tablename = 'ledgerview_meta'"))
        .containsExactly("public");
    assertThat(run(direct, "SELECT DISTINCT applied_index FROM public.view_progress"))
        .containsExactly(Long.toString(cluster.head()));
  }

  @Test
  void bytesAreStoredAsTheyAreWhereStringsAreNotStandard() throws Exception {
    run(direct, "ALTER DATABASE " + name + " SET standard_conforming_strings = off");
    for (int start = 0; start < 2; start++) {
      try (MirrorProcess mirror =
          new MirrorProcess(direct, cluster, Rig.VIEWS).withMeter(null, null)) {
        cluster.writeRandom(30);
        for (int step = 0; step < 100; step++) {
          nowMs += 20;
          mirror.poll(nowMs);
        }
        assertThat(mirror.failures).isEmpty();
        assertThat(mirror.warnings).isEmpty();
      }
      assertThat(run(direct, "SELECT applied_index FROM view_progress"))
          .hasSize(Rig.VIEWS.size() + 1)
          .containsOnly(Long.toString(cluster.head()));
    }
  }

  @Test
  void twoSetsOfTablesOnTheSearchPathAreRefused() throws Exception {
    mirrorInto(direct);
    run(direct, "CREATE SCHEMA AUTHORIZATION CURRENT_USER");
    mirrorInto(direct + "&currentSchema=" + run(direct, "SELECT current_user").getFirst());

    assertThatThrownBy(() -> mirrorInto(direct)).hasMessageContainingAll("public", "currentSchema");
    assertThatThrownBy(() -> DatabaseSnapshot.open(Dialect.of(direct)))
        .isInstanceOf(WrongDatabaseException.class);
    mirrorInto(direct + "&currentSchema=public");
  }

  @Test
  void keysCanBeReadAsTextAndTextStaysTextInAStatement() throws Exception {
    List<String> keys =
        List.of("é😀/x", "a\0b", "\\000", "\\\0\\\\", "'); --", "{\"a\",NULL}", "?$1");
    keys.forEach(key -> cluster.write(new FakeCluster.Op("odd", key, 1, "'\\\",NULL")));
    mirrorInto(direct);
    assertThat(run(direct, "SELECT ledgerview_text(key) FROM objects WHERE bucket = 'odd'"))
        .containsExactlyInAnyOrderElementsOf(
            keys.stream().map(k -> k.replace('\0', '\uFFFD')).toList());
    assertThat(run(direct, "SELECT storage_class FROM bucket_usage WHERE bucket = 'odd'"))
        .containsExactly("'\\\",NULL");
  }

  @Test
  void aWriterThatStallsInMidBatchLosesItsLocksAndGivesUpItsConnection() throws Exception {
    mirrorInto(direct);
    List<ViewRow> rows =
        IntStream.range(0, 100_000)
            .mapToObj(i -> new ViewRow(List.of("b".repeat(200) + i, "COLD"), List.of(1L, 1L)))
            .toList();
    try (StallingProxy proxy = new StallingProxy(direct);
        Database first = new Database(Dialect.of(proxy.url()));
        Database second = new Database(Dialect.of(direct))) {
      ViewStore stalling = first.store(USAGE);
      Generation at = Objects.requireNonNull(stalling.load("cluster").published());
      proxy.stallAfter(1 << 20);
      FutureTask<Boolean> commit = new FutureTask<>(() -> stalling.commit(at, at, rows));
      Thread.startVirtualThread(commit);
      proxy.stalled.await();

      assertThat(second.store(USAGE).commit(at, at, List.of())).isTrue();
      assertThatThrownBy(commit::get).hasMessageContaining("gone silent");
      assertThat(stalling.commit(at, at, List.of())).isTrue();
      assertThat(run(direct, "SELECT 1 FROM bucket_usage WHERE storage_class = 'COLD'")).isEmpty();
    }
  }

  @Test
  void aReaderGivesUpASilentConnectionButWaitsForAQueryThatIsAlive() throws Exception {
    mirrorInto(direct);
    run(
        direct,
        """
        CREATE OR REPLACE VIEW bucket_usage AS SELECT bucket, storage_class, objects, bytes
        FROM ledgerview_rows_bucket_usage WHERE (SELECT true FROM pg_sleep(12))
        """);
    try (StallingProxy proxy = new StallingProxy(pooled);
        DatabaseSnapshot alive = DatabaseSnapshot.open(Dialect.of(pooled));
        DatabaseSnapshot silent = DatabaseSnapshot.open(Dialect.of(proxy.url()))) {
      FutureTask<List<String>> slow = new FutureTask<>(() -> Replay.lines(alive.rows(USAGE)));
      Thread.startVirtualThread(slow);
      proxy.stall();

      assertThatThrownBy(() -> silent.rows(USAGE))
          .hasMessageContaining("gone silent")
          .isInstanceOfSatisfying(
              DatabaseException.class, e -> assertThat(e.connectionFailed()).isTrue());
      assertThat(slow.get())
          .isEqualTo(Replay.rows("bucket_usage", "", cluster.objectsAt(cluster.head()).values()));
    }
  }

  private void mirrorInto(String url) {
    try (MirrorProcess mirror = new MirrorProcess(url, cluster, Rig.VIEWS)) {
      advance(mirror);
      assertThat(mirror.failures).isEmpty();
    }
  }

  /** Writes, and then takes enough steps to catch up. */
  private void advance(MirrorProcess mirror) {
    cluster.writeRandom(6);
    for (int step = 0; step < 25; step++) {
      nowMs += 20;
      mirror.mirrors.forEach(view -> view.poll(nowMs));
    }
  }

  private String inOwnDatabase(String server) {
    return variable(server).replaceFirst("/[^/?]*\\?", "/" + name + "?");
  }

  private static String variable(String name) {
    return Objects.requireNonNull(System.getenv(name));
  }

  /** Returns the first column of the results, if there are any. */
  private static List<String> run(String url, String sql) throws SQLException {
    List<String> cells = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          cells.add(rows.getString(1));
        }
      }
    }
    return cells;
  }
}
