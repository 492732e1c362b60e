package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;

/** One backup is restored twice with the same configuration, and so under one cluster id. */
@ExtendWith(SharedCluster.Extension.class)
class TwoHistoriesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void whatHasSeenTheFirstRestoreRefusesTheSecond(SharedCluster source, @TempDir Path temp)
      throws Exception {
    String bucket = source.newBucket();
    Path backup = temp.resolve("backup.qmb");
    Cli.PLAIN.ok("backup", backup, "--dir", source.dir());
    Path dir = temp.resolve("c");
    Cli.PLAIN.ok(
        "restore", backup, "--dir", dir, "--voters", 1, "--base-port", LoopbackPorts.findFree(12));
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).listeners(1).small().withoutLedgerview());
    ClusterFile.Node voter = cluster.describe().voters().getFirst();
    ClusterFile.Node listener = cluster.describe().listeners().getFirst();
    try (QuarryClient old = QuarryClient.connect(voter.address());
        QuarryClient fresh = QuarryClient.connect(voter.address())) {
      long written = old.put(bucket, PutOp.of("first", 1, "e")).index();
      old.at(listener.address()).stat(bucket, "first");
      Cursor session = old.cursor();
      Cursor pinned;
      try (Snapshot snapshot = old.snapshot()) {
        pinned = snapshot.cursor();
      }
      JsonNode page =
          ReadSite.post(voter, "changes", Map.of("afterIndex", written, "trustIndex", true));

      cluster.process(voter.id()).kill();
      Disk.deleteTree(Path.of(voter.dataDir()));
      Files.delete(
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(old.clusterId(), voter.id())));
      Cli.PLAIN.ok("restore", backup, "--config", dir.resolve(voter.id() + "/node.json"));
      cluster.process(voter.id()).restart();
      while (fresh.withTimeout(PATIENCE).put(bucket, PutOp.of("second", 1, "e")).index()
          <= session.index()) {
        assertThat(fresh.historyId()).isNotIn(0L, session.historyId());
      }

      assertThat(fresh.clusterId()).isEqualTo(old.clusterId());
      assertWrongCluster(() -> old.at(voter.address()).stat(bucket, "first"));
      assertWrongCluster(() -> old.delete(bucket, "second"));
      assertWrongCluster(() -> old.admin().addStorageClass("COLD"));
      assertWrongCluster(() -> fresh.resume(session).readIndex());
      assertWrongCluster(() -> fresh.changesAfter(pinned).next(Duration.ZERO));
      // As at format level 1, where there is only the hash.
      Cursor byHash = new Cursor(pinned.clusterId(), 0, pinned.index(), pinned.hash());
      assertWrongCluster(() -> fresh.changesAfter(byHash).next(Duration.ZERO));
      assertThat(errorOf(voter, "changes", "cursor", page)).isEqualTo("WrongCluster");
      assertThat(errorOf(voter, "read-index", "historyId", page)).isEqualTo("WrongCluster");
      assertThat(new Cli(dir).run("watch", "--after", pinned.token()).err())
          .contains("another history");

      NodeStatus left =
          await()
              .atMost(PATIENCE)
              .until(
                  () -> fresh.admin().status(listener.address()),
                  status -> status.getProblem().contains("another history"));
      assertThat(left.getAppliedIndex()).isGreaterThanOrEqualTo(written);
      assertThat(left.getHistoryId()).isEqualTo(page.path("historyId").asText());
      JsonNode stale = ReadSite.post(listener, "read-index", Map.of("maxStalenessMs", 3_600_000));
      assertThat(stale.path("error").asText()).isEqualTo("Unavailable");
      JsonNode delete =
          ReadSite.post(listener, "delete", Map.of("bucket", bucket, "key", "second"));
      assertThat(delete.path("message").asText()).contains("another history");
      assertThat(fresh.at(voter.address()).stat(bucket, "second").exists()).isTrue();
    } finally {
      cluster.discard();
    }
  }

  @Test
  @Tag("slow")
  void aConfigurationThatCountedAddedVotersServesARestoreAcrossAReboot(
      SharedCluster source, @TempDir Path temp) throws Exception {
    String bucket = source.newBucket();
    Path backup = temp.resolve("backup.qmb");
    Cli.PLAIN.ok("backup", backup, "--dir", source.dir());
    Path dir = temp.resolve("c");
    Cli.PLAIN.ok(
        "restore", backup, "--dir", dir, "--voters", 1, "--base-port", LoopbackPorts.findFree(12));
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).listeners(0).small().withoutLedgerview());
    ClusterFile.Node voter = cluster.describe().voters().getFirst();
    try (QuarryClient old = QuarryClient.connect(voter.address());
        QuarryClient fresh = QuarryClient.connect(voter.address())) {
      old.put(bucket, PutOp.of("first", 1, "e"));
      Path mark =
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(old.clusterId(), voter.id()));
      Path config = dir.resolve(voter.id() + "/node.json");
      cluster.process(voter.id()).kill();
      Files.writeString(
          config, Files.readString(config).replaceFirst("\\{", "{\"votersAdded\":2,"));
      Disk.deleteTree(Path.of(voter.dataDir()));
      Files.delete(mark);
      Cli.PLAIN.ok("restore", backup, "--config", config);
      Files.delete(mark);
      cluster.process(voter.id()).restart();

      assertThat(fresh.withTimeout(PATIENCE).stat(bucket, "first").exists()).isFalse();
    } finally {
      cluster.discard();
    }
  }

  @Test
  void statusSaysWhatToDoWhenNoRestoredVoterHasAStore(SharedCluster source, @TempDir Path temp)
      throws Exception {
    source.newBucket();
    Path backup = temp.resolve("backup.qmb");
    Cli.PLAIN.ok("backup", backup, "--dir", source.dir());
    Path dir = temp.resolve("c");
    Cli.PLAIN.ok(
        "restore", backup, "--dir", dir, "--voters", 1, "--base-port", LoopbackPorts.findFree(12));
    Path file = dir.resolve("voter-1/node.json");
    NodeConfig config = NodeConfig.read(file);
    Files.writeString(Path.of(config.dataDir(), "state/live"), "damaged");
    Process voter =
        new ProcessBuilder(Commands.small("node", "--config", file.toString()))
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve("output").toFile())
            .start();
    try (QuarryClient client = QuarryClient.connect(config.advertise())) {
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> client.admin().status(config.advertise()).hasCatchUp());

      assertThat(Cli.PLAIN.run("status", "--seeds", config.advertise()).out())
          .doesNotContain("No action is needed", "'init'", "copying from")
          .contains("waiting for a checkpoint", "No voter has a store", "restore a backup")
          .contains("start the voters that are down", "listener", "backup FILE --data-dir");
    } finally {
      voter.destroyForcibly().waitFor();
      Files.deleteIfExists(
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(config.clusterId(), config.id())));
    }
  }

  /** The outcome of a request that passes on one field of an earlier reply. */
  private static String errorOf(ClusterFile.Node node, String call, String field, JsonNode reply) {
    return ReadSite.post(node, call, Map.of(field, reply.required(field))).path("error").asText();
  }

  private static void assertWrongCluster(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRONG_CLUSTER));
  }
}
