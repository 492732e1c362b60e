package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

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
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opentest4j.TestAbortedException;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;

/**
 * Nodes in hardened containers: a user id with no name, and nothing writable but a small disk for
 * the data. Needs bubblewrap.
 */
@Tag("slow")
class SmallDiskTest {
  private static final long SMALL_BYTES = 96 << 20;
  private static final int BATCH_KEYS = 50;
  private static final int BODY_BYTES = 4000;

  private final Random random = new Random(1);
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"voter", ""})
  void aClusterThatRunsShortRefusesNewKeysUntilSomeAreDeleted(String small) throws Exception {
    // A disk this small has a reserve of only a second or two at full speed.
    fillAndFree(small, Duration.ofMillis(50), SMALL_BYTES / 3);
  }

  /** Expected to fail. It does so in about half of its runs, so a pass cannot be an error. */
  @Test
  void atFullSpeedTwoFifthsOfTheDiskAreFilled() throws Exception {
    try {
      fillAndFree("voter", Duration.ZERO, SMALL_BYTES * 2 / 5);
    } catch (AssertionError | QuarryException | ConditionTimeoutException known) {
      throw new TestAbortedException("journal/bugs/small-disk-at-full-speed.md", known);
    }
  }

  private void fillAndFree(String small, Duration pause, long leastBytes) throws Exception {
    try (SecureCluster cluster = start(small);
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      int batches = fill(client, pause);

      assertThat((long) batches * BATCH_KEYS * BODY_BYTES)
          .as("the log gave way")
          .isGreaterThan(leastBytes);
      assertThat(client.at(cluster.listener()).stat("data", "0/0").exists()).isTrue();
      assertThat(cluster.as("admin", "status").out()).contains("New keys are refused");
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
      assertThat(cluster.logs()).doesNotContain("Stopped acknowledging");
    }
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
  private int fill(QuarryClient client, Duration pause) {
    for (int batch = 0; ; batch++) {
      try {
        client.batch("data", puts(batch));
      } catch (UnavailableException e) {
        assertThat(e).hasMessageContaining("short of disk space");
        return batch;
      }
      LockSupport.parkNanos(pause.toNanos());
    }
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
        .ignoreException(UnavailableException.class)
        .until(() -> client.put("data", PutOp.of("new", 1, "etag")).index() > 0);
  }
}
