package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.RenameOp;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.storage.Disk;

/**
 * The connector's listings while nodes are killed, paused and emptied. A writer renames two files
 * that lie pages apart in one batch, so a listing of two moments shows different numbers in them.
 */
@Tag("slow")
class ConnectorHistoryTest {
  private static final String BUCKET = "history";
  private static final int FILES = 48_000;
  private static final int FAULTS = 16;
  private static final List<String> MOVING = List.of("t/f40000-", "t/f47900-");
  private static final List<String> FIXED =
      IntStream.range(0, FILES).mapToObj("t/f%05d"::formatted).toList();

  private final Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
  private volatile long acknowledged;
  private volatile boolean stopped;

  @Test
  void everyListingIsOfOneRecentMoment(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path dir) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir).voters(3).listeners(2).small().withoutLedgerview();
    try (LocalCluster cluster = LocalCluster.start(spec);
        QuarryClient client =
            QuarryClient.builder(cluster.describe().addresses())
                .timeout(Duration.ofMinutes(2))
                .build()) {
      client.createBucket(BUCKET);
      MOVING.forEach(name -> client.put(BUCKET, PutOp.of(name + 0, 1, "e")));
      HadoopFiles.fill(client, BUCKET, FIXED);
      String seeds = String.join(",", cluster.describe().addresses());
      var settings = HadoopFiles.withConnector(HadoopFiles.s3a(cluster.describe()), seeds);
      try (S3AFileSystem files = HadoopFiles.open(BUCKET, settings);
          ExecutorService threads = Executors.newCachedThreadPool()) {
        Path top = new Path("/t");
        List<Future<?>> clients =
            List.of(
                threads.submit(() -> write(client)),
                threads.submit(() -> read("files", () -> slowly(files.listFiles(top, true)))),
                threads.submit(() -> read("children", () -> slowly(files.listStatusIterator(top)))),
                threads.submit(() -> read("glob", () -> glob(files))));
        try {
          inflictFaults(cluster, dir);
        } finally {
          stopped = true;
        }
        for (Future<?> each : clients) {
          each.get();
        }
        System.out.println(acknowledged + " batches, " + outcomes);
        assertThat(outcomes).containsKeys("files", "children", "glob");
        assertThat(HadoopFiles.s3Reads(files)).isZero();
      }
    }
  }

  private static void inflictFaults(LocalCluster cluster, java.nio.file.Path dir) throws Exception {
    Random random = new Random(1);
    for (int fault = 0; fault < FAULTS; fault++) {
      ChildProcess node =
          fault % 3 == 2
              ? cluster.awaitLeader()
              : cluster.process("listener-" + random.nextInt(1, 3));
      Thread.sleep(random.nextInt(1500));
      if (fault % 4 == 0) {
        node.pause();
        Thread.sleep(3000);
        node.resume();
      } else {
        node.kill();
        if (fault % 4 == 1) {
          Disk.deleteTree(dir.resolve(node.id()).resolve("data"));
        }
        node.restart();
      }
      cluster.awaitReady();
    }
  }

  private boolean write(QuarryClient client) throws InterruptedException {
    for (long next = 1; !stopped; next++) {
      long number = next;
      client.batch(
          BUCKET,
          MOVING.stream().map(name -> RenameOp.of(name + (number - 1), name + number)).toList());
      acknowledged = number;
      Thread.sleep(10);
    }
    return true;
  }

  private boolean read(String kind, Callable<List<String>> listing) throws Exception {
    while (!stopped) {
      long least = acknowledged;
      try {
        check(listing.call(), least);
        outcomes.merge(kind, 1, Integer::sum);
      } catch (PathIOException e) {
        assertThat(e).hasMessageContaining("list it again");
        outcomes.merge(kind + " to be listed again", 1, Integer::sum);
      }
    }
    return true;
  }

  private static void check(List<String> keys, long least) {
    List<String> moving = keys.stream().filter(key -> key.contains("-")).toList();
    assertThat(moving).hasSize(MOVING.size());
    long number = Long.parseLong(moving.getFirst().substring(MOVING.getFirst().length()));
    assertThat(number).isGreaterThanOrEqualTo(least);
    assertThat(moving).isEqualTo(MOVING.stream().map(name -> name + number).toList());
    assertThat(keys.stream().filter(key -> !key.contains("-")).toList()).isEqualTo(FIXED);
  }

  /** Takes about a second, so that faults find listings under way. */
  private static List<String> slowly(RemoteIterator<? extends FileStatus> listing)
      throws IOException, InterruptedException {
    List<String> keys = new ArrayList<>();
    while (listing.hasNext()) {
      keys.add(HadoopFiles.keyOf(listing.next()));
      if (keys.size() % 500 == 0) {
        Thread.sleep(10);
      }
    }
    return keys;
  }

  private static List<String> glob(FileSystem files) throws IOException {
    return Stream.of(files.globStatus(new Path("/t/f*"))).map(HadoopFiles::keyOf).toList();
  }
}
