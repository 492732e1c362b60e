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
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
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

  @Test
  void theKeyStaysDeleted(SharedCluster cluster) throws IOException {
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket();

    ImportReport report = undoDeletesInARace(client, bucket);

    assertThat(hasRaced).isTrue();
    assertThat(client.stat(bucket, "raced").object()).isEmpty();
    assertThat(client.stat(bucket, "quiet").object()).isPresent();
    assertThat(report.written()).isOne();
    assertThat(report.unsettled()).isOne();
  }

  private Observer racing(Runnable write) {
    return new Observer() {
      @Override
      public void onNotice(String message) {
        if (message.contains(NEW_CLASS) && !hasRaced.getAndSet(true)) {
          write.run();
        }
      }

      @Override
      public void onProgress(double fraction, long rows) {}
    };
  }

  private Path exportDeletes(QuarryClient client, String bucket) throws IOException {
    putAndDelete(client, bucket, "raced");
    putAndDelete(client, bucket, "quiet");
    client.migrations().begin(bucket);
    String row =
        """
        {"bucket":"%s","key":"%s","size":1,"etag":"e","storageClass":"%s"}
        """;
    return Files.writeString(
        dir.resolve("deleted.jsonl"),
        """
        {"format":"quarry-meta-export","version":1,"clusterId":"%s","index":%d,"lastMigration":"%x"}
        %s%s{"end":"quarry-meta-export","rows":2,"objects":2}
        """
            .formatted(
                client.clusterId(),
                client.readIndex(),
                client.migrations().tracking(bucket).getVersion(),
                row.formatted(bucket, "quiet", NEW_CLASS),
                row.formatted(bucket, "raced", NEW_CLASS)));
  }

  private ImportReport undoDeletesInARace(QuarryClient client, String bucket) throws IOException {
    Path export = exportDeletes(client, bucket);
    Observer racer = racing(() -> putAndDelete(client, bucket, "raced"));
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
