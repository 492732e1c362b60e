package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PatchOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.RenameOp;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.ErrorCode;

/** A file from elsewhere brings back no deleted key, and a migration lets the others in. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class MigrationTest {
  private static final Instant JANUARY = Instant.parse("2020-01-01T10:00:30Z");

  private String bucket;
  private QuarryClient client;
  private Cli cli;
  @TempDir private Path dir;

  MigrationTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void aBucketWithDeletesTakesOnlyAnInventoryFromWithinAMigration() throws IOException {
    Instant early = Instant.now().minusSeconds(5);
    client.delete(bucket, "unrelated");
    Path file = listing("deleted", "kept", "moved");
    assertRefused(load(file), "migration begin " + bucket, "the first of 3 such rows");

    cli.ok("migration", "begin", bucket);
    Instant begun = Instant.now();
    client.delete(bucket, "deleted");
    client.put(bucket, PutOp.of("moved", 5, "e"));
    client.rename(bucket, "moved", "target");
    assertRefused(load(file), "--as-of");
    assertRefused(load(file, "--as-of", early), "import a later inventory");
    assertRefused(load(file, "--as-of", begun.plusSeconds(9999)), "in the future");
    assertThat(keys()).containsExactly("target");

    Cli.Run run = load(file, "--as-of", begun);
    assertThat(run.code()).isZero();
    assertThat(run.out()).contains("Imported 1 objects", "2 superseded");
    assertThat(cli.ok("migration", "status", bucket).out()).contains("migrating since");

    cli.ok("migration", "finish", bucket);
    assertRefused(load(file, "--as-of", begun), "migration begin");
    assertThat(keys()).containsExactly("kept", "target");
    assertRefused(load(file, "--revive", "--as-of", begun), "migration begin");
    Instant again = client.migrations().begin(bucket);
    assertRefused(load(file, "--revive", "--as-of", begun), "begun earlier");
    assertThat(load(file, "--revive", "--as-of", again).code()).isZero();
    assertThat(keys()).hasSize(4);
  }

  @Test
  void aRowDoesNotReplaceWhatARenameHasSinceBroughtWithAnOlderTime() throws IOException {
    client.put(bucket, PutOp.of("old", 7, "moved").modified(JANUARY.minusSeconds(3600)));
    Instant since = client.migrations().begin(bucket);
    client.rename(bucket, RenameOp.of("old", "a").keepModified());

    Cli.Run run = load(csv("a,5,e," + JANUARY + ",,"), "--as-of", since);

    assertThat(run.out()).contains("1 superseded");
    assertThat(client.stat(bucket, "a").object().orElseThrow().etag()).isEqualTo("moved");
  }

  @Test
  void norDoesItOutsideAMigration() throws IOException {
    client.put(bucket, PutOp.of("old", 7, "moved").modified(JANUARY.minusSeconds(3600)));
    client.rename(bucket, RenameOp.of("old", "a").keepModified());

    load(csv("a,5,e," + JANUARY + ",,"));

    assertThat(client.stat(bucket, "a").object().orElseThrow().etag()).isEqualTo("moved");
  }

  @Test
  void norDoesAMarkerOrARowOfALookAlikeChangeItThoughALaterRowDoes() throws IOException {
    Instant kept = JANUARY.minusSeconds(3600);
    for (String key : List.of("a", "b", "c")) {
      client.put(bucket, PutOp.of("old", 5, "e").modified(kept));
      client.rename(bucket, RenameOp.of("old", key).keepModified());
    }
    Instant later = Instant.now().plusSeconds(30);

    Cli.Run run =
        load(
            csv(
                "a,5,e," + JANUARY + ",GLACIER,",
                "b,,," + JANUARY + ",,true",
                "c,6,f," + later + ",,"));

    assertThat(run.out()).contains("2 superseded, 1 unsettled");
    assertThat(
            load(csv("c,6,f," + later + ",,"), "--as-of", client.migrations().begin(bucket)).out())
        .contains("Imported 1 objects");
    assertThat(client.stat(bucket, "a").object().orElseThrow().modified()).isEqualTo(kept);
    assertThat(keys()).containsExactly("a", "b", "c");
  }

  @Test
  void aRowDoesNotGiveBackAttributesThatAPatchHasRemoved() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "e").modified(JANUARY.minusSeconds(3600)));
    client.patch(bucket, PatchOp.of("a", ByteString.EMPTY));
    String rows = "key,size,etag,modified,attributesBase64\na,5,e," + JANUARY + ",YWNs\n";

    Cli.Run run = load(Files.writeString(dir.resolve("acl.csv"), rows));

    assertThat(run.err()).contains("other attributes");
    assertThat(client.stat(bucket, "a").object().orElseThrow().attributes()).isEmpty();
  }

  @Test
  void noRowUndoesWhatAClientHasWrittenSinceTheMigrationBegan() throws IOException {
    Instant since = client.migrations().begin(bucket);
    for (String key : List.of("backdated", "marked", "no-etag", "tiered")) {
      client.put(bucket, PutOp.of(key, 5, "e").modified(JANUARY).storageClass("GLACIER"));
    }
    Instant later = JANUARY.plusSeconds(3600);
    Path file =
        csv(
            "backdated,6,f," + later + ",,",
            "marked,,," + later + ",,true",
            "no-etag,5,," + later + ",,",
            "tiered,5,e," + later + ",STANDARD,",
            "unrecorded,5,e," + later + ",,");

    assertThat(load(file, "--as-of", since, "--without-etags").out())
        .contains("Imported 1 objects;", "4 unsettled");

    Path other = csv("tiered,6,f," + later + ",,");
    assertThat(load(file, listing("z"), "--as-of", since, "--reclassify", "--without-etags").out())
        .contains("Imported 1 objects;", "4 unsettled");
    assertRefused(load(other, "--as-of", since), "a client has written the key");
  }

  @Test
  void noRowTakesACountedBlobFromItsRecordUnlessTheUserVouches() throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(0);
    try (LocalCluster cluster = LocalCluster.start(spec.small().withoutLedgerview());
        QuarryClient own = QuarryClient.builder(cluster.describe().addresses()).build()) {
      cli = new Cli(dir.resolve("c"));
      own.createBucket(bucket, BucketUpdate.of().countBlobs(true));
      own.put(
          bucket,
          PutOp.of("a", 5, "e")
              .modified(JANUARY)
              .newLocation(ByteString.copyFromUtf8("1"), own.birthToken()));
      Instant later = JANUARY.plusSeconds(1);
      assertRefused(load(csv("a,,," + later + ",,true"), "--blobs-kept"), "migration begin");
      String asOf = "--as-of=" + own.migrations().begin(bucket);

      assertRefused(
          load(csv("a,5,," + later + ",,"), "--blobs-kept", "--without-etags", asOf), "no etag");
      assertRefused(load(csv("a,6,f," + later + ",,"), asOf), "--blobs-kept");
      assertRefused(load(csv("a,6,f," + later + ",,"), "--overwrite", asOf), "--blobs-kept");
      Path renamed = csv("a,,," + later + ",,true", "b,5,e," + JANUARY + ",,");
      assertRefused(load(renamed, asOf), "--blobs-kept");

      assertThat(own.stat(bucket, "a").object().orElseThrow().location()).isNotEmpty();
    }
  }

  @Test
  void theTombstonesOfAnEarlierMigrationKeepNothingOut() throws IOException {
    client.migrations().begin(bucket);
    client.delete(bucket, "a");
    client.delete(bucket, "b");
    client.deleteBucket(bucket);
    client.createBucket(bucket);
    Instant since = client.migrations().begin(bucket);
    load(csv("b,,," + since.plusSeconds(2) + ",,true"), "--as-of", since);

    Cli.Run run = load(listing("a", "b"), "--as-of", since);

    assertThat(run.out()).contains("Imported 1 objects", "1 superseded, 0 unsettled");
    assertThat(keys()).containsExactly("a");
  }

  @Test
  void aSecondFileAddsHeadersButChangesNone() throws IOException {
    Instant since = client.migrations().begin(bucket);
    load(listing("a"), "--as-of", since);
    String rows = "key,size,etag,modified,contentType\na,5,e," + JANUARY + ",";
    Path file = dir.resolve("headers.csv");

    assertThat(load(Files.writeString(file, rows + "text/csv"), "--as-of", since).code()).isZero();
    assertRefused(load(Files.writeString(file, rows + "text/html"), "--as-of", since), "type");
    assertThat(client.stat(bucket, "a").object().orElseThrow().contentType()).isEqualTo("text/csv");
  }

  @Test
  void noCommandTakesTheImportedPartOfAFolderForTheWhole() throws IOException {
    Instant since = client.migrations().begin(bucket);
    client.put(bucket, PutOp.of("tmp/a", 0, "e"));
    String folder = bucket + "/tmp/";

    assertThat(
            List.of(
                cli.run("rm", "-r", folder),
                cli.run("mv", "-r", folder, bucket + "/moved/"),
                cli.run("cp", "-r", folder, bucket + "/copied/")))
        .allMatch(run -> run.code() == 2 && run.err().contains("migration finish"));
    assertThat(keys()).containsExactly("tmp/a");

    assertThat(cli.ok("rm", "-r", bucket).err()).contains("Finished the migration");
    assertRefused(load(listing("tmp/b"), "--as-of", since), "migration begin");
    assertThat(keys()).isEmpty();
  }

  @Test
  void aRefusedRemovalLeavesTheMigrationAndItsBlobs() {
    client.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
    client.migrations().begin(bucket);
    for (String key : List.of("dropped", "kept")) {
      ByteString blob = ByteString.copyFromUtf8(bucket + key);
      client.put(bucket, PutOp.of(key, 1, "e").newLocation(blob, client.birthToken()));
    }
    client.withObjectModel().delete(bucket, "dropped");

    Cli.Run refused = cli.run("rm", "-r", bucket);

    assertThat(cli.ok("migration", "status", bucket).out()).contains("migrating", "blobs wait");
    assertThat(refused.code()).isEqualTo(2);
    assertThat(refused.err()).contains("--object-model");
    assertThat(cli.ok("rm", "-r", bucket, "--object-model").out()).contains("Removed 1 object");
    assertThat(cli.ok("migration", "status", bucket).out()).doesNotContain("migrating", "wait");
  }

  @Test
  void aRemovalAlsoTakesWhatWasStoredBehindItBeforeTheMigrationEnded() {
    client.migrations().begin(bucket);
    client.put(bucket, PutOp.of("z", 0, "e"));
    StringWriter storesAnEarlierKey =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            if (text.startsWith("Finished the migration")) {
              client.put(bucket, PutOp.of("a", 0, "e"));
            }
          }
        };

    assertThat(cli.runWithErr(storesAnEarlierKey, "rm", "-r", bucket).out())
        .contains("Removed 2 objects");
    assertThat(keys()).isEmpty();
  }

  @Test
  void aManifestGivesItsOwnTime() throws IOException {
    Instant since = client.migrations().begin(bucket);

    assertRefused(load(manifest(since.minusMillis(1)), "--as-of", since), "later inventory");
    assertThat(load(manifest(since)).code()).isZero();
    assertThat(keys()).containsExactly("a");
  }

  @Test
  void deletesThatRaceTheImportAllStand() throws IOException {
    List<String> live = new ArrayList<>(IntStream.range(0, 5000).mapToObj(i -> "k" + i).toList());
    Collections.shuffle(live, new Random(1));
    Instant since = client.migrations().begin(bucket);
    Path file = listing(live.toArray(String[]::new));

    var run =
        CompletableFuture.supplyAsync(
            () -> load(file, "--as-of", since), Thread::startVirtualThread);
    while (!run.isDone() && !live.isEmpty()) {
      client.delete(bucket, live.removeLast());
    }

    assertThat(run.join().code()).as(run.join().err()).isZero();
    assertThat(keys()).isEqualTo(live.stream().sorted().toList());
    for (int from = 0; from < live.size(); from += 1000) {
      client.batch(bucket, live.stream().skip(from).limit(1000).map(DeleteOp::of).toList());
    }
    cli.ok("migration", "finish", bucket);
    List<String> some = IntStream.range(0, 1000).mapToObj(i -> "k" + i).toList();
    assertThat(client.migrations().tombstones(bucket, some).join().getTombstonesList())
        .hasSize(1000)
        .allMatch(tombstone -> tombstone.getVersion() == 0);
  }

  @Test
  void aRowThatSeemsNewerThanAClientsDeleteIsReported() throws IOException {
    Instant since = client.migrations().begin(bucket);
    client.delete(bucket, "a");

    assertRefused(load(csv("a,5,e," + since.plusSeconds(50) + ",,"), "--as-of", since), "newer");
    assertThat(keys()).isEmpty();
  }

  @Test
  void anImportedDeleteMarkerKeepsOutOlderRowsOfLaterImports() throws IOException {
    Path january = listing("a", "b", "c");
    load(listing("a"));
    load(csv("a,,,2020-03-01T10:00:30Z,,true", "b,,,2020-03-01T10:00:30Z,,true"));

    assertThat(load(january).out()).contains("Imported 1 objects", "2 superseded, 0 unsettled");
    assertThat(load(january, csv("b,5,e,2020-06-01T10:00:30Z,,")).code()).isZero();
    assertThat(keys()).containsExactly("b", "c");
  }

  @Test
  void aClassChangesOnlyIfTheFileIsKnownToBeNewerThanTheRecord() throws IOException {
    PutOp tiered = PutOp.of("a", 5, "e").modified(JANUARY).storageClass("GLACIER");
    Path file = csv("a,5,e," + JANUARY + ",STANDARD,");
    client.put(bucket, tiered);
    assertRefused(load(file), "--reclassify");

    Instant since = client.migrations().begin(bucket);
    assertThat(load(file, "--as-of", since).out()).contains("Imported 1 objects");
    client.put(bucket, tiered);
    assertRefused(load(file, "--as-of", since), "--reclassify");
    assertThat(client.stat(bucket, "a").object().orElseThrow().storageClass()).isEqualTo("GLACIER");
  }

  @Test
  void aRestoredClusterRevivesNeitherAKeyNorABucket() throws Exception {
    String removed = bucket + "-removed";
    Path file = listing("a");
    Path other =
        Files.writeString(dir.resolve("b.csv"), "bucket,key,size,etag\n" + removed + ",a,1,e");
    assertThat(load(file, other).code()).isZero();
    Instant since = client.migrations().begin(bucket);
    client.delete(bucket, "a");
    client.delete(removed, "a");
    client.deleteBucket(removed);
    assertRefused(load(other), "may have been removed");

    Path backup = dir.resolve("backup");
    Path home = dir.resolve("restored");
    cli.ok("backup", backup);
    int port = LoopbackPorts.findFree(18);
    Cli.PLAIN.ok("restore", backup, "--dir", home, "--voters", 1, "--base-port", port);
    ClusterSpec spec = new ClusterSpec(home).listeners(1).small().withoutLedgerview();
    try (LocalCluster cluster = LocalCluster.start(spec);
        QuarryClient restored = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client = restored;
      cli = new Cli(home);
      assertRefused(load(file, other, "--as-of", since), "been deleted", "been removed");
      assertThat(keys()).isEmpty();
      assertThat(client.statBucket(removed)).isEmpty();

      Cursor start = new Cursor(client.clusterId(), client.historyId(), 0, 0);
      assertThatThrownBy(() -> client.changesAfter(start).next(Duration.ZERO))
          .isInstanceOfSatisfying(
              QuarryException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.CURSOR_COMPACTED));
    }
  }

  @Test
  void aRestoredClusterShowsThatBlobsWaitForAFinish() throws Exception {
    ByteString blob = ByteString.copyFromUtf8(bucket);
    Path backup = dir.resolve("backup");
    ClusterSpec first = new ClusterSpec(dir.resolve("first")).voters(1).listeners(0);
    try (LocalCluster cluster = LocalCluster.start(first.small().withoutLedgerview());
        QuarryClient source = connectPatiently(cluster)) {
      source.createBucket(bucket, BucketUpdate.of().countBlobs(true));
      source.migrations().begin(bucket);
      source.put(bucket, PutOp.of("a", 1, "e").newLocation(blob, source.birthToken()));
      source.withObjectModel().delete(bucket, "a");
      new Cli(dir.resolve("first")).ok("backup", backup);
    }
    Path home = dir.resolve("restored");
    int port = LoopbackPorts.findFree(18);
    Cli.PLAIN.ok("restore", backup, "--dir", home, "--voters", 1, "--base-port", port);
    ClusterSpec spec = new ClusterSpec(home).listeners(0).small().withoutLedgerview();
    try (LocalCluster cluster = LocalCluster.start(spec);
        QuarryClient restored = connectPatiently(cluster)) {
      String status = new Cli(home).ok("migration", "status", bucket).out();

      restored.readIndex();
      ChangeStream stream = restored.withObjectModel().changesAfter(restored.cursor());
      restored.migrations().finish(bucket);
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(
              () ->
                  stream.next(Duration.ZERO).stream()
                      .flatMap(entry -> entry.getChangesList().stream())
                      .anyMatch(change -> change.getFreesList().contains(blob)));

      assertThat(status).containsAnyOf("migrating", "migration finish");
    }
  }

  private static QuarryClient connectPatiently(LocalCluster cluster) {
    return QuarryClient.builder(cluster.describe().addresses())
        .timeout(MixedCluster.PATIENCE)
        .build();
  }

  @Test
  void aBucketThatWasMadeAfterTheBackupIsNotNewToTheRestoredCluster() throws Exception {
    Path backup = dir.resolve("backup");
    Path home = dir.resolve("restored");
    cli.ok("backup", backup);
    bucket += "-later";
    Path file = listing("a");
    assertThat(load(file, "--as-of", JANUARY.plusSeconds(300)).code()).isZero();
    client.delete(bucket, "a");
    int port = LoopbackPorts.findFree(18);
    Cli.PLAIN.ok("restore", backup, "--dir", home, "--voters", 1, "--base-port", port);
    ClusterSpec spec = new ClusterSpec(home).listeners(1).small().withoutLedgerview();
    try (LocalCluster cluster = LocalCluster.start(spec);
        QuarryClient restored = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client = restored;
      cli = new Cli(home);
      client.createBucket("first-write");

      assertRefused(load(file, "--as-of", JANUARY.plusSeconds(300)), "restore", "later inventory");
      assertThat(client.statBucket(bucket)).isEmpty();

      assertThat(load(listing("b"), "--as-of", Instant.now().plusSeconds(1)).code()).isZero();
      assertThat(keys()).containsExactly("b");
    }
  }

  private static void assertRefused(Cli.Run run, String... reasons) {
    assertThat(run.err()).contains(reasons);
    assertThat(run.code()).isEqualTo(4);
  }

  private Path manifest(Instant begun) throws IOException {
    Files.writeString(dir.resolve("data.csv"), bucket + ",a,5,STANDARD\n");
    return Files.writeString(
        dir.resolve("manifest.json"),
        """
        {"creationTimestamp":"%d","fileFormat":"CSV","fileSchema":"Bucket, Key, Size, StorageClass",
         "files":[{"key":"data.csv"}]}
        """
            .formatted(begun.toEpochMilli()));
  }

  private Path listing(String... keys) throws IOException {
    String rest = ",5,e," + JANUARY + ",,\n";
    return csv(String.join(rest, keys) + rest);
  }

  private Path csv(String... rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(dir, "keys", ".csv"),
        "key,size,etag,modified,storageClass,isDeleteMarker\n" + String.join("\n", rows));
  }

  private Cli.Run load(Object... arguments) {
    List<Object> words = new ArrayList<>(List.of("import", "--bucket", bucket, "--state-dir", dir));
    words.addAll(List.of(arguments));
    return cli.run(words.toArray());
  }

  private List<String> keys() {
    return client.listAll(ListQuery.of(bucket)).objects().map(ObjectInfo::key).toList();
  }
}
