package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;

/** Bugs that remain for as long as a leader or a tool of an earlier release runs. */
@Tag("slow")
class OldReleaseBugsTest {
  private static final String BUCKET = "logs";
  private static final String VOTER = "voter-1";

  @TempDir Path dir;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/s3-port-differs-from-its-manual.md",
      withExceptions = InvalidObjectStateException.class)
  void anEmptyObjectWithALocationIsCopiedUnderAnOldLeader() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 1);
        QuarryClient client = connect(cluster);
        S3Client s3 = S3Clients.toFirstListener(cluster.file).build()) {
      String listener = cluster.file.listeners().getFirst().id();
      cluster.stop(listener);
      cluster.start(listener, Build.NEW);
      cluster.awaitReady(listener);
      client.createBucket(BUCKET);
      client.put(BUCKET, PutOp.of("a", 0, "e").location(ByteString.copyFromUtf8("blob")));

      s3.copyObject(
          copy ->
              copy.sourceBucket(BUCKET)
                  .sourceKey("a")
                  .destinationBucket(BUCKET)
                  .destinationKey("b"));

      assertThat(client.stat(BUCKET, "b").exists()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-programs-drop-what-they-cannot-see.md",
      withExceptions = AssertionError.class)
  void anOldImportKeepsTheAttributesInALaterReleasesExportOrFails() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0);
        MixedCluster target =
            new MixedCluster(Files.createDirectory(dir.resolve("target")), Build.FOURTH, 1, 0);
        QuarryClient client = connect(cluster);
        QuarryClient reader = connect(target)) {
      target.build(Build.OLD);
      target.stop(VOTER);
      target.start(VOTER, Build.NEW);
      target.awaitReady(VOTER);
      ByteString attributes = ByteString.copyFromUtf8("acl=private");
      client.createBucket(BUCKET);
      client.put(BUCKET, PutOp.of("a", 1, "e").attributes(attributes));
      String file = dir.resolve("all.jsonl").toString();
      if (cluster
              .old("export", "export", file, "--seeds", cluster.seeds(), "--timeout=120")
              .waitFor()
          != 0) {
        throw new IOException(cluster.log("export"));
      }

      List<String> command =
          Build.OLD.command(
              "import", file, "--seeds", target.seeds(), "--state-dir=" + dir, "--timeout=120");
      if (target.spawn("import", command).waitFor() == 0) {
        assertThat(reader.stat(BUCKET, "a").object().orElseThrow().attributes())
            .isEqualTo(attributes);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/versions-repeat-after-old-disks.md",
      withExceptions = AssertionError.class)
  void anOldLeaderOnAnOldDiskRepeatsNoVersion() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.OLD, 1, 0)) {
      cluster.awaitReady(VOTER);
      String mark = StorageOptions.markName(cluster.status(VOTER).getClusterId(), VOTER);
      Path live = dir.resolve("c").resolve(VOTER);
      Path image = dir.resolve("image");
      cluster.stop(VOTER);
      OldDisksTest.copy(live, image);
      long lost = startAndPut(cluster, "lost");

      cluster.stop(VOTER);
      Files.deleteIfExists(StorageOptions.defaultMarkFolder().resolve(mark));
      Disk.deleteTree(live);
      Files.move(image, live);

      assertThat(startAndPut(cluster, "later")).isNotEqualTo(lost);
    }
  }

  /** Returns the version of the put. */
  private static long startAndPut(MixedCluster cluster, String etag) throws IOException {
    cluster.start(VOTER, Build.OLD);
    cluster.awaitReady(VOTER);
    try (QuarryClient client = connect(cluster)) {
      client.createBucket(BUCKET);
      return client.put(BUCKET, PutOp.of("a", 1, etag)).version();
    }
  }

  private static QuarryClient connect(MixedCluster cluster) {
    return QuarryClient.builder(cluster.file.addresses()).timeout(MixedCluster.PATIENCE).build();
  }
}
