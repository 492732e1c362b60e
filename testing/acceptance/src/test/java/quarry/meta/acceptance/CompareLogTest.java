package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.Cursor;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.namespace.read.Pins;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.transfer.BucketComparison;
import quarry.meta.transfer.Comparer;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.Observer;

/** A comparison takes from the log only what that proves to its credential. Needs libfaketime. */
@Tag("slow")
@Timeout(600)
class CompareLogTest {
  private static final String IP = "127.0.0.11";
  private static final String VOTER = "voter-1";

  @TempDir Path dir;
  private NamedCluster cluster;
  private QuarryClient client;

  @BeforeEach
  void start() throws IOException {
    cluster = new NamedCluster(dir, IP);
    Cli.PLAIN.ok(
        "credentials", "add", cluster.folder(""), "tenant", "--role=write", "--bucket=data*");
    cluster.configure(VOTER, node -> node.putObject("tuning").put("logRetentionBytes", 1 << 20));
    cluster.start(
        VOTER, IP, NamedCluster.withClockOffsetIn(Files.writeString(dir.resolve("offset"), "+0h")));
    cluster.awaitReady(IP);
    client = cluster.client(cluster.at(IP));
    List.of("logs", "data").forEach(client::createBucket);
    client.updateBucket("data", BucketUpdate.of().complete(true).proved());
    client.put("data", PutOp.of("listed", 1, "e").modified(Instant.ofEpochMilli(1500)));
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void writesOfAClockThatWasAheadExplainNothing() throws IOException {
    stepClock("+1h");
    diverge();
    // A search of the log by time then ends before the reset.
    IntStream.range(0, 300).forEach(_ -> logTime());
    assertUndecided(Instant.now());

    stepClock("+0h");
    assertUndecided(Instant.now());

    client.admin().resetTime();
    Instant asOf = beginInventory();
    assertThat(compare("tenant", asOf)).contains("0 changed", "2 undecided", "was set back");
    assertThat(compare("admin", asOf)).contains("0 changed", "2 different", "no longer marked");

    client.put("data", PutOp.of("unlisted", 2, "f"));
    assertThat(compare("admin", asOf)).contains("1 changed", "1 different");
  }

  @Test
  void writesOfAClockThatWasBehindAreNoDifference() throws IOException {
    stepClock("-1h");
    Instant asOf = Instant.now();
    diverge();
    assertUndecided(asOf);

    stepClock("+0h");
    assertUndecided(asOf);
    assertThat(compare("tenant", beginInventory())).contains("2 different");
  }

  @Test
  void aDoubtThatEndsDuringTheComparisonStillCounts() throws IOException {
    stepClock("+15");
    diverge();
    Instant asOf = logTime().plusSeconds(1);
    await().atMost(MixedCluster.PATIENCE).until(() -> Instant.now().isAfter(asOf));
    Observer confirmer =
        new Observer() {
          @Override
          public void onNotice(String message) {}

          @Override
          public void onProgress(double fraction, long rows) {
            client.admin().resetTime();
          }
        };
    ImportOptions options = ImportOptions.DEFAULTS.withAge(asOf, false);

    BucketComparison result =
        new Comparer(client, List.of(inventory()), options, confirmer, _ -> {})
            .compare(dir)
            .getFirst();

    assertThat(doubts()).noneMatch(ClockDoubt::isOpen);
    assertThat(result.changed()).isZero();
    assertThat(result.undecided()).isEqualTo(2);
  }

  @Test
  void anIdleTenantLearnsHowFarBackTheLogGoes() throws IOException {
    Instant early = beginInventory();
    client.delete("data", "listed");
    Cursor written = client.cursor();
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> ImportOrderTest.fillsLogPast(client, written));

    assertThat(compare("tenant", early)).contains("1 undecided", "no longer goes back");
    assertThat(compare("tenant", beginInventory())).contains("1 different", "no longer marked");
  }

  @Test
  void aTenantsLogBeginsAfterADeletedBucketThatIsKeptFromIt() throws IOException {
    Instant early = beginInventory();
    client.delete("data", "listed");
    // The search then finds readable entries, which come before the deleted bucket's.
    LongStream.range(0, 2 * client.readIndex())
        .forEach(_ -> client.put("data", PutOp.of("unlisted", 1, "e")));
    client.createBucket("data-scratch");
    client.deleteBucket("data-scratch");

    assertThat(compare("tenant", early)).contains("0 different, 1 undecided", "newer inventory");
    assertThat(compare("admin", early)).contains("2 changed", "0 different, 0 undecided");
    assertThat(compare("tenant", beginInventory())).contains("2 different");
  }

  @Test
  void aShortLogCannotShowThatNobodyUncoveredAnOldVersion() throws IOException {
    client.updateBucket("data", BucketUpdate.of().enableVersioning());
    client.put("data", PutOp.of("hidden", 1, "e"));
    String marker = client.delete("data", "hidden").versionId().orElseThrow();
    Instant early = beginInventory();
    client.delete("data", DeleteOp.of("hidden").versionId(marker));
    Cursor written = client.cursor();
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> ImportOrderTest.fillsLogPast(client, written));

    assertThat(compare("admin", early)).contains("0 different, 1 undecided", "no longer goes back");
  }

  @Test
  void aNodeWithoutRoomForAPinIsEnough() throws IOException {
    client.delete("data", "listed");
    Instant asOf = beginInventory();
    try (QuarryClient reader =
        QuarryClient.builder(List.of(cluster.at(IP)))
            .credentials(cluster.folder("tenant"))
            .timeout(MixedCluster.PATIENCE)
            .build()) {
      // That is all that one tenant may hold.
      IntStream.range(0, Pins.MAX_PINS / 4).forEach(_ -> reader.snapshot(1, Pins.MAX_LEASE));

      assertThat(compare("tenant", asOf)).contains("1 different", "no longer marked");
    }
  }

  private void diverge() {
    client.delete("data", "listed");
    client.put("data", PutOp.of("unlisted", 1, "e"));
  }

  private void assertUndecided(Instant asOf) throws IOException {
    for (String holder : List.of("admin", "tenant")) {
      assertThat(compare(holder, asOf)).as(holder).contains("2 undecided", "clocks");
    }
  }

  /** Returns once the cluster has recorded the step. */
  private void stepClock(String offset) throws IOException {
    List<ClockDoubt> before = doubts();
    Files.move(
        Files.writeString(dir.resolve("next"), offset),
        dir.resolve("offset"),
        StandardCopyOption.ATOMIC_MOVE);
    await().atMost(MixedCluster.PATIENCE).until(() -> !doubts().equals(before));
  }

  private List<ClockDoubt> doubts() {
    try (Snapshot pin = client.withObjectModel().snapshot()) {
      return ClockDoubt.in(pin.settings());
    }
  }

  private Instant beginInventory() {
    Instant asOf = logTime().plusMillis(1);
    await().atMost(MixedCluster.PATIENCE).until(() -> logTime().isAfter(asOf));
    return asOf;
  }

  private Instant logTime() {
    return client.put("logs", PutOp.of("clock", 1, "e")).modified();
  }

  private Path inventory() throws IOException {
    return Files.writeString(
        dir.resolve("keys.csv"), "bucket,key,size,etag,modifiedMs\ndata,listed,1,e,1500\n");
  }

  private String compare(String holder, Instant asOf) throws IOException {
    Cli.Run run =
        Cli.PLAIN.run(
            "compare",
            inventory(),
            "--as-of=" + asOf,
            "--state-dir=" + dir,
            "--seeds=" + cluster.at(IP),
            "--credentials=" + cluster.folder(holder));
    return run.out() + run.err();
  }
}
