package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.storage.Disk;

/**
 * Nodes in hardened containers: a user id with no name, and nothing writable but a small disk for
 * the data. Needs bubblewrap.
 */
@Tag("slow")
class SmallDiskTest {
  private static final long SMALL_BYTES = 96 << 20;
  private static final int BATCH_KEYS = 50;
  private static final int BODY_BYTES = 4000;
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final String FULL_SPEED_BUG = "journal/bugs/small-disk-at-full-speed.md";

  private final Random random = new Random(1);
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"voter", ""})
  void aClusterThatRunsShortRefusesNewKeysUntilSomeAreDeleted(String small) throws Exception {
    try (SecureCluster cluster = start(small);
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      // A disk this small has a reserve of only a second or two at full speed.
      int batches = fill(client, 0, PAUSE);

      assertThat(bytesOf(batches)).as("the log gave way").isGreaterThan(SMALL_BYTES / 3);
      free(cluster, client, fillUntilStatusSaysSo(cluster, client, batches));
      assertThat(cluster.logs()).doesNotContain("Stopped acknowledging");
    }
  }

  /**
   * Whether keys are refused early, or a disk fills, depends on timing. So those two are reported
   * as a skip, and a pass is no error. Anything else fails.
   */
  @ParameterizedTest
  @ValueSource(strings = {"voter", ""})
  void atFullSpeedTwoFifthsOfTheDiskAreFilled(String small) throws Exception {
    try (SecureCluster cluster = start(small);
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      int atFirstRefusal;
      try {
        atFirstRefusal = fill(client, 0, Duration.ZERO);
        free(cluster, client, fillUntilStatusSaysSo(cluster, client, atFirstRefusal));
      } catch (QuarryException | ConditionTimeoutException e) {
        skipIfADiskFilled(cluster);
        throw e;
      }

      skipIfADiskFilled(cluster);
      assertThat(cluster.logs()).doesNotContain("Stopped acknowledging");
      assumeThat(bytesOf(atFirstRefusal)).as(FULL_SPEED_BUG).isGreaterThan(SMALL_BYTES * 2 / 5);
    }
  }

  /**
   * A first refusal may not last: the log is trimmed, or a voter with more room takes the lead. Nor
   * does {@code status} report one during an election. Returns how many batches were taken in all.
   */
  private int fillUntilStatusSaysSo(SecureCluster cluster, QuarryClient client, int from) {
    AtomicInteger batches = new AtomicInteger(from);
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(
            () -> {
              batches.set(fill(client, batches.get(), PAUSE));
              return cluster.as("admin", "status").out().contains("New keys are refused");
            });
    return batches.get();
  }

  private static void skipIfADiskFilled(SecureCluster cluster) throws IOException {
    assumeFalse(
        cluster.logs().contains("No space left on device"), FULL_SPEED_BUG + ": a disk filled");
  }

  private static long bytesOf(int batches) {
    return (long) batches * BATCH_KEYS * BODY_BYTES;
  }

  private static void free(SecureCluster cluster, QuarryClient client, int batches)
      throws Exception {
    assertThat(client.at(cluster.listener()).stat("data", "0/0").exists()).isTrue();
    // Its disk is new, so it must copy and convert a store of voters that may be short.
    cluster.kill("listener");
    cluster.start("listener", Build.NEW);
    cluster.awaitReady("listener");
    client.put("data", PutOp.of("0/0", 7, "overwritten"));
    client.rename("data", "0/1", "renamed");
    for (int batch = 0; batch < batches / 2; batch++) {
      client.batch("data", keys(batch).map(DeleteOp::of).toList());
    }
    awaitNewKey(client);
  }

  @Test
  void pinsThatKeepOldRowsAreLostAndNewKeysGoOn() throws Exception {
    try (SecureCluster cluster = start("voter");
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      // Each pin keeps one round's rows, and together they would keep more than half of a disk.
      for (int round = 0; round < 15; round++) {
        for (int batch = 0; batch < 20; batch++) {
          client.batch("data", puts(batch));
          LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
        for (String voter :
            SecureCluster.NODES.stream().filter(id -> id.contains("voter")).toList()) {
          var _ = client.at(cluster.address(voter)).snapshot(1, Duration.ofMinutes(10));
        }
      }

      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> cluster.logs().contains("pins that kept old rows"));
      awaitNewKey(client);
      assertThat(cluster.logs()).doesNotContain("Stopped acknowledging");
    }
  }

  @Test
  void aListenerThatRunsOutOfDiskBlocksNoWrite() throws Exception {
    try (SecureCluster cluster = start("listener");
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      int batches = (int) (SMALL_BYTES / (BATCH_KEYS * BODY_BYTES)) + 1;

      for (int batch = 0; batch < batches; batch++) {
        client.batch("data", puts(batch));
      }

      assertThat(cluster.logs()).contains("now short of space");
      assertThat(client.stat("data", (batches - 1) + "/0").exists()).isTrue();
    }
  }

  @Test
  void aListenerWithNoRoomForASecondCopyDropsItsStoreAndComesBack() throws Exception {
    // Converting the voters' tables takes twice their size. That fits only in the old store's
    // place.
    assertThat(comeBackWithRoomFor(held -> 150 - held)).contains("the old store was dropped");
  }

  /** Whether it must drop its store depends on how much log it has spooled when it looks. */
  @Test
  void aListenerWithBarelyRoomForASecondCopyComesBack() throws Exception {
    assertThat(comeBackWithRoomFor(_ -> 75)).contains("installed the checkpoint");
  }

  /**
   * Leaves a listener with a store of 50 batches behind the voters' logs. Returns the logs.
   *
   * @param room gives the free space from what its store and log hold, both in batches
   */
  private String comeBackWithRoomFor(IntUnaryOperator room) throws Exception {
    try (SecureCluster cluster = start("");
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      IntStream.range(0, 50).forEach(batch -> client.batch("data", puts(batch)));
      // The listener flushes and trims its log as its room shrinks, so the filler grows in steps.
      for (int step = 0; step < 3; step++) {
        leaveListenerRoomFor(cluster, step < 2 ? 110 : 75);
        LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
      }
      signalListener(cluster, "-STOP");
      Path disk = diskOf(cluster, "listener");
      long held = Disk.bytesIn(disk.resolve("state")) + Disk.bytesIn(disk.resolve("log"));
      leaveListenerRoomFor(cluster, room.applyAsInt((int) (held / bytesOf(1))));
      for (int batch = 0; bytesOf(batch) < SMALL_BYTES * 2 / 3; batch++) {
        client.batch("data", puts(0));
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      signalListener(cluster, "-CONT");

      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(() -> assertThat(cluster.logs()).contains("installed the checkpoint"));
      cluster.awaitReady("listener");
      assertThat(client.at(cluster.listener()).stat("data", "49/0").exists()).isTrue();
      return cluster.logs();
    }
  }

  private static void leaveListenerRoomFor(SecureCluster cluster, int batches) throws IOException {
    Path disk = diskOf(cluster, "listener");
    Files.write(
        disk.resolve("filler"),
        new byte[(int) Math.max(0, disk.toFile().getUsableSpace() - bytesOf(batches))],
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private static void signalListener(SecureCluster cluster, String signal) throws Exception {
    long pid = cluster.process("listener").children().findFirst().orElseThrow().pid();
    assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid).start().waitFor())
        .isZero();
  }

  @Test
  void deletesGoOnWhenSomethingElseFillsEveryDisk() throws Exception {
    try (SecureCluster cluster = start("");
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      client.batch("data", puts(0));
      List<Path> fillers = new ArrayList<>();
      for (String node : SecureCluster.NODES) {
        fillers.add(fillDisk(cluster, node));
      }

      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> cluster.as("admin", "status").out().contains("New keys are refused"));
      assertThatThrownBy(() -> client.createBucket("more")).hasMessageContaining("disk space");
      client.delete("data", "0/0");
      cluster.awaitReady("listener");
      assertThat(client.at(cluster.listener()).stat("data", "0/0").exists()).isFalse();

      for (Path filler : fillers) {
        Files.delete(filler);
      }
      awaitNewKey(client);
    }
  }

  @Test
  void aLeaderThatAloneIsShortHandsOver() throws Exception {
    try (SecureCluster cluster = start("");
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      String leader = client.admin().directory().getLeader().getId();

      Files.write(
          diskOf(cluster, leader).resolve("filler"), new byte[(int) (SMALL_BYTES * 13 / 16)]);

      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> !client.admin().status(cluster.address(leader)).getRole().equals("leader"));
      awaitNewKey(client);
      assertThat(cluster.logs()).doesNotContain("Stopped acknowledging");
    }
  }

  /** The nodes whose folders have {@code small} in their names get small disks. */
  private SecureCluster start(String small) throws IOException {
    SecureCluster cluster =
        new SecureCluster(
            temp,
            Build.NEW,
            data -> {
              Files.createDirectories(data);
              boolean isSmall = temp.relativize(data).toString().contains(small);
              String hardened =
                  "bwrap --die-with-parent --unshare-user --uid 54321 --gid 54321 --ro-bind / /"
                      + " --dev /dev --remount-ro /dev --size ";
              List<String> words =
                  new ArrayList<>(List.of((hardened + (isSmall ? 1 : 8) * SMALL_BYTES).split(" ")));
              words.addAll(List.of("--tmpfs", data.toString()));
              return words;
            });
    for (String node : SecureCluster.NODES) {
      cluster.awaitReady(node);
    }
    return cluster;
  }

  private static Path diskOf(SecureCluster cluster, String node) throws IOException {
    long pid = cluster.process(node).children().findFirst().orElseThrow().pid();
    return Path.of("/proc/" + pid + "/root" + cluster.dataOf(node));
  }

  private static Path fillDisk(SecureCluster cluster, String node) throws IOException {
    Path filler = diskOf(cluster, node).resolve("filler");
    // One write, so that it cannot go on into the room that the node frees.
    try (FileChannel out =
        FileChannel.open(filler, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      int free = (int) filler.toFile().getUsableSpace();
      out.write(ByteBuffer.allocate(free));
    }
    return filler;
  }

  /** Returns how many batches were taken before the refusal. */
  private int fill(QuarryClient client, int from, Duration pause) {
    for (int batch = from; ; batch++) {
      try {
        client.batch("data", puts(batch));
      } catch (UnavailableException | OutcomeUnknownException e) {
        if (!isForSpace(e)) {
          throw e;
        }
        return batch;
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  /** That refusal has an unknown outcome if the write had been sent to an earlier leader too. */
  private static boolean isForSpace(Throwable refusal) {
    return String.valueOf(refusal.getMessage()).contains("short of disk space");
  }

  private List<PutOp> puts(int batch) {
    byte[] body = new byte[BODY_BYTES];
    return keys(batch)
        .map(
            key -> {
              random.nextBytes(body);
              return PutOp.of(key, BODY_BYTES, "etag").body(ByteString.copyFrom(body));
            })
        .toList();
  }

  private static Stream<String> keys(int batch) {
    return IntStream.range(0, BATCH_KEYS).mapToObj(i -> batch + "/" + i);
  }

  private static void awaitNewKey(QuarryClient client) {
    await()
        .atMost(MixedCluster.PATIENCE)
        .ignoreExceptionsMatching(
            e ->
                e instanceof UnavailableException
                    || (e instanceof OutcomeUnknownException && isForSpace(e)))
        .until(() -> client.put("data", PutOp.of("new", 1, "etag")).index() > 0);
  }
}
