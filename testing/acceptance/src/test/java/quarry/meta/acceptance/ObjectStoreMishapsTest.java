package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import example.store.AccessKeys;
import example.store.BlobFolder;
import example.store.ObjectStore;
import example.store.ObjectStore.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.CopyOp;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.gateway.DataLayer;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** The store of examples/object-store, when its volume is away or its collector comes between. */
@Tag("slow")
class ObjectStoreMishapsTest extends ExampleStoreFixture {
  private static final byte[] DATA = "data".getBytes(UTF_8);

  @Test
  void aNewStoreIsMadeOnlyOnTheVolumeThatItsCallerNames() throws IOException {
    Path mountPoint = Files.createDirectory(dir.resolve("mnt"));
    Path folder = mountPoint.resolve("blobs");

    assertThatIOException()
        .isThrownBy(() -> BlobFolder.open(folder, "cluster c", mountPoint, false))
        .withMessageContaining("no volume is mounted");
    assertThatIOException()
        .isThrownBy(() -> BlobFolder.open(folder, "cluster c", Path.of("/proc"), false))
        .withMessageContaining("is not on the volume");
    assertThatIOException()
        .isThrownBy(() -> BlobFolder.open(mountPoint, "cluster c", null, true))
        .withMessageContaining("Mount its volume");
    assertThat(mountPoint).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCollectorWithoutItsVolumeFreesTheBlobsLater(boolean wasRunning) throws Exception {
    put("k", "data");
    store.startCollector(HOUR);
    store.awaitCollector();
    if (!wasRunning) {
      store.stopCollector();
    }
    unmount();
    delete("k");
    if (!wasRunning) {
      store.startCollector(HOUR);
    }
    Thread.sleep(3000);
    assertThat(store.folder).isEmptyDirectory();
    mount();

    awaitOnlyLiveBlobs();
  }

  @Test
  void aWriterPutsNothingOnTheMountPoint() {
    unmount();

    assertRefused(500, () -> put("k", "data"));
    assertThat(store.folder).isEmptyDirectory();

    mount();
    put("k", "data");
    assertThat(get("k")).isEqualTo("data");
  }

  @Test
  void aPutWhoseVolumeGoesIsNotConfirmed() {
    store.onStep =
        step -> {
          if (step == Step.RECORDED) {
            unmount();
            assertThat(store.folder.resolve(bucket).toFile().mkdir()).isTrue();
          }
        };

    assertRefused(500, () -> put("k", "data"));
    assertRefused(404, () -> get("k"));
  }

  @ParameterizedTest
  @EnumSource(Step.class)
  void aSweepAtAnyStepOfAWriteKeepsItsBlob(Step at) {
    store.onStep =
        step -> {
          if (step == at) {
            store.startCollector(HOUR);
            store.awaitCollector();
          }
        };

    put("k", "data");

    assertThat(get("k")).isEqualTo("data");
  }

  @ParameterizedTest
  @EnumSource(names = "COMMITTED", mode = EnumSource.Mode.EXCLUDE)
  void aWriteThatIsAbandonedAtAnyStepLeavesNoBlob(Step at) {
    put("k", "old");
    store.onStep =
        step -> {
          if (step == at) {
            store.startCollector(Duration.ZERO);
            await()
                .atMost(MixedCluster.PATIENCE)
                .until(
                    () ->
                        client.uploads().list(bucket, "").iterator().next().getUploadsCount() == 0);
            awaitOnlyLiveBlobs();
          }
        };

    assertRefused(503, () -> put("k", "new"));

    awaitOnlyLiveBlobs();
    assertThat(get("k")).isEqualTo("old");
  }

  @Test
  void aWriterThatIsAliveKeepsItsUploadYoung() throws IOException {
    stopStore();
    AccessKeys keys = AccessKeys.of(ProxySite.ACCESS_KEY, ProxySite.SECRET);
    store = new ExampleStore(client, store.folder, keys, 0, Duration.ZERO);
    s3 = ExampleStore.s3(store.endpoint).build();
    store.startCollector(HOUR);
    List<ObjectRecord> open = new ArrayList<>();
    store.onStep =
        step -> {
          if (step == Step.RECORDED || step == Step.SYNCED) {
            client.uploads().list(bucket, "").forEach(page -> open.addAll(page.getUploadsList()));
            store.awaitCollector();
          }
        };

    put("k", "data");

    assertThat(open).map(ObjectRecord::getUploadId).hasSize(2).doesNotHaveDuplicates();
    awaitOnlyLiveBlobs();
    assertThat(get("k")).isEqualTo("data");
  }

  @Test
  void aPartThatIsAbandonedJustBeforeItsCommitIsNotRecorded() {
    String id = s3.createMultipartUpload(r -> r.bucket(bucket).key("k")).uploadId();
    store.onStep =
        step -> {
          if (step == Step.CHECKED) {
            store.startCollector(Duration.ZERO);
            await()
                .atMost(MixedCluster.PATIENCE)
                .until(() -> ExampleStore.blobs(store.folder, bucket).isEmpty());
          }
        };

    assertRefused(
        503,
        () ->
            s3.uploadPart(
                r -> r.bucket(bucket).key("k").uploadId(id).partNumber(1),
                RequestBody.fromBytes(DATA)));

    assertThat(s3.listParts(r -> r.bucket(bucket).key("k").uploadId(id)).parts()).isEmpty();
  }

  @Test
  void aCallersOwnUploadIsNeitherAbandonedNorSwept() {
    String id = s3.createMultipartUpload(r -> r.bucket(bucket).key("k")).uploadId();
    String etag =
        s3.uploadPart(
                r -> r.bucket(bucket).key("k").uploadId(id).partNumber(1),
                RequestBody.fromBytes(DATA))
            .eTag();
    store.startCollector(Duration.ZERO);
    for (int pass = 0; pass < 2; pass++) {
      delete("k");
      store.awaitCollector();
    }

    s3.completeMultipartUpload(
        r ->
            r.bucket(bucket)
                .key("k")
                .uploadId(id)
                .multipartUpload(u -> u.parts(p -> p.partNumber(1).eTag(etag))));

    assertThat(get("k")).isEqualTo("data");
  }

  @Test
  void aReadOutlastsItsObject() throws IOException {
    store.startCollector(HOUR);
    byte[] large = new byte[32 << 20];
    s3.putObject(r -> r.bucket(bucket).key("k"), RequestBody.fromBytes(large));

    try (InputStream read = s3.getObject(r -> r.bucket(bucket).key("k"))) {
      delete("k");
      awaitOnlyLiveBlobs();
      assertThat(read.readAllBytes()).isEqualTo(large);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlobThatWasMovedInIsServedUntilItsLastRecordGoes(boolean putsFirst) throws IOException {
    put("k", "old");
    String name = bucket + ".dat";
    Path file = Files.write(store.folder.resolve(bucket).resolve(name), DATA);
    store.startCollector(HOUR);
    store.awaitCollector();
    client
        .forImport()
        .put(bucket, PutOp.of("first", DATA.length, "e").location(name.getBytes(UTF_8)));
    List<Op> move =
        List.of(
            DeleteOp.of("first"), PutOp.of("k", DATA.length, "e").location(name.getBytes(UTF_8)));
    client.withObjectModel().batch(bucket, putsFirst ? move.reversed() : move);
    store.awaitCollector();
    assertThat(get("k")).isEqualTo("data");

    delete("k");

    awaitOnlyLiveBlobs();
    assertThat(file).doesNotExist();
  }

  @Test
  @ExpectedToFail(value = "journal/tenants-locations.md", withExceptions = AssertionError.class)
  void aRecordInAnotherBucketKeepsNoBlobFromBeingFreed() throws IOException {
    store.startCollector(HOUR);
    store.awaitCollector();
    put("k", "data");
    String other = bucket + "-next";
    s3.createBucket(r -> r.bucket(other));
    String location = ExampleStore.blobs(store.folder, bucket).getFirst();
    client.put(other, PutOp.of("named", DATA.length, "e").location(location.getBytes(UTF_8)));

    delete("k");
    store.awaitCollector();

    assertThat(ExampleStore.blobs(store.folder, bucket)).isEmpty();
  }

  @Test
  void anObjectIsReadWholeOrNotAtAll() throws IOException {
    client.put(bucket, PutOp.of("inline", DATA.length, "e").body(DATA));
    client.put(bucket, PutOp.of("no data", DATA.length, "e"));
    put("cut", "data");
    Files.writeString(
        store.folder.resolve(ExampleStore.blobs(store.folder, bucket).getFirst()), "da");

    assertThat(get("inline")).isEqualTo("data");
    assertRefused(403, () -> get("no data"));
    assertRefused(500, () -> get("cut"));
  }

  @Test
  void aBucketThatCannotCountBlobsTakesNone() {
    bucket += "-plain";
    client.createBucket(bucket);
    client.put(bucket, PutOp.of("first", 0, "e"));
    assertRefused(409, () -> put("k", "data"));

    delete("first");
    put("k", "data");

    assertThat(client.describeBucket(bucket).value().countsBlobs()).isTrue();
  }

  @Test
  void anotherClusterTakesTheFolderOnlyByAdoptingIt() throws Exception {
    put("kept", "data");
    put("dead", "data");
    delete("dead");
    Path export = dir.resolve("export.jsonl");
    Cli.PLAIN.ok("export", export, "--seeds", String.join(",", cluster.describe().addresses()));
    ClusterSpec spec = new ClusterSpec(dir.resolve("next")).voters(1).listeners(0);
    LocalCluster next = LocalCluster.start(spec.withoutLedgerview().small());
    AccessKeys keys = AccessKeys.of(ProxySite.ACCESS_KEY, ProxySite.SECRET);
    try (QuarryClient other = QuarryClient.builder(next.describe().addresses()).build()) {
      assertThatIOException()
          .isThrownBy(() -> new ExampleStore(other, store.folder, keys, 0))
          .withMessageContaining("--adopt");
      new Cli(dir.resolve("next")).ok("import", export, "--state-dir", dir, "--blobs-kept");
      assertThat(ExampleStore.blobs(store.folder, bucket)).hasSize(2);

      BlobFolder.open(store.folder, BlobFolder.ownerName(other), null, true);

      try (ExampleStore moved = new ExampleStore(other, store.folder, keys, 0);
          S3Client reader = ExampleStore.s3(moved.endpoint).build()) {
        moved.startCollector(HOUR);
        ExampleStore.awaitOnlyLiveBlobs(other, store.folder, bucket);
        assertThat(reader.getObjectAsBytes(r -> r.bucket(bucket).key("kept")).asByteArray())
            .isEqualTo(DATA);
      }
    } finally {
      next.discard();
    }
  }

  @Test
  void theFolderOfOneBucketFromAnEarlierReleaseIsRefusedUntilItIsMoved() throws IOException {
    Path old = Files.createDirectory(dir.resolve("old"));
    String name = "blob-%s-%1$s".formatted("0f8fad5b-d9cb-469f-a165-70867728950e");
    Files.writeString(old.resolve(".object-store"), "bucket " + bucket + " in cluster c\n");
    Files.write(old.resolve(name), DATA);
    client.forImport().put(bucket, PutOp.of("k", DATA.length, "e").location(name.getBytes(UTF_8)));
    assertThatIOException()
        .isThrownBy(() -> BlobFolder.open(old, "cluster c", ExampleStore.mountOf(old), true))
        .withMessageContaining("FOLDER/BUCKET");

    Files.move(old, store.folder.resolve(bucket));
    store.startCollector(HOUR);
    store.awaitCollector();

    assertThat(get("k")).isEqualTo("data");
  }

  @Test
  void aSweepDeletesOnlyWhatThisStoreNamed() throws IOException {
    put("k", "data");
    delete("k");
    List<String> others =
        List.of(bucket + "/blob-17", "%s/blob-%s-%2$s".formatted(bucket, UUID.randomUUID()));
    for (String name : others) {
      Files.write(store.folder.resolve(name), DATA);
    }

    store.startCollector(HOUR);
    store.awaitCollector();

    assertThat(ExampleStore.blobs(store.folder, bucket))
        .containsExactlyInAnyOrderElementsOf(others);
  }

  @ParameterizedTest
  @ValueSource(strings = {"an object", "an old version"})
  void aSweepKeepsWhatOnlyAnotherBucketHolds(String holder) throws IOException {
    put("k", "data");
    put("dead", "data");
    String trash = bucket + "-trash";
    s3.createBucket(r -> r.bucket(trash));
    s3.putBucketVersioning(r -> r.bucket(trash).versioningConfiguration(c -> c.status("Enabled")));
    client.withObjectModel().copy(trash, CopyOp.of("k", "k").from(bucket));
    String kept = client.stat(bucket, "k").object().orElseThrow().location().toStringUtf8();
    if (holder.equals("an old version")) {
      s3.deleteObject(r -> r.bucket(trash).key("k"));
    }
    delete("k");
    delete("dead");

    store.startCollector(HOUR);
    store.awaitCollector();

    assertThat(ExampleStore.blobs(store.folder, bucket)).containsExactly(kept);
  }

  @Test
  void aSweepSparesABlobWhoseOnlyHolderNoSnapshotShows() throws IOException {
    put("dead", "data");
    delete("dead");
    put("k", "data");
    put("dropped", "data");
    ByteString location = client.stat(bucket, "k").object().orElseThrow().location();
    client.migrations().begin(bucket);
    try {
      delete("k");
      delete("dropped");
      store.startCollector(HOUR);
      store.awaitCollector();
      assertThat(ExampleStore.blobs(store.folder, bucket))
          .hasSize(2)
          .contains(location.toStringUtf8());
      client.forImport().put(bucket, PutOp.of("row", DATA.length, "e").location(location));
    } finally {
      client.migrations().finish(bucket);
    }

    awaitOnlyLiveBlobs();
    assertThat(get("row")).isEqualTo("data");
  }

  @Test
  void aSweepWaitsWhileNoBucketCanTellItOfSuchAHolder() throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("own")).voters(1).listeners(0);
    LocalCluster own = LocalCluster.start(spec.withoutLedgerview().small());
    AccessKeys keys = AccessKeys.of(ProxySite.ACCESS_KEY, ProxySite.SECRET);
    try (QuarryClient other = QuarryClient.builder(own.describe().addresses()).build();
        ExampleStore its = new ExampleStore(other, dir.resolve("its-blobs"), keys, 0);
        S3Client caller = ExampleStore.s3(its.endpoint).build()) {
      caller.createBucket(r -> r.bucket(bucket));
      caller.putObject(r -> r.bucket(bucket).key("k"), RequestBody.fromBytes(DATA));
      other.migrations().begin(bucket);
      caller.deleteObject(r -> r.bucket(bucket).key("k"));
      other.updateBucket(bucket, BucketUpdate.of().countBlobs(false));

      its.startCollector(HOUR);
      await()
          .atMost(MixedCluster.PATIENCE)
          .during(Duration.ofSeconds(3))
          .failFast("it swept", () -> Files.exists(its.folder.resolve(".cursor")))
          .until(() -> ExampleStore.blobs(its.folder, bucket).size() == 1);
      other.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
      its.awaitCollector();
      assertThat(ExampleStore.blobs(its.folder, bucket)).hasSize(1);

      other.migrations().finish(bucket);
      ExampleStore.awaitOnlyLiveBlobs(other, its.folder, bucket);
    } finally {
      own.discard();
    }
  }

  /** Under 0.5.0 a plain bucket takes a freed location at once, as it now does after 15 minutes. */
  @Test
  void aPutThatStallsUntilTheLeaderHasForgottenItsFreedBlobIsNotSent() throws Exception {
    try (MixedCluster old = new MixedCluster(Files.createDirectory(dir.resolve("old")), 1, 0)) {
      old.client.createBucket(bucket);
      Path folder = dir.resolve("its-blobs");
      BlobFolder blobs = BlobFolder.open(folder, "cluster c", ExampleStore.mountOf(folder), false);
      Write.Builder put = Write.newBuilder().setBucket(bucket);
      put.getPutBuilder().getRecordBuilder().setKey(ByteString.copyFromUtf8("k")).setEtag("e");
      DataLayer.Commit afterAStall =
          () -> {
            Uploads uploads = old.client.uploads();
            ObjectRecord open = uploads.list(bucket, "").iterator().next().getUploads(0);
            uploads.abort(new Upload(bucket, open.getKey().toStringUtf8(), open.getUploadId()));
            old.client.deleteBucket(bucket);
            old.client.createBucket(bucket);
            return Request.newBuilder().setWrite(put);
          };

      Reply reply =
          new ObjectStore(old.client, blobs, Duration.ZERO, _ -> {})
              .write(put.build(), InputStream.nullInputStream(), afterAStall);

      assertThat(old.client.stat(bucket, "k").object()).isEmpty();
      assertThat(reply.getError()).as(reply.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void aCursorThatCannotBeSavedStopsNoDelete() throws IOException {
    put("k", "data");
    store.startCollector(HOUR);
    store.awaitCollector();
    store.stopCollector();
    Path next = store.folder.resolve(".cursor.next");
    Files.deleteIfExists(next);
    Files.createDirectory(next);
    writeManyPagesOfChanges();
    delete("k");

    store.startCollector(HOUR);

    awaitOnlyLiveBlobs();
    Files.delete(next);
    store.awaitCollector();
  }

  @Test
  void norDoesABlobThatCannotBeDeleted() throws IOException {
    put("stuck", "data");
    store.startCollector(HOUR);
    store.awaitCollector();
    String stuck = ExampleStore.blobs(store.folder, bucket).getFirst();
    Files.delete(store.folder.resolve(stuck));
    Path obstacle = Files.createDirectories(store.folder.resolve(stuck).resolve("obstacle"));
    put("k", "data");

    delete("stuck");
    delete("k");

    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> ExampleStore.blobs(store.folder, bucket).equals(List.of(stuck)));
    store.stopCollector();
    Files.delete(obstacle);
    store.startCollector(HOUR);
    awaitOnlyLiveBlobs();
  }

  private void writeManyPagesOfChanges() {
    String busy = bucket + "-busy";
    client.createBucket(busy);
    for (int batch = 0; batch < 100; batch++) {
      client.batch(
          busy,
          IntStream.range(0, 1000)
              .mapToObj(key -> PutOp.of("key " + key, 1, UUID.randomUUID().toString()))
              .toList());
    }
  }

  @Test
  void aCollectorWhoseCallsFailAtOncePausesBetweenThem() throws IOException {
    AccessKeys keys = AccessKeys.of(ProxySite.ACCESS_KEY, ProxySite.SECRET);
    QuarryClient closed = QuarryClient.builder(cluster.describe().addresses()).build();
    PrintStream original = System.err;
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    long start = System.nanoTime();
    try (ExampleStore cutOff = new ExampleStore(closed, store.folder, keys, 0)) {
      closed.close();
      System.setErr(new PrintStream(printed, true, UTF_8));
      cutOff.startCollector(HOUR);
      await().atMost(MixedCluster.PATIENCE).until(() -> retries(printed) >= 2);
    } finally {
      System.setErr(original);
    }

    assertThat(retries(printed))
        .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - start).toSeconds() + 2);
  }

  private static long retries(ByteArrayOutputStream printed) {
    return printed.toString(UTF_8).lines().filter(line -> line.contains("Trying again")).count();
  }

  private void unmount() {
    try {
      Files.move(store.folder, dir.resolve("volume"));
      Files.createDirectory(store.folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void mount() {
    try {
      Files.move(dir.resolve("volume"), store.folder, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
