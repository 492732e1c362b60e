package quarry.meta.acceptance;

import static org.apache.hadoop.util.functional.RemoteIterators.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.util.functional.ConsumerRaisingIOE;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.client.UnavailableException;

/** Each of the connector's listings is of one moment, while keys move and nodes die. */
@Tag("slow")
class ConnectorFaultTest {
  private static final String BUCKET = "lake";
  private static final Path TABLE = new Path("/t");

  /** Far more than a listing reads ahead. */
  private static final List<String> KEYS =
      IntStream.range(0, 60_000).mapToObj(i -> "t/d=%d/%05d".formatted(i / 20_000, i)).toList();

  private SecureCluster cluster;
  private QuarryClient writer;
  private Configuration settings;
  private S3AFileSystem files;

  @BeforeEach
  void start(@TempDir java.nio.file.Path dir) throws IOException {
    cluster = new SecureCluster(dir);
    cluster.credentials("add", "jobs", "--role=read", "--bucket=" + BUCKET);
    writer = cluster.client("admin");
    writer.createBucket(BUCKET);
    HadoopFiles.fill(writer, BUCKET, KEYS);
    cluster.awaitReady("listener");
    String endpoint = "https://127.0.0.1:" + (cluster.listenerPort() + 2);
    settings = HadoopFiles.withConnector(HadoopFiles.s3a(endpoint, "no", "key"), cluster.seeds());
    settings.set("fs.s3a.quarry.endpoint", "${fs.s3a.endpoint}");
    settings.set("fs.s3a.quarry.credentials", cluster.folder("jobs").toString());
    files = HadoopFiles.open(BUCKET, settings);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
    writer.close();
    files.close();
  }

