package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.archive.Archive;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;

/** A listener of 0.4.0 shows neither the archiver nor the import a delete of an absent key. */
@Tag("slow")
class UndoInAnUpgradeTest {
  private static final String BUCKET = "logs";

  @TempDir Path dir;

  @Test
  void keysThatWereDeletedAgainStayDeleted() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 1)) {
      QuarryClient client = cluster.client;
      String listener = cluster.file.listeners().getFirst().id();
      upgrade(cluster, "voter-1");
      awaitOfferOfTheListener(cluster);
      Path archive = dir.resolve("archive");
      cluster.spawn(
          "archiver", Build.NEW.command("archive", archive.toString(), "--seeds", cluster.seeds()));
      await().atMost(PATIENCE).until(() -> cluster.log("archiver").contains("Added a base"));
      client.createBucket(BUCKET);
      List<String> keys = List.of("before-export", "after-export", "lost");
      keys.forEach(key -> client.put(BUCKET, PutOp.of(key, 1, "e")));
      long index = client.index();
      keys.forEach(key -> client.delete(BUCKET, key));
      Instant until = logTime(client);
      await().atMost(PATIENCE).until(() -> logTime(client).isAfter(until));
      client.delete(BUCKET, "before-export");
      Path file = exportDeleted(archive, client, index, until);
      client.delete(BUCKET, "after-export");
      Object[] words = {"import", file, "--seeds", cluster.seeds(), "--state-dir", dir};

      assertThat(Cli.PLAIN.run(words).code()).isEqualTo(4);
      upgrade(cluster, listener);
      assertThat(Cli.PLAIN.run(words).err()).contains("deleted again at", "after the export");

      assertThat(keys).filteredOn(key -> client.stat(BUCKET, key).exists()).containsExactly("lost");
    }
  }

  @Test
  void anArchiveOfAnOldLeaderNeedsNoLogFromBeforeItsEnd() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0)) {
      QuarryClient client = cluster.client;
      Path archive = dir.resolve("archive");
      cluster.spawn(
          "archiver",
          Build.FOURTH.command("archive", archive.toString(), "--seeds", cluster.seeds()));
      await().atMost(PATIENCE).until(() -> cluster.log("archiver").contains("Added a base"));
      client.createBucket(BUCKET);
      long index = client.put(BUCKET, PutOp.of("lost", 1, "e")).index();
      client.delete(BUCKET, "lost");
      Instant until = logTime(client);
      await().atMost(PATIENCE).until(() -> logTime(client).isAfter(until));

      assertThat(exportDeleted(archive, client, index, until))
          .content()
          .contains("lost")
          .doesNotContain("deletesKnownThrough");
    }
  }

  private Path exportDeleted(Path archive, QuarryClient client, long index, Instant until) {
    await().atMost(PATIENCE).until(() -> Archive.open(archive).end().index() >= client.index());
    Path file = dir.resolve("deleted.jsonl");
    Cli.PLAIN.ok(
        "export",
        file,
        "--archive=" + archive,
        "--bucket=" + BUCKET,
        "--deleted",
        "--index=" + index,
        "--until=" + until);
    return file;
  }

  /** The listener calls itself ready throughout a quick restart of the voter. */
  private static void awaitOfferOfTheListener(MixedCluster cluster) {
    String voter = cluster.file.node("voter-1").address();
    await()
        .atMost(PATIENCE)
        .until(
            () -> cluster.client.admin().statusAsync(voter, true).join(),
            status -> status.getListenersCount() == 1 && status.getListeners(0).getReady());
  }

  private static Instant logTime(QuarryClient client) {
    return client.put(BUCKET, PutOp.of("clock", 1, "e")).modified();
  }

  private static void upgrade(MixedCluster cluster, String id) throws Exception {
    cluster.stop(id);
    cluster.start(id, Build.NEW);
    cluster.awaitReady(id);
  }
}
