package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Tombstone;

/** This build's commands and mirror, against nodes that all run release 0.5.0. */
@Tag("slow")
class OldNodesTest {
  @Test
  void whatNeedsNothingNewWorksAndTheRestAsksForTheUpgrade(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 1)) {
      Cli cli = new Cli(dir.resolve("c"));
      cluster.stop(LocalCluster.LEDGERVIEW);
      cluster.start(LocalCluster.LEDGERVIEW, Build.NEW);
      cli.ok("mb", "logs");
      long start = cluster.client.readIndex();
      cli.ok("put", "logs/a", "--size", 5, "--etag", "e", "--location", "blob");
      cli.ok("mv", "logs/a", "logs/b", "--return-previous", "--object-model");

      List<String> cursors =
          cli
              .ok(
                  "watch",
                  "logs",
                  "--after",
                  start,
                  "--trust-index",
                  "--limit",
                  3,
                  "--json",
                  "--object-model")
              .jsonLines()
              .stream()
              .map(line -> line.get("cursor").asText())
              .toList();
      assertThat(cursors).hasSize(3);
      assertThat(cli.ok("watch", "--after", cursors.get(1), "--limit", 1, "--object-model").out())
          .contains("logs/b")
          .hasLineCount(1);
      assertThat(cli.ok("stat-bucket", "logs").out()).contains("logs");
      assertThat(
              cli.ok("ls", "logs", "--pinned", "--full-records", "--json", "--object-model").out())
          .contains("YmxvYg==");
      cli.ok("backup", dir.resolve("all.qmb"));
      cli.ok("export", dir.resolve("all.jsonl"));
      Path rows = Files.writeString(dir.resolve("rows.csv"), "bucket,key,size,etag\nfresh,k,7,e\n");
      cli.ok("import", rows, "--state-dir", dir);
      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(cli.run("ledgerview", "usage").out())
                      .as(() -> cluster.log(LocalCluster.LEDGERVIEW))
                      .contains("fresh"));
      cli.ok("ledgerview", "verify");

      cli.ok("cp", "logs/b", "logs/c");

      assertThatNewConditionsAreRefused(cluster.client);
      cluster.restart("voter-1", Build.NEW);
      assertThatNewConditionsAreRefused(cluster.client);
    }
  }

  /** Without its new field, the first call would delete a key and the second begin a migration. */
  private static void assertThatNewConditionsAreRefused(QuarryClient client) {
    DeleteOp marker =
        DeleteOp.of("c")
            .asMarker(Instant.EPOCH)
            .ifNotDeletedSince(DeleteTracking.getDefaultInstance(), Tombstone.getDefaultInstance());
    List<ThrowingCallable> calls =
        List.of(
            () -> client.delete("logs", marker),
            () -> client.migrations().beginForNewBucket("logs"));
    for (ThrowingCallable call : calls) {
      assertThatThrownBy(call)
          .hasMessageContaining("needs format level 4; run 'quarry-meta upgrade'");
    }
    assertThat(client.stat("logs", "c").exists()).isTrue();
    assertThat(client.migrations().tracking("logs").getState())
        .isNotEqualTo(DeleteTracking.State.MIGRATING);
  }
}