  @Test
  void aFileThatKeepsMovingIsSeenExactlyOnce() throws IOException {
    List<String> places = List.of(KEYS.getFirst(), "t/d=2/last", "t/d=0/last");
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger moves = new AtomicInteger();
    var mover =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; !done.get(); i = moves.incrementAndGet()) {
                writer.rename(BUCKET, places.get(i % 3), places.get((i + 1) % 3));
                List<String> ends = List.of("t/d=1/20000", "t/d=1/last");
                writer.rename(BUCKET, ends.get(i % 2), ends.get((i + 1) % 2));
              }
            });
    try {
      for (int i = 0; i < 15; i++) {
        assertThat(toList(files.listFiles(TABLE, true)).size()).isEqualTo(KEYS.size());
        assertThat(files.globStatus(new Path("/t/*/*")).length).isEqualTo(KEYS.size());
        assertThat(files.getContentSummary(TABLE).getFileCount()).isEqualTo(KEYS.size());
        assertThat(files.listStatus(new Path("/t/d=1")).length).isEqualTo(20_000);
      }
    } finally {
      done.set(true);
      mover.join();
    }
    assertThat(moves).hasValueGreaterThan(15);
  }

  @Test
  void aFileThatTurnsIntoADirectoryCanAlwaysBeListed() {
    renameAtEachStep("", "/part-0", path -> assertThat(files.listStatus(path)).hasSize(1));
  }

  @Test
  void aDirectoryThatTurnsIntoAFileCanAlwaysBeListed() {
    renameAtEachStep("/part-0", "", path -> assertThat(files.listStatus(path)).hasSize(1));
  }

  /** With many siblings that sort before its directory, no one page shows both forms of a path. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aPathThatKeepsChangingItsKindIsNeverMissing(int siblings) throws IOException {
    for (int i = 0; i < siblings; i++) {
      writer.put(BUCKET, PutOp.of("kind-" + i, 1, "etag"));
      writer.put(BUCKET, PutOp.of("absent-" + i, 1, "etag"));
    }
    writer.put(BUCKET, PutOp.of("kind", 1, "etag"));
    var mover =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 500; i++) {
                writer.rename(BUCKET, "kind", "kind/part-0");
                writer.rename(BUCKET, "kind/part-0", "kind");
              }
            });
    try {
      Path path = new Path("/kind");
      do {
        assertThat(files.exists(path)).isTrue();
        assertThat(files.globStatus(path)).hasSize(1);
        assertThat(files.listStatus(path)).hasSize(1);
        assertThat(files.getContentSummary(path).getFileCount()).isOne();
        assertThat(files.exists(new Path("/absent"))).isFalse();
      } while (!mover.isDone());
    } finally {
      mover.join();
    }
  }

  @Test
  void aDirectoryThatTurnsIntoAFileAlwaysHasASummary() {
    renameAtEachStep(
        "/part-0", "", path -> assertThat(files.getContentSummary(path).getFileCount()).isOne());
  }

  /** The connector looks at its path before each read, which lets a rename fall between any two. */
  private void renameAtEachStep(String fromSuffix, String toSuffix, ConsumerRaisingIOE<Path> call) {
    AtomicInteger stepsLeft = new AtomicInteger();
    for (int step = 1; stepsLeft.get() <= 0; step++) {
      String key = "changing/" + step;
      writer.put(BUCKET, PutOp.of(key + fromSuffix, 1, "etag"));
      stepsLeft.set(step);
      Path path =
          new Path(files.getUri() + "/" + key) {
            private static final long serialVersionUID = 1;

            @Override
            public URI toUri() {
              if (stepsLeft.decrementAndGet() == 0) {
                writer.rename(BUCKET, key + fromSuffix, key + toSuffix);
              }
              return super.toUri();
            }
          };
      assertThatCode(() -> call.accept(path)).doesNotThrowAnyException();
    }
  }

  @Test
  void aListingWhoseNodeDiesGoesOnOnlyIfWhatItGaveIsUnchanged() throws IOException {
    // By the end of this listing the client has found the listener.
    assertThat(take(files.listFiles(TABLE, true), KEYS.size())).isEqualTo(KEYS);
    var early = files.listFiles(TABLE, true);
    var late = files.listFiles(TABLE, true);
    List<String> listed = take(early, 10);
    take(late, 20_500);
    var overwritten = files.listFiles(TABLE, true);
    take(overwritten, 10_500);

    cluster.kill("listener");
    writer.rename(BUCKET, KEYS.get(20_000), "t/moved");
    writer.put(BUCKET, PutOp.of(KEYS.get(10_000), 1, "new"));

    List<String> expected = new ArrayList<>(KEYS);
    expected.remove(20_000);
    expected.add("t/moved");
    listed.addAll(take(early, Integer.MAX_VALUE));
    assertThat(listed).isEqualTo(expected);
    // A listing that has failed must not seem to have ended when it is asked again.
    for (var changed : List.of(overwritten, late, late)) {
      assertThatThrownBy(() -> take(changed, Integer.MAX_VALUE))
          .isInstanceOf(PathIOException.class)
          .hasMessageContaining("list it again");
    }
  }

  @Test
  void withNoMajorityACallWaitsOrFailsButNeverSaysThatAFileIsMissing() throws Exception {
    settings.set("fs.s3a.quarry.retry.time", "0s");
    cluster.kill("voter-1");
    cluster.kill("voter-2");
    var patient = new FutureTask<>(() -> take(files.listFiles(TABLE, true), Integer.MAX_VALUE));
    Thread.startVirtualThread(patient);

    try (S3AFileSystem impatient = HadoopFiles.open(BUCKET, settings)) {
      assertThatThrownBy(() -> impatient.exists(TABLE))
          .isInstanceOf(PathIOException.class)
          .hasMessageContaining("UNAVAILABLE");
    }
    assertThatThrownBy(() -> patient.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    cluster.start("voter-1", Build.NEW);
    cluster.start("voter-2", Build.NEW);
    assertThat(patient.get()).isEqualTo(KEYS);
  }

  @Test
  void idleListingsMakeRoomForNewOnesAndCanStillGoOn() throws IOException {
    cluster.kill("listener");
    Path folder = new Path("/t/d=0");
    // Holding them keeps the garbage collector from ending their snapshots.
    List<RemoteIterator<LocatedFileStatus>> idle = new ArrayList<>();
    try (QuarryClient otherJob = cluster.client("jobs")) {
      for (int i = 0; i < 8; i++) {
        idle.add(files.listFiles(folder, false));
      }
      for (String voter : List.of("voter-1", "voter-2", "voter-3")) {
        takeEverySnapshot(otherJob.at(cluster.address(voter)).withoutRetries());
      }

      assertThat(files.listStatusIterator(folder).hasNext()).isTrue();
      assertThat(take(idle.getFirst(), Integer.MAX_VALUE)).isEqualTo(KEYS.subList(0, 20_000));
    }
  }

  @Test
  void s3aAnswersWhenEveryNodeHasAnotherAuthoritysCertificate(@TempDir java.nio.file.Path dir)
      throws IOException {
    Cli.PLAIN.ok("init", dir.resolve("old"), "--voters", cluster.seeds(), "--host", "127.0.0.1");
    HttpServer store =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Length", "7");
          exchange.getResponseHeaders().add("Last-Modified", "Fri, 08 Jan 2027 20:03:16 GMT");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    store.start();
    settings.set("fs.s3a.endpoint", "http://127.0.0.1:" + store.getAddress().getPort());
    settings.set("fs.s3a.quarry.credentials", dir.resolve("old/admin").toString());

    try (S3AFileSystem job = HadoopFiles.open(BUCKET, settings)) {
      assertThat(job.getFileStatus(new Path("/only-in-the-store")).getLen()).isEqualTo(7);
    } finally {
      store.stop(0);
    }
  }

  private static void takeEverySnapshot(Session node) {
    await()
        .atMost(MixedCluster.PATIENCE)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              try {
                node.snapshot(1, Duration.ofMinutes(10));
                return false;
              } catch (UnavailableException e) {
                return e.isOutOfSnapshots();
              }
            });
  }

  private static List<String> take(RemoteIterator<LocatedFileStatus> listing, int most)
      throws IOException {
    List<String> keys = new ArrayList<>();
    while (keys.size() < most && listing.hasNext()) {
      keys.add(HadoopFiles.keyOf(listing.next()));
    }
    return keys;
  }
}
