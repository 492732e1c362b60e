package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.CommittedEntry;

/** Follows the runbook's steps for a cluster that has lost most of its voters. */
@Tag("slow")
class SurvivorsTest {
  @TempDir Path temp;

  @Test
  void theNewestSurvivorRestoresEveryAcknowledgedWrite() throws Exception {
    LocalCluster lost =
        LocalCluster.start(
            new ClusterSpec(temp.resolve("lost"))
                .voters(3)
                .listeners(1)
                .basePort(LoopbackPorts.findFree(12))
                .small()
                .withoutLedgerview());
    Path file = temp.resolve("rescued.qmb");
    List<ObjectInfo> acknowledged;
    try {
      ClusterFile nodes = lost.describe();
      String survivor = lost.awaitLeader().id();
      String voterData = nodes.node(survivor).dataDir();
      String listenerData = nodes.node("listener-1").dataDir();
      String history;
      try (QuarryClient client = QuarryClient.builder(nodes.addresses()).build()) {
        client.createBucket("photos");
        history = client.admin().status(nodes.node(survivor).address()).getHistoryId();
        client.admin().addStorageClass("TAPE");
        client.put("photos", PutOp.of("early", 1, "e").storageClass("TAPE"));
        client.put("photos", PutOp.of("removed", 2, "e"));
        client.at(nodes.node("listener-1").address()).readIndex();
        assertThat(Cli.PLAIN.run("backup", file, "--data-dir", voterData).err()).contains("in use");
        // A listener never syncs for a write, and still must not keep it in memory only.
        await().until(() -> logHolds(listenerData, "removed"));
        lost.process("listener-1").kill();
        client.put("photos", PutOp.of("late", 3, "e"));
        client.delete("photos", "removed");
        acknowledged = OperationsTest.objects(client, "photos");
      }
      lost.processes().forEach(ChildProcess::kill);

      assertThat(history).hasSize(16);
      assertThat(
              Stream.of(listenerData, voterData).map(data -> reach(data).get("historyId").asText()))
          .containsOnly(history);
      String newest =
          Stream.of(listenerData, voterData)
              .max(
                  Comparator.comparingLong((String data) -> reach(data).get("term").asLong())
                      .thenComparingLong(data -> reach(data).get("index").asLong()))
              .orElseThrow();
      assertThat(newest).isEqualTo(voterData);
      assertThat(Cli.PLAIN.ok("backup", file, "--data-dir", newest).out())
          .contains("Backed up 2 objects", "May be missing");
    } finally {
      lost.discard();
    }

    Path dir = temp.resolve("restored");
    Cli.PLAIN.ok("restore", file, "--check");
    Cli.PLAIN.ok(
        "restore", file, "--dir", dir, "--voters", 1, "--base-port", LoopbackPorts.findFree(12));
    LocalCluster restored =
        LocalCluster.start(new ClusterSpec(dir).listeners(0).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(restored.describe().addresses()).build()) {
      assertThat(OperationsTest.objects(client, "photos")).hasSize(2).isEqualTo(acknowledged);
      assertThat(client.admin().storageClasses()).contains("TAPE");
    } finally {
      restored.discard();
    }
  }

  @Test
  void aLeaderThatWasLeftAloneVouchesOnlyForWhatHadCommitted() throws Exception {
    LocalCluster lost =
        LocalCluster.start(
            new ClusterSpec(temp.resolve("lost"))
                .voters(3)
                .listeners(0)
                .basePort(LoopbackPorts.findFree(9))
                .small()
                .withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(lost.describe().addresses()).build()) {
      client.createBucket("photos");
      long kept = client.put("photos", PutOp.of("kept", 1, "e")).index();
      long keptMs = client.stat("photos", "kept").object().orElseThrow().modified().toEpochMilli();
      ChildProcess leader = lost.awaitLeader();
      String data = lost.describe().node(leader.id()).dataDir();
      await().until(() -> notedIndex(data) >= kept);

      lost.processes().stream().filter(node -> node != leader).forEach(ChildProcess::kill);
      long aloneMs = System.currentTimeMillis();
      var _ = client.async().put("photos", PutOp.of("in doubt", 1, "e"));
      await()
          .until(() -> logHolds(data, "in doubt") || System.currentTimeMillis() > aloneMs + 2000);
      leader.kill();

      JsonNode reach = reach(data);
      assertThat(reach.get("committedIndex").asLong()).isGreaterThanOrEqualTo(kept);
      assertThat(reach.get("committedMs").asLong()).isBetween(keptMs, aloneMs);
      assertThat(Cli.PLAIN.ok("backup", "--data-dir", data, "--dry-run").out())
          .contains(
              "May be missing: any write acknowledged after index %s, from %s on."
                  .formatted(
                      reach.get("committedIndex"),
                      Instant.ofEpochMilli(reach.get("committedMs").asLong())),
              logHolds(data, "in doubt") ? "May never have been acknowledged" : "reaches term");
    } finally {
      lost.discard();
    }
  }

  private static long notedIndex(String dataDir) throws IOException {
    try {
      return new StoredFile<>("QCOM", CommittedEntry.parser())
          .read(Path.of(dataDir, "quarry-meta.committed"))
          .getIndex();
    } catch (DamagedDataException notYet) {
      return 0;
    }
  }

  private static boolean logHolds(String dataDir, String key) throws IOException {
    for (Path segment : Disk.list(Path.of(dataDir, "log"))) {
      if (Files.readString(segment, StandardCharsets.ISO_8859_1).contains(key)) {
        return true;
      }
    }
    return false;
  }

  private static JsonNode reach(String dataDir) {
    return Cli.PLAIN.ok("backup", "--data-dir", dataDir, "--dry-run", "--json").json();
  }
}
