package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CopyOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.NodeStatus;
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
      Path mark = markOf(cluster);
      cluster.stop(VOTER);
      OldDisksTest.copy(live(), image());
      long lost = startAndPut(cluster, Build.OLD, "lost");

      cluster.stop(VOTER);
      rebootOnImage(mark);

      assertThat(startAndPut(cluster, Build.OLD, "later")).isNotEqualTo(lost);
      abort("A retry may have opened a second session, which takes a version");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-programs-drop-what-they-cannot-see.md",
      withExceptions = AssertionError.class)
  void anOldImportOfARowWithNoTimeRevivesNoKey() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0);
        QuarryClient client = connect(cluster)) {
      cluster.build(Build.OLD);
      upgrade(cluster, VOTER);
      client.createBucket(BUCKET);
      client.put(BUCKET, PutOp.of("a", 1, "e"));
      client.delete(BUCKET, "a");
      Path file = Files.writeString(dir.resolve("a.csv"), "bucket,key,size,etag\nlogs,a,1,e\n");

      List<String> command =
          Build.OLD.command(
              "import",
              file.toString(),
              "--seeds",
              cluster.seeds(),
              "--state-dir=" + dir,
              "--timeout=120");
      cluster.spawn("import", command).waitFor();

      assertThat(client.stat(BUCKET, "a").exists()).as(cluster.log("import")).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/voters-ignore-evidence-of-later-writes.md",
      withExceptions = AssertionError.class)
  void anOldVoterOnAnImageDoesNotServeBesideAListenerWithLaterWrites() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 1)) {
      ClusterFile.Node listener = cluster.file.listeners().getFirst();
      upgrade(cluster, listener.id());
      Path mark = markOf(cluster);
      cluster.stop(VOTER);
      OldDisksTest.copy(live(), image());
      startAndPut(cluster, Build.FOURTH, "lost");
      try (QuarryClient client = connect(cluster)) {
        await()
            .atMost(MixedCluster.PATIENCE)
            .ignoreExceptionsInstanceOf(QuarryException.class)
            .until(() -> client.at(listener.address()).stat(BUCKET, "a").exists());
      }

      cluster.stop(VOTER);
      rebootOnImage(mark);
      cluster.start(VOTER, Build.FOURTH);

      assertThat(awaitReadyOr(cluster, "--discard-writes").getReady()).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/former-folders-pass-a-roll-call.md",
      withExceptions = AssertionError.class)
  void aVoterThatWentBackToTheSecondReleaseCanBeUpgradedAcrossAReboot() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.SECOND, 1, 0)) {
      cluster.stop(VOTER);
      OldDisksTest.copy(live(), image());
      startAndPut(cluster, Build.NEW, "given-up");
      Path mark = markOf(cluster);
      String watermark = cluster.status(VOTER).getClusterId() + "." + VOTER + ".watermark";
      await().atMost(MixedCluster.PATIENCE).until(() -> Files.exists(live().resolve(watermark)));
      cluster.stop(VOTER);
      Files.copy(live().resolve(watermark), image().resolve(watermark));
      rebootOnImage(mark);
      cluster.start(VOTER, Build.SECOND);
      if (cluster.old("mb", "mb", "later", "--seeds", cluster.seeds(), "--timeout=120").waitFor()
          != 0) {
        throw new IOException(cluster.log("mb"));
      }

      cluster.stop(VOTER);
      Files.deleteIfExists(mark);
      cluster.start(VOTER, Build.NEW);

      NodeStatus status = awaitReadyOr(cluster, "lost data");
      assertThat(status.getReady()).as(status.getProblem()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-frees-a-renamed-objects-blob.md",
      withExceptions = AssertionError.class)
  void anOldLeaderFreesNoBlobDuringAMigration() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0);
        QuarryClient client = connect(cluster)) {
      client.createBucket(BUCKET);
      client.updateBucket(BUCKET, BucketUpdate.of().countBlobs(true));
      client.put(BUCKET, PutOp.of("a", 1, "e").location(ByteString.copyFromUtf8("blob")));
      client.migrations().begin(BUCKET);
      ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());

      client.forImport().delete(BUCKET, "a");

      for (long end = client.readIndex(); stream.cursor().index() < end; ) {
        assertThat(stream.next(Duration.ZERO))
            .flatMap(ChangeEntry::getChangesList)
            .flatMap(Change::getFreesList)
            .isEmpty();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/removed-bucket-loses-its-mark.md",
      withExceptions = AssertionError.class)
  void aBucketThatAnOldLeaderRemovedKeepsItsMarkWhenItIsMadeAgain() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0);
        QuarryClient client = connect(cluster)) {
      client.createBucket(BUCKET);
      client.createBucket("copies");
      client.put(BUCKET, PutOp.of("a", 1, "e").location(ByteString.copyFromUtf8("blob")));
      client.copy("copies", CopyOp.of("a", "b").from(BUCKET));
      client.delete(BUCKET, "a");
      client.deleteBucket(BUCKET);
      upgrade(cluster, VOTER);

      client.createBucket(BUCKET);

      assertThat(client.describeBucket(BUCKET).value().usesObjectModel()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-knows-buckets-by-name.md",
      withExceptions = AssertionError.class)
  void anEmptyBucketThatAnOldLeaderRemovedIsNotImportedAgain() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.FOURTH, 1, 0);
        QuarryClient client = connect(cluster)) {
      client.createBucket(BUCKET, BucketUpdate.of().owner("acme"));
      client.deleteBucket(BUCKET);
      upgrade(cluster, VOTER);
      Path file =
          Files.writeString(
              dir.resolve("all.jsonl"),
              "{\"bucket\":\"logs\",\"createdMs\":1000,\"owner\":\"acme\"}\n");

      Cli.Run run =
          Cli.PLAIN.run(
              "import", file, "--seeds", cluster.seeds(), "--state-dir", dir, "--timeout=120");

      assertThat(client.listBuckets("")).as("%s", run).isEmpty();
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

  private static void upgrade(MixedCluster cluster, String id) throws IOException {
    cluster.stop(id);
    cluster.start(id, Build.NEW);
    cluster.awaitReady(id);
  }

  private static NodeStatus awaitReadyOr(MixedCluster cluster, String problem) {
    return await()
        .atMost(MixedCluster.PATIENCE)
        .ignoreExceptionsInstanceOf(QuarryException.class)
        .until(
            () -> cluster.status(VOTER),
            status -> status.getReady() || status.getProblem().contains(problem));
  }

  /** Returns the version of the put. */
  private static long startAndPut(MixedCluster cluster, Build build, String etag)
      throws IOException {
    cluster.start(VOTER, build);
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
