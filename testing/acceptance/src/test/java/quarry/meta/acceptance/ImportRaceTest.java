package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.DeleteTracking.State;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/**
 * Another writer puts and deletes a free key between an import's check and its put. The rows have a
 * new storage class, since the import tells its observer of that at just this moment.
 */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ImportRaceTest {
  private static final String NEW_CLASS = "RACED";

  @TempDir Path dir;

  private final AtomicBoolean hasRaced = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theKeyStaysDeleted(boolean isMigrating, SharedCluster cluster) throws IOException {
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket();
    if (isMigrating) {
      client.migrations().begin(bucket);
    }

    ImportReport report = undoDeletesInARace(client, bucket);

    assertThat(hasRaced).isTrue();
    assertThat(client.stat(bucket, "raced").object()).isEmpty();
    assertThat(client.stat(bucket, "quiet").object()).isPresent();
    assertThat(report.written()).isOne();
    assertThat(report.unsettled()).isOne();
    assertThat(client.migrations().tombstones(bucket, List.of()).join().getTracking().getState())
        .isEqualTo(isMigrating ? State.MIGRATING : State.UNTRACKED);
  }

  @Test
  void theKeyStaysDeletedBeforeTheUpgrade() throws Exception {
    try (MixedCluster old = new MixedCluster(dir, 1, 0)) {
      old.client.createBucket("photos");

      ImportReport report = undoDeletesInARace(old.client, "photos");

      assertThat(old.client.stat("photos", "raced").object()).isEmpty();
      assertThat(report.written()).isZero();
      assertThat(report.unsettled()).isEqualTo(2);
    }
  }

  @Test
  void withWritersStoppedDeletesAreUndoneBeforeTheUpgrade() throws Exception {
    try (MixedCluster old = new MixedCluster(dir, 1, 0)) {
      old.client.createBucket("photos");
      Path export = exportDeletes(old.client, "photos");
      putAndDelete(old.client, "photos", "raced");
      Cli cli = new Cli(dir.resolve("c"));

      Cli.Run refused = cli.run("import", export, "--state-dir", dir);
      assertThat(refused.code()).isEqualTo(4);
      assertThat(refused.err()).contains("quarry-meta upgrade", "--writers-stopped");
      assertThat(old.client.stat("photos", "quiet").object()).isEmpty();

      Cli.Run vouched = cli.run("import", export, "--state-dir", dir, "--writers-stopped");
      assertThat(vouched.err()).contains("the key was deleted at index");
      assertThat(old.client.stat("photos", "quiet").object()).isPresent();
      assertThat(old.client.stat("photos", "raced").object()).isEmpty();
    }
  }

  private Path exportDeletes(QuarryClient client, String bucket) throws IOException {
    putAndDelete(client, bucket, "raced");
    putAndDelete(client, bucket, "quiet");
    String row =
        """
        {"bucket":"%s","key":"%s","size":1,"etag":"e","storageClass":"%s"}
        """;
    return Files.writeString(
        dir.resolve("deleted.jsonl"),
        """
        {"format":"quarry-meta-export","version":1,"clusterId":"%s","index":%d}
        %s%s{"end":"quarry-meta-export","rows":2,"objects":2}
        """
            .formatted(
                client.clusterId(),
                client.readIndex(),
                row.formatted(bucket, "quiet", NEW_CLASS),
                row.formatted(bucket, "raced", NEW_CLASS)));
  }

  private ImportReport undoDeletesInARace(QuarryClient client, String bucket) throws IOException {
    Path export = exportDeletes(client, bucket);
    Observer racer =
        new Observer() {
          @Override
          public void onNotice(String message) {
            if (message.contains(NEW_CLASS) && !hasRaced.getAndSet(true)) {
              putAndDelete(client, bucket, "raced");
            }
          }

          @Override
          public void onProgress(double fraction, long rows) {}
        };
    ImportReport report =
        new Importer(List.of(export), ImportOptions.DEFAULTS, racer).load(client, dir, false);
    if (hasRaced.get()) {
      client.admin().removeStorageClass(NEW_CLASS);
    }
    return report;
  }

  private static void putAndDelete(QuarryClient client, String bucket, String key) {
    client.put(bucket, PutOp.of(key, 2, "another writer's"));
    client.delete(bucket, key);
  }
}
