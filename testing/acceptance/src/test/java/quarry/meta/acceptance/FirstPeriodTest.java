package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOptions;
import quarry.meta.archive.Archiver;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;

/** The period that holds a log's first entry. */
@Tag("slow")
class FirstPeriodTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void anArchiveProvesItIfItBeganBeforeTheFirstWrite(@TempDir Path dir) throws Exception {
    Path home = dir.resolve("cluster");
    ClusterSpec spec = new ClusterSpec(home).voters(1).listeners(0).small();
    LocalCluster cluster = LocalCluster.start(spec.billingPeriod(new PeriodLength(2000)));
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      String database = Objects.requireNonNull(cluster.describe().ledgerview()).database();
      Path folder = dir.resolve("archive");
      archive(client, folder);
      client.createBucket("logs");
      client.put("logs", PutOp.of("k", 1000, "e"));
      await().atMost(PATIENCE).ignoreExceptions().until(() -> !periods(database).isEmpty());
      ClosedPeriod first = periods(database).getFirst().period();
      assertThat(first.firstIndex()).isOne();

      archive(client, folder);
      Instant start = Instant.ofEpochMilli(first.startMs());
      Cli.Run verified =
          new Cli(home).run("ledgerview", "verify", "--archive", folder, "--period", start);
      assertThat(verified.out()).contains("Recomputed 1");
      assertThat(verified.code()).isZero();
    } finally {
      cluster.discard();
    }
  }

  @Test
  void aMonthIsProvedFromItOnUnlessAPeriodWasDeleted(@TempDir Path dir) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("cluster")).voters(1).listeners(0).small();
    LocalCluster cluster = LocalCluster.start(spec.billingPeriod(new PeriodLength(2000)));
    Path folder = dir.resolve("archive");
    Path copy = dir.resolve("copy.db");
    try {
      copyAfterThreePeriods(cluster, folder, copy);
    } finally {
      cluster.discard();
    }
    Instant second = Instant.ofEpochMilli(periods(copy.toString()).get(1).period().startMs());
    YearMonth month = YearMonth.from(second.atZone(ZoneOffset.UTC));
    Object[] verify = {
      "ledgerview", "verify", "--database", copy, "--archive", folder, "--month", month
    };
    Cli.Run whole = Cli.PLAIN.run(verify);
    assertThat(whole.code()).as(whole.out()).isZero();

    update(copy.toString(), "DELETE FROM ledgerview_periods WHERE period = 2");

    Cli.Run holed = Cli.PLAIN.run(verify);
    assertThat(holed.code()).as(holed.out()).isOne();
    assertThat(holed.out()).contains("No period covers 2 s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"repair", "run"})
  void ifItIsIncompleteTheArchivesSumsAreWrittenBack(String command, @TempDir Path dir)
      throws Exception {
    Path home = dir.resolve("cluster");
    ClusterSpec spec = new ClusterSpec(home).voters(1).listeners(0).small();
    LocalCluster cluster = LocalCluster.start(spec.billingPeriod(new PeriodLength(2000)));
    Path folder = dir.resolve("archive");
    String copy = dir.resolve("copy.db").toString();
    try {
      copyAfterThreePeriods(cluster, folder, Path.of(copy));
      StoredPeriod measured = periods(copy).getFirst();
      update(copy, "DELETE FROM ledgerview_period_rows WHERE period = 1");
      update(
          copy,
          "UPDATE ledgerview_periods SET complete = 0, missing_ms = 2000, first_index = 9,"
              + " checksum = 0, marks_checksum = 0 WHERE period = 1");

      Process process =
          new ProcessBuilder(
                  Commands.small(
                      "ledgerview",
                      command,
                      "--database=" + copy,
                      "--archive=" + folder,
                      "--dir=" + home))
              .redirectErrorStream(true)
              .redirectOutput(dir.resolve("out").toFile())
              .start();
      try {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> periods(copy).getFirst().isExact());
      } finally {
        process.destroyForcibly().waitFor();
      }

      // Its checksum covers its rows.
      assertThat(periods(copy).getFirst()).isEqualTo(measured);
    } finally {
      cluster.discard();
    }
  }

  @Test
  void ifItIsDamagedAMirrorShowsThatToSqlReaders(@TempDir Path dir) throws Exception {
    Path home = dir.resolve("cluster");
    ClusterSpec spec = new ClusterSpec(home).voters(1).listeners(0).small();
    LocalCluster cluster = LocalCluster.start(spec.billingPeriod(new PeriodLength(2000)));
    String copy = dir.resolve("copy.db").toString();
    try {
      copyAfterThreePeriods(cluster, dir.resolve("archive"), Path.of(copy));
      update(copy, "INSERT INTO ledgerview_period_rows VALUES (1, 'stray', 'STANDARD', 1)");
      assertThat(isCompleteInSql(copy)).isTrue();

      Process mirror =
          new ProcessBuilder(
                  Commands.small("ledgerview", "run", "--database=" + copy, "--dir=" + home))
              .redirectErrorStream(true)
              .redirectOutput(dir.resolve("out").toFile())
              .start();
      try {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> !isCompleteInSql(copy));
      } finally {
        mirror.destroyForcibly().waitFor();
      }
    } finally {
      cluster.discard();
    }
  }

  private static boolean isCompleteInSql(String database) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT complete FROM billing_periods WHERE period = 1")) {
      assertThat(row.next()).isTrue();
      return row.getBoolean(1);
    }
  }

  private static void copyAfterThreePeriods(LocalCluster cluster, Path folder, Path copy)
      throws Exception {
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      String database = Objects.requireNonNull(cluster.describe().ledgerview()).database();
      archive(client, folder);
      client.createBucket("logs");
      client.put("logs", PutOp.of("k", 1000, "e"));
      await().atMost(PATIENCE).ignoreExceptions().until(() -> periods(database).size() >= 3);
      update(database, "VACUUM INTO '" + copy + "'");
      archive(client, folder);
    }
  }

  private static void update(String database, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }

  /** Until it has a base, and all that has been committed from the first entry on. */
  private static void archive(QuarryClient client, Path folder) throws Exception {
    long index = client.readIndex();
    try (Archiver archiver = Archiver.open(folder, client, ArchiveOptions.UNCHANGED)) {
      await()
          .atMost(PATIENCE)
          .pollInSameThread()
          .until(
              () -> {
                archiver.step();
                Archive archive = archiver.archive().orElse(null);
                return archive != null
                    && !archive.bases().isEmpty()
                    && archive.start().index() == 0
                    && archive.gapAfter(0).isEmpty()
                    && archive.end().index() >= index;
              });
    }
  }

  private static List<StoredPeriod> periods(String database) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(Dialects.of(database))) {
      return snapshot.periods().between(0, Long.MAX_VALUE);
    }
  }
}
