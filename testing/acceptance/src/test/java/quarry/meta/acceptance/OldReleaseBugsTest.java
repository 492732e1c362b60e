package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;

/** What an earlier release left in a cluster, and an upgrade cannot mend. */
@Tag("slow")
class OldReleaseBugsTest {
  private static final String BUCKET = "logs";
  private static final String VOTER = "voter-1";

  @TempDir Path dir;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/former-folders-pass-a-roll-call.md",
      withExceptions = AssertionError.class)
  void aVoterThatWentBackToTheSecondReleaseCanBeUpgradedAcrossAReboot() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.SECOND, 1, 0)) {
      cluster.stop(VOTER);
      OldDisksTest.copy(live(), image());
      cluster.start(VOTER, Build.NEW);
      cluster.client.createBucket("given-up");
      Path mark = markOf(cluster);
      String watermark = cluster.status(VOTER).getClusterId() + "." + VOTER + ".watermark";
      await().atMost(MixedCluster.PATIENCE).until(() -> Files.exists(live().resolve(watermark)));
      cluster.stop(VOTER);
      Files.copy(live().resolve(watermark), image().resolve(watermark));
      rebootOnImage(mark);
      cluster.start(VOTER, Build.SECOND);
      cluster.ok(Build.SECOND, "mb later");
      cluster.stop(VOTER);
      Files.deleteIfExists(mark);
      cluster.start(VOTER, Build.NEW);

      NodeStatus status = awaitReadyOr(cluster, "lost data");
      assertThat(status.getReady()).as(status.getProblem()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/removed-bucket-loses-its-mark.md",
      withExceptions = AssertionError.class)
  void aBucketThatAnOldLeaderRemovedKeepsItsMarkWhenItIsMadeAgain() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0)) {
      cluster.ok(Build.FOURTH, "mb logs");
      cluster.ok(Build.FOURTH, "mb copies");
      cluster.ok(Build.FOURTH, "put logs/a --size 1 --etag e --location blob");
      cluster.ok(Build.FOURTH, "cp logs/a copies/b");
      cluster.ok(Build.FOURTH, "rm logs/a --object-model");
      cluster.ok(Build.FOURTH, "rb logs");
      cluster.restart(VOTER, Build.NEW);

      cluster.client.createBucket(BUCKET);

      assertThat(cluster.client.describeBucket(BUCKET).value().usesObjectModel()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-knows-buckets-by-name.md",
      withExceptions = AssertionError.class)
  void anEmptyBucketThatAnOldLeaderRemovedIsNotImportedAgain() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0)) {
      cluster.ok(Build.FOURTH, "mb logs --owner acme");
      cluster.ok(Build.FOURTH, "rb logs");
      cluster.restart(VOTER, Build.NEW);
      Path file =
          Files.writeString(
              dir.resolve("all.jsonl"),
              "{\"bucket\":\"logs\",\"createdMs\":1000,\"owner\":\"acme\"}\n");

      Cli.Run run =
          Cli.PLAIN.run(
              "import", file, "--seeds", cluster.seeds(), "--state-dir", dir, "--timeout=120");

      assertThat(cluster.client.listBuckets("")).as("%s", run).isEmpty();
    }
  }

  private Path live() {
    return dir.resolve("c").resolve(VOTER);
  }

  private Path image() {
    return dir.resolve("image");
  }

  /** Returns the voter's start mark, which a reboot deletes. */
  private static Path markOf(MixedCluster cluster) {
    cluster.awaitReady(VOTER);
    String name = StorageOptions.markName(cluster.status(VOTER).getClusterId(), VOTER);
    return StorageOptions.defaultMarkFolder().resolve(name);
  }

  private void rebootOnImage(Path mark) throws IOException {
    Files.deleteIfExists(mark);
    Disk.deleteTree(live());
    Files.move(image(), live());
  }

  private static NodeStatus awaitReadyOr(MixedCluster cluster, String problem) {
    return await()
        .atMost(MixedCluster.PATIENCE)
        .ignoreExceptionsInstanceOf(QuarryException.class)
        .until(
            () -> cluster.status(VOTER),
            status -> status.getReady() || status.getProblem().contains(problem));
  }
}
