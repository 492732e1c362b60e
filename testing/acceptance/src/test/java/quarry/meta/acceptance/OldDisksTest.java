package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;

/** The only voter's whole machine goes back to an image, so the history keeps its id. */
@Tag("slow")
class OldDisksTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String VOTER = "voter-1";
  private static final String BUCKET = "bucket";

  @TempDir Path dir;
  private LocalCluster cluster;
  private QuarryClient client;

  @BeforeEach
  void start() throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(0);
    cluster = LocalCluster.start(spec.small().withoutLedgerview());
    client = QuarryClient.builder(cluster.describe().addresses()).timeout(PATIENCE).build();
    client.createBucket(BUCKET);
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.discard();
  }

  @Test
  void aSessionThatSawWhatWasLostIsRefusedThoughTheNewLogHasPassedIt() throws Exception {
    Session earlier = client.newSession();
    earlier.put(BUCKET, PutOp.of("kept", 1, "e"));
    Path live = dir.resolve("c").resolve(VOTER);
    reboot(() -> copy(live, dir.resolve("image")));
    assertThat(earlier.index()).isLessThan(client.readIndex());
    Session writer = client.newSession();
    writer.put(BUCKET, PutOp.of("lost", 1, "e"));
    Session reader = client.newSession();
    assertThat(reader.stat(BUCKET, "lost").exists()).isTrue();

    reboot(
        () -> {
          Disk.deleteTree(live);
          copy(dir.resolve("image"), live);
        });
    Session fresh = client.newSession();
    await().atMost(PATIENCE).until(() -> fresh.readIndex() > reader.index());

    for (Session session : List.of(writer, reader)) {
      assertWrongCluster(() -> session.stat(BUCKET, "lost"));
      assertWrongCluster(() -> session.withMaxStaleness(PATIENCE).stat(BUCKET, "lost"));
      assertWrongCluster(() -> session.delete(BUCKET, "kept"));
    }
    assertThat(earlier.stat(BUCKET, "kept").exists()).isTrue();
  }

  private interface Step {
    void run() throws IOException;
  }

  private void reboot(Step whileDown) throws Exception {
    String mark = StorageOptions.markName(client.clusterId(), VOTER);
    cluster.process(VOTER).kill();
    Files.delete(StorageOptions.defaultMarkFolder().resolve(mark));
    whileDown.run();
    cluster.process(VOTER).restart();
    cluster.awaitReady();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  private static void assertWrongCluster(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRONG_CLUSTER));
  }
}
