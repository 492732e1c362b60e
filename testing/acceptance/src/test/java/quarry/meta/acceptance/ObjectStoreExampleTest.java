package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import example.store.Collector;
import example.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.Cursor;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Part;

/** The store in examples/object-store, with racing writers and a collector in its own process. */
@Tag("slow")
class ObjectStoreExampleTest {
  private static final String BUCKET = "photos";
  private static final int WRITERS = 8;
  private static final int KEYS = 16;
  private static final int STEPS_BETWEEN_FAULTS = 300;

  /** So short that the leader's death can make a live writer's upload look abandoned. */
  private static final String UPLOAD_SECONDS = "1";

  @TempDir Path dir;
  private final AtomicInteger steps = new AtomicInteger();
  private volatile boolean writing = true;
  private List<CompletableFuture<Void>> writers = List.of();
  private LocalCluster cluster;
  private QuarryClient client;
  private Path blobs;
  private ObjectStore store;
  private Process collector;

  @BeforeEach
  void start() throws IOException, InterruptedException {
    ClusterSpec spec = new ClusterSpec(dir.resolve("cluster")).voters(3).listeners(1);
    cluster = LocalCluster.start(spec.withoutLedgerview().small());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    client.createBucket(BUCKET);
    blobs = Files.createDirectory(dir.resolve("blobs"));
    store = new ObjectStore(client, BUCKET, blobs);
    store.init();
    collector = startCollector();
  }

  @AfterEach
  void stop() throws IOException {
    writing = false;
    collector.destroyForcibly().onExit().join();
    client.close();
    cluster.discard();
  }

  @Test
  void noLiveBlobIsLostAndNoDeadOneRemains() throws IOException, InterruptedException {
    store.put("first name", "kept".getBytes(UTF_8));
    moveInOneObject();
    writers =
        IntStream.range(0, WRITERS)
            .mapToObj(
                seed -> CompletableFuture.runAsync(() -> write(seed), Thread::startVirtualThread))
            .toList();

    // The sweep comes first, so that it cannot hide what the stream misses.
    killCollector();
    Files.delete(dir.resolve("cursor"));
    collector = startCollector();
    for (int round = 0; round < 2; round++) {
      killCollector();
      ChildProcess leader = cluster.awaitLeader();
      collector = startCollector();
      awaitCollector();
      leader.kill();
      awaitSteps();
      leader.restart();
      cluster.awaitReady();
    }
    assertThat(store.rename("first name", "second name")).isTrue();
    ObjectInfo kept = client.stat(BUCKET, "second name").object().orElseThrow();
    client.put(
        BUCKET,
        PutOp.of(kept.record().toBuilder().setKey(ByteString.copyFromUtf8("second name")).build())
            .storageClass("GLACIER"));
    assertThat(store.copy("moved in", "copied")).isTrue();
    assertThat(store.get("moved in").orElseThrow()).asString(UTF_8).isEqualTo("old");
    store.delete("moved in");
    writing = false;
    writers.forEach(CompletableFuture::join);

    awaitCollector();
    await().atMost(MixedCluster.PATIENCE).untilAsserted(this::assertBlobsAreExactlyTheLiveOnes);
    assertThat(store.get("second name").orElseThrow()).asString(UTF_8).isEqualTo("kept");
    assertThat(store.get("copied").orElseThrow()).asString(UTF_8).isEqualTo("old");
  }

  private void moveInOneObject() throws IOException {
    Instant begun = client.migrations().begin(BUCKET);
    Files.writeString(blobs.resolve("7.dat"), "old");
    Path rows =
        Files.writeString(dir.resolve("old.csv"), "key,size,location\nmoved in,3,Ny5kYXQ=\n");
    new Cli(dir.resolve("cluster"))
        .ok("import", rows, "--bucket", BUCKET, "--as-of", begun, "--blobs-kept");
    client.migrations().finish(BUCKET);
  }

  private void assertBlobsAreExactlyTheLiveOnes() {
    assertThat(client.uploads().list(BUCKET, "")).allMatch(page -> page.getUploadsCount() == 0);
    Set<String> live = new HashSet<>();
    for (ObjectInfo object :
        client.listAll(ListQuery.of(BUCKET).fullRecords()).objects().toList()) {
      List<Part> parts = client.uploads().parts(BUCKET, object.key()).getPartsList();
      if (parts.isEmpty()) {
        live.add(object.location().toStringUtf8());
      }
      parts.forEach(part -> live.add(part.getLocation().toStringUtf8()));
    }
    assertThat(blobs.toFile().list((_, name) -> !name.equals(".object-store")))
        .containsExactlyInAnyOrderElementsOf(live);
  }

  private void write(int seed) {
    Random random = new Random(seed);
    while (writing) {
      try {
        step(random);
        steps.incrementAndGet();
      } catch (QuarryException e) {
        // The last is an upload that was taken for abandoned.
        assertThat(e.code())
            .isIn(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.NO_SUCH_UPLOAD);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void step(Random random) throws IOException {
    int number = random.nextInt(KEYS);
    String key = "k" + number;
    String other = "k" + (number + random.nextInt(1, KEYS)) % KEYS;
    byte[] data = "data".getBytes(UTF_8);
    switch (random.nextInt(12)) {
      case 0 -> store.delete(key);
      case 1 -> store.begin(key).append(data); // And dies before it commits.
      case 2 -> store.begin(key).append("da".getBytes(UTF_8)).append("ta".getBytes(UTF_8)).commit();
      case 7, 8 -> store.copy(key, other);
      case 3, 4 -> store.rename(key, other);
      case 5, 6 -> store.get(key).ifPresent(found -> assertThat(found).isEqualTo(data));
      default -> store.put(key, data);
    }
  }

  /** Kills it at work, and lets dead blobs pile up. */
  private void killCollector() {
    awaitSteps();
    awaitCollector();
    collector.destroyForcibly().onExit().join();
    awaitSteps();
  }

  private void awaitSteps() {
    int target = steps.get() + STEPS_BETWEEN_FAULTS;
    await()
        .atMost(MixedCluster.PATIENCE)
        .failFast(() -> writers.forEach(writer -> writer.getNow(null)))
        .until(() -> steps.get() >= target);
  }

  /** Waits until the collector has passed every change so far. */
  private void awaitCollector() {
    long index = client.readIndex();
    Path cursor = dir.resolve("cursor");
    await()
        .atMost(MixedCluster.PATIENCE)
        .failFast("the collector ended", () -> !collector.isAlive())
        .until(
            () -> Files.exists(cursor) && Cursor.parse(Files.readString(cursor)).index() >= index);
  }

  private Process startCollector() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-cp",
            System.getProperty("java.class.path"),
            Collector.class.getName(),
            String.join(",", cluster.describe().addresses()),
            BUCKET,
            blobs.toString(),
            dir.resolve("cursor").toString(),
            UPLOAD_SECONDS)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(Path.of("target/collector.log").toFile()))
        .start();
  }
}
