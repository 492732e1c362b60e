package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.DeleteTracking.State;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/** A migration that an import left open would keep its bucket from ever freeing a blob. */
@Tag("slow")
class StoppedImportTest {
  @TempDir private static Path home;
  private static LocalCluster cluster;
  private static QuarryClient client;

  @TempDir Path dir;

  private final String bucket = "undo-" + UUID.randomUUID();
  private final Cli cli = new Cli(home.resolve("c"));

  @BeforeAll
  static void start() throws Exception {
    ClusterSpec spec = new ClusterSpec(home.resolve("c")).voters(1).listeners(0);
    cluster = LocalCluster.start(spec.small().withoutLedgerview());
    client = connect();
  }

  @AfterAll
  static void stop() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void blobsAreFreedAfterAQuotaHasStoppedAnImport() throws IOException {
    Path export = exportOfDeleted();
    client.updateBucket(bucket, BucketUpdate.of().quotaBytes(1));

    assertThat(cli.run("import", export, "--state-dir", dir).err()).contains("past its quota");

    assertThatADeleteFreesItsBlob();
  }

  @Test
  void blobsAreFreedAfterAnImportWasCutOffAndRunAgain() throws IOException {
    Path export = exportOfDeleted();
    importAndLoseTheCluster(export);

    cli.ok("import", export, "--state-dir", dir);

    assertThatADeleteFreesItsBlob();
    assertThat(dir.toFile().list()).containsExactly("deleted.jsonl");
  }

  @Test
  void aRepeatedImportLeavesALaterMigrationAlone() throws IOException {
    Path export = exportOfDeleted();
    importAndLoseTheCluster(export);
    client.migrations().finish(bucket);
    client.migrations().begin(bucket);

    cli.ok("import", export, "--state-dir", dir);

    assertThat(state()).isEqualTo(State.MIGRATING);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-frees-a-renamed-objects-blob.md",
      withExceptions = AssertionError.class)
  void blobsAreFreedAfterAnImportWasCutOffForGood() throws IOException {
    importAndLoseTheCluster(exportOfDeleted());

    assertThatADeleteFreesItsBlob();
  }

  private static QuarryClient connect() {
    return QuarryClient.builder(cluster.describe().addresses()).build();
  }

  /** The row of "kept" differs from its record, and so causes a notice after the chunk. */
  private void importAndLoseTheCluster(Path export) {
    client.put(bucket, PutOp.of("kept", 2, "other"));
    QuarryClient doomed = connect();
    Observer closer =
        new Observer() {
          @Override
          public void onNotice(String message) {
            if (message.contains("not imported")) {
              doomed.close();
            }
          }

          @Override
          public void onProgress(double fraction, long rows) {}
        };
    assertThatThrownBy(
            () ->
                new Importer(List.of(export), ImportOptions.DEFAULTS, closer)
                    .load(doomed, dir, false))
        .isInstanceOf(RuntimeException.class);
    assertThat(state()).isEqualTo(State.MIGRATING);
    client.put(bucket, PutOp.of("kept", 2, "e"));
  }

  private Path exportOfDeleted() throws IOException {
    client.createBucket(bucket, BucketUpdate.of().countBlobs(true));
    client.put(bucket, PutOp.of("lost", 2, "e"));
    client.delete(bucket, "lost");
    return Files.writeString(
        dir.resolve("deleted.jsonl"),
        """
        {"format":"quarry-meta-export","version":1,"clusterId":"%s","index":%d}
        {"bucket":"%s","key":"kept","size":2,"etag":"e"}
        {"bucket":"%s","key":"lost","size":2,"etag":"e"}
        {"end":"quarry-meta-export","rows":2,"objects":2}
        """
            .formatted(client.clusterId(), client.readIndex(), bucket, bucket));
  }

  private State state() {
    return client.migrations().tombstones(bucket, List.of()).join().getTracking().getState();
  }

  private void assertThatADeleteFreesItsBlob() {
    ByteString blob = ByteString.copyFromUtf8(bucket);
    client.put(bucket, PutOp.of("later", 1, "e").newLocation(blob, client.birthToken()));
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());
    client.withObjectModel().delete(bucket, "later");
    List<ByteString> freed = new ArrayList<>();
    for (long end = client.readIndex(); stream.cursor().index() < end; ) {
      stream.next(Duration.ZERO).stream()
          .flatMap(entry -> entry.getChangesList().stream())
          .forEach(change -> freed.addAll(change.getFreesList()));
    }
    assertThat(freed).contains(blob);
  }
}
