package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.archive.Archive;

/** An archive that release 0.4.0 wrote of its own cluster still undoes deletes. */
@Tag("slow")
class UndoFromAnOldArchiveTest {
  @Test
  void anArchiveOfAnOldLeaderNeedsNoLogFromBeforeItsEnd(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0)) {
      JsonCaller json = new JsonCaller(cluster.file.node("voter-1"), "logs");
      Path archive = dir.resolve("archive");
      cluster.spawn(
          "archiver",
          Build.FOURTH.command("archive", archive.toString(), "--seeds", cluster.seeds()));
      await().atMost(PATIENCE).until(() -> cluster.log("archiver").contains("Added a base"));
      json.ok("create-bucket", "");
      long index = put(json, "lost").get("index").asLong();
      json.ok("delete", "'key':'lost'");
      long untilMs = put(json, "clock").get("modifiedMs").asLong();
      JsonNode last =
          await()
              .atMost(PATIENCE)
              .until(() -> put(json, "clock"), put -> put.get("modifiedMs").asLong() > untilMs);
      await()
          .atMost(PATIENCE)
          .until(() -> Archive.open(archive).end().index() >= last.get("index").asLong());

      Path file = dir.resolve("deleted.jsonl");
      Cli.PLAIN.ok(
          "export",
          file,
          "--archive=" + archive,
          "--bucket=logs",
          "--deleted",
          "--index=" + index,
          "--until=" + Instant.ofEpochMilli(untilMs));

      assertThat(file).content().contains("lost").doesNotContain("deletesKnownThrough");
    }
  }

  private static JsonNode put(JsonCaller json, String key) throws Exception {
    return json.ok("put", "'key':'" + key + "','size':1,'etag':'e'");
  }
}
