package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import example.store.Collector;
import example.store.ObjectStore;
import example.store.PendingObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.Cursor;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.namespace.codec.RowKind;

/** The store in examples/object-store, when its volume is away or its collector is stopped. */
@Tag("slow")
class ObjectStoreMishapsTest {
  private static final byte[] DATA = "data".getBytes(UTF_8);
  private static LocalCluster cluster;
  private static int buckets;

  @TempDir Path dir;
  private final String bucket = "photos-" + buckets++;
  private QuarryClient client;
  private Path blobs;
  private ObjectStore store;
  private Thread collector = new Thread(() -> {});

  @BeforeAll
  static void startCluster(@TempDir Path home) throws IOException, InterruptedException {
    ClusterSpec spec = new ClusterSpec(home.resolve("cluster")).voters(1).listeners(0);
    cluster = LocalCluster.start(spec.withoutLedgerview().small());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.discard();
  }

  @BeforeEach
  void start() throws IOException {
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    client.createBucket(bucket);
    blobs = Files.createDirectory(dir.resolve("blobs"));
    store = new ObjectStore(client, bucket, blobs);
    store.init();
  }

  @AfterEach
  void stop() throws InterruptedException {
    stopCollector();
    client.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCollectorThatStartsBeforeItsVolumeFreesTheBlobsLater(boolean ofOldRelease)
      throws Exception {
    store.put("k", DATA);
    Files.writeString(dir.resolve("cursor"), client.cursor().token());
    store.delete("k");
    if (ofOldRelease) {
      leaveOnlyBlobs();
    }
    unmount();

    startCollector();
    Thread.sleep(3000);
    mount();
    if (ofOldRelease) {
      store.init(); // No object is left by which to recognize the folder.
    }

    awaitCollector();
    assertThat(files()).noneMatch(name -> name.startsWith("blob-"));
  }

  @Test
  void aCollectorThatLosesItsVolumeKeepsItsCursor() throws Exception {
    store.put("k", DATA);
    startCollector();
    awaitCollector();
    unmount();
    store.delete("k");
    Thread.sleep(3000);
    stopCollector();
    mount();

    startCollector();
    awaitCollector();
    assertThat(files()).noneMatch(name -> name.startsWith("blob-"));
  }

  @Test
  void aWriterPutsNothingOnTheMountPoint() throws IOException {
    store.put("old", DATA);
    unmount();

    assertThatIOException().isThrownBy(() -> store.put("k", DATA));
    assertThatIOException().isThrownBy(() -> new ObjectStore(client, bucket, blobs).put("k", DATA));
    assertThat(files()).isEmpty();

    mount();
    store.put("k", DATA);
    assertThat(store.get("k")).hasValue(DATA);
  }

  @Test
  void anotherWritersUnfinishedBlobDoesNotProveTheMountPoint() throws IOException {
    store.put("old", DATA);
    unmount();
    Files.write(blobs.resolve("blob-unfinished"), DATA);

    assertThatIOException().isThrownBy(() -> store.put("k", DATA));
  }

  /** The folder is swapped as its blob is written, which a fast disk may finish too soon. */
  @Test
  void aPutWhoseBlobTheVolumeHidesIsNotConfirmed() throws Exception {
    store.put("old", DATA);
    Path volume = Files.createDirectory(dir.resolve("volume"));
    Files.createFile(volume.resolve(".object-store"));
    Path link = Files.createSymbolicLink(dir.resolve("link"), blobs);
    Path next = Files.createSymbolicLink(dir.resolve("next"), volume);
    int size = 32 << 20;
    ObjectStore linked = new ObjectStore(client, bucket, link);
    FutureTask<Boolean> put =
        new FutureTask<>(
            () -> {
              try {
                linked.put("k", new byte[size]);
                return true;
              } catch (IOException refused) {
                return false;
              }
            });
    Thread.ofPlatform().start(put);
    while (files().size() < 3 && !put.isDone()) {
      Thread.onSpinWait();
    }
    Files.move(next, link, ATOMIC_MOVE);
    long written = 0;
    for (String name : files()) {
      written += Files.size(blobs.resolve(name));
    }
    boolean isConfirmed = put.get();

    assumeTrue(written < size, "the blob was written before the swap");
    assertThat(isConfirmed).isFalse();
  }

  @Test
  void keysWithoutBlobsDoNotMakeTheBucketPassForEmpty() throws IOException {
    store.put("old", DATA);
    client.batch(
        bucket, IntStream.range(0, 1000).mapToObj(i -> PutOp.of("a" + i + "/", 0, "e")).toList());
    unmount();

    assertThatIOException().isThrownBy(() -> store.put("k", DATA));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCollectorWaitsForAFolderThatIsAbsent(boolean isBucketEmpty) throws Exception {
    store.put("k", DATA);
    if (isBucketEmpty) {
      store.delete("k");
    }
    unmount();
    Files.delete(blobs);

    startCollector();
    Thread.sleep(3000);
    mount();

    awaitCollector();
  }

  @Test
  void notEvenWhileTheBucketIsEmpty() throws IOException {
    store.put("old", DATA);
    store.delete("old");
    unmount();

    assertThatIOException().isThrownBy(() -> new ObjectStore(client, bucket, blobs).put("k", DATA));
  }

  @Test
  void norBeforeTheFirstWrite() throws IOException {
    unmount();

    assertThatIOException().isThrownBy(() -> store.put("k", DATA)).withMessageContaining("Mount");
    assertThat(files()).isEmpty();
  }

  @Test
  void anotherBucketsFolderIsNeitherWrittenNorSwept() throws IOException {
    store.put("k", DATA);
    String other = bucket + "-other";
    client.createBucket(other);
    ObjectStore mistaken = new ObjectStore(client, other, blobs);

    assertThatIOException().isThrownBy(mistaken::init).withMessageContaining(bucket + " in");
    assertThatIOException().isThrownBy(() -> mistaken.put("k", DATA));
    assertThatIOException()
        .isThrownBy(new Collector(client, other, blobs, dir.resolve("c"), Duration.ZERO)::run);
    assertThat(store.get("k")).hasValue(DATA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatMovesALocationToAnotherKeyKeepsItsBlob(boolean putsFirst) throws IOException {
    store.put("k", "old".getBytes(UTF_8));
    String etag = client.stat(bucket, "k").object().orElseThrow().etag();
    startCollector();
    awaitCollector();
    String location = bucket + ".dat";
    Files.write(blobs.resolve(location), DATA);
    client.put(bucket, PutOp.of("first", DATA.length, "new").location(location.getBytes(UTF_8)));
    List<Op> commit =
        List.of(
            DeleteOp.of("first"),
            PutOp.of("k", DATA.length, "new").location(location.getBytes(UTF_8)).ifMatch(etag));
    client.batch(bucket, putsFirst ? commit.reversed() : commit);

    awaitCollector();
    assertThat(files()).containsExactlyInAnyOrder(".object-store", location);
    assertThat(store.get("k")).hasValue(DATA);
  }

  @Test
  void aPendingObjectCanBeNeitherListedNorDeletedNorSwept() throws IOException {
    PendingObject pending = store.begin("k").append(DATA);

    assertThat(client.list(ListQuery.of(bucket)).objects()).isEmpty();
    store.delete("k");
    startCollector();
    awaitCollector();
    pending.commit();

    assertThat(store.get("k")).hasValue(DATA);
  }

  @Test
  void aMarkThatNamesNoBucketStillHolds() throws IOException {
    Files.writeString(blobs.resolve(".object-store"), "");

    store.put("k", DATA);

    assertThat(store.get("k")).hasValue(DATA);
  }

  @Test
  void aFolderOfTheOldReleaseTakesWrites() throws IOException {
    store.put("old", DATA);
    leaveOnlyBlobs();

    new ObjectStore(client, bucket, blobs).put("k", DATA);

    assertThat(store.get("old")).hasValue(DATA);
    assertThat(store.get("k")).hasValue(DATA);
  }

  @Test
  void aFolderThatWasMovedInIsCollectedWithNoWriter() throws IOException {
    Files.write(blobs.resolve("7.dat"), DATA);
    client.put(bucket, PutOp.of("k", DATA.length, "e").location("7.dat".getBytes(UTF_8)));
    startCollector();
    awaitCollector();

    store.delete("k");

    awaitCollector();
    assertThat(files()).doesNotContain("7.dat");
  }

  @Test
  void aSweepDeletesOnlyWhatThisStoreNamed() throws Exception {
    store.put("k", DATA);
    store.delete("k");
    List<String> others = List.of("blob-17", "blob-" + UUID.randomUUID());
    for (String name : others) {
      Files.write(blobs.resolve(name), DATA);
    }

    startCollector();
    awaitCollector();

    assertThat(files())
        .filteredOn(name -> name.startsWith("blob-"))
        .containsExactlyInAnyOrderElementsOf(others);
  }

  @Test
  void aSweepTakesTheBlobsOfAnEarlierClusterOnceInitHasAdoptedThem() throws Exception {
    store.put("kept", DATA);
    store.put("dead", DATA);
    store.delete("dead");
    Path export = dir.resolve("export.jsonl");
    Cli.PLAIN.ok("export", export, "--seeds", String.join(",", cluster.describe().addresses()));
    ClusterSpec spec = new ClusterSpec(dir.resolve("next")).voters(1).listeners(0);
    LocalCluster next = LocalCluster.start(spec.withoutLedgerview().small());
    try {
      new Cli(dir.resolve("next")).ok("import", export, "--state-dir", dir, "--blobs-kept");
      client.close();
      client = QuarryClient.builder(next.describe().addresses()).build();
      leaveOnlyBlobs();
      startCollector();
      awaitCollector();
      stopCollector();
      assertThat(files()).filteredOn(name -> name.startsWith("blob-")).hasSize(2);

      store = new ObjectStore(client, bucket, blobs);
      store.init();
      Files.delete(dir.resolve("cursor"));
      startCollector();
      awaitCollector();

      assertThat(files()).filteredOn(name -> name.startsWith("blob-")).hasSize(1);
      assertThat(store.get("kept")).hasValue(DATA);
    } finally {
      next.discard();
    }
  }

  @Test
  void initRefusesTheMountPointOfABucketWithObjects() throws IOException {
    store.put("old", DATA);
    unmount();

    assertThatIOException().isThrownBy(store::init).withMessageContaining("mount its volume");
    assertThat(files()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/example-store-uses-its-mount-point.md",
      withExceptions = AssertionError.class)
  void anEmptyBucketsMountPointIsNotWrittenEvenAfterInit() throws IOException {
    unmount();

    assertThatIOException()
        .isThrownBy(
            () -> {
              store.init();
              store.put("k", DATA);
            });
  }

  @Test
  void aBlobThatAnOldReleaseWroteOnTheMountPointDoesNotProveIt() throws IOException {
    store.put("old", DATA);
    unmount();
    Files.write(blobs.resolve("blob-astray"), DATA);
    client.put(
        bucket, PutOp.of("astray", DATA.length, "e").location("blob-astray".getBytes(UTF_8)));

    assertThatIOException().isThrownBy(() -> store.put("k", DATA));
  }

  @Test
  void aMarkThatNamesNoBucketLetsNoOtherBucketSweepTheFolder() throws IOException {
    String other = bucket + "-other";
    client.createBucket(other);
    Files.writeString(blobs.resolve(".object-store"), "");
    ObjectStore owner = new ObjectStore(client, other, blobs);
    owner.put("k", DATA);

    startCollector();
    awaitCollector();

    assertThat(owner.get("k")).hasValue(DATA);
  }

  @Test
  void anObjectIsReadWholeOrNotAtAll() throws IOException {
    client.put(bucket, PutOp.of("inline", DATA.length, "e").body(DATA));
    client.put(bucket, PutOp.of("no data", DATA.length, "e"));

    assertThat(store.get("inline")).hasValue(DATA);
    assertThatIOException().isThrownBy(() -> store.get("no data"));
  }

  @Test
  void aCollectorMayStartBeforeTheFirstWriteAndEndsWhenInterrupted() throws Exception {
    startCollector();
    store.put("k", DATA);
    awaitCollector();

    stopCollector();

    assertThat(collector.isAlive()).isFalse();
  }

  @Test
  void aCollectorWhoseCallsFailAtOncePausesBetweenThem() throws Exception {
    store.put("k", DATA);
    client.close();
    PrintStream original = System.err;
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    long start = System.nanoTime();
    System.setErr(new PrintStream(printed, true, UTF_8));
    try {
      startCollector();
      await().atMost(MixedCluster.PATIENCE).until(() -> retries(printed) >= 2);
      stopCollector();
    } finally {
      System.setErr(original);
    }

    assertThat(retries(printed))
        .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - start).toSeconds() + 2);
  }

  private static long retries(ByteArrayOutputStream printed) {
    return printed.toString(UTF_8).lines().filter(line -> line.startsWith("Trying again")).count();
  }

  /** As release 0.2.0 left a folder. */
  private void leaveOnlyBlobs() throws IOException {
    for (String name : files()) {
      if (!name.startsWith("blob-")) {
        Files.delete(blobs.resolve(name));
      }
    }
  }

  private void unmount() throws IOException {
    Files.move(blobs, dir.resolve("volume"));
    Files.createDirectory(blobs);
  }

  private void mount() throws IOException {
    Files.move(dir.resolve("volume"), blobs, ATOMIC_MOVE);
  }

  private List<String> files() throws IOException {
    try (Stream<Path> files = Files.list(blobs)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  private void startCollector() {
    Collector work =
        new Collector(client, bucket, blobs, dir.resolve("cursor"), Duration.ofHours(1));
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              work.run();
              return true;
            });
    collector = Thread.ofPlatform().daemon().start(task);
  }

  private void stopCollector() throws InterruptedException {
    collector.interrupt();
    collector.join(MixedCluster.PATIENCE.toMillis());
  }

  /** Waits until the collector has passed every change so far. */
  private void awaitCollector() {
    awaitRemovalOfParts();
    long index = client.readIndex();
    Path cursor = dir.resolve("cursor");
    await()
        .atMost(MixedCluster.PATIENCE)
        .failFast("the collector ended", () -> !collector.isAlive())
        .until(
            () -> Files.exists(cursor) && Cursor.parse(Files.readString(cursor)).index() >= index);
  }

  /** The leader frees a deleted object's parts in entries of its own. */
  private void awaitRemovalOfParts() {
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(
            () -> {
              try (Snapshot snapshot = client.snapshot()) {
                return StreamSupport.stream(snapshot.scanOtherRows().spliterator(), false)
                    .flatMap(page -> page.getOtherRowsList().stream())
                    .noneMatch(
                        row -> RowKind.of(row.getKey().toByteArray()) == RowKind.PART_REMOVAL);
              }
            });
  }
}
