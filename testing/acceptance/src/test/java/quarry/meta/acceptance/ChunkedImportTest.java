package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/** Rows of a first chunk wait for room until the second, and clients write in between. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ChunkedImportTest {
  private static final int KEYS = 20;

  /** Repeated keys fill a chunk without filling the shared cluster. */
  private static final int CHUNK_ROWS = 100_000;

  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;
  private final Instant since;
  @TempDir private Path dir;

  ChunkedImportTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(1));
    since = client.migrations().begin(bucket);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ",'modifiedMs':1500,'placedMs':2500,'userMetadata':{'b':'1','a':'2'}",
        ",'location':'YmxvYg==','contentType':'a/b','storageClass':'GLACIER'",
        ",'partCount':1,'parts':[{'partNumber':1,'size':1,'etag':'p','location':'YmxvYg=='}]"
      })
  void aQuotaIsNamedAndTheNextRunRecognisesItsOwnRecords(String fields) throws IOException {
    Object[] command = {
      "import", twoChunks(fields), "--as-of", since, "--state-dir", dir, "--json", "--overwrite"
    };
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS));
    assertThat(cli.run(command).err()).contains("past its quota").doesNotContain("deleted");
    Map<String, Long> before = versions();
    assertThat(before).isNotEmpty();
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS + 1));

    assertThat(cli.ok(command).json().path("unchanged").asInt()).isEqualTo(before.size());
    assertThat(versions()).hasSize(KEYS + 1).containsAllEntriesOf(before);
  }

  @Test
  void rowsThatWaitedForRoomStillYieldToADelete() throws IOException {
    loadAround(
        () -> {
          client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS + 1));
          client.delete(bucket, "k0");
        });

    assertThat(versions()).hasSize(KEYS).doesNotContainKey("k0");
  }

  @Test
  void rowsThatWaitedForRoomEnterNoLaterBucket() throws IOException {
    ImportReport report =
        loadAround(
            () -> {
              client.deleteBucket(bucket);
              client.createBucket(bucket);
              client.migrations().begin(bucket);
            });

    assertThat(versions()).isEmpty();
    assertThat(report.unsettled()).isGreaterThan(KEYS + 1);
  }

  /** Runs the action at the notice of a clash in another bucket, which follows the first chunk. */
  private ImportReport loadAround(Runnable action) throws IOException {
    String other = "a-" + bucket;
    client.createBucket(other);
    client.put(other, PutOp.of("clash", 2, "other"));
    Path clash = Files.writeString(dir.resolve("clash.jsonl"), row(other, "clash", ""));
    Observer observer =
        new Observer() {
          @Override
          public void onNotice(String message) {
            if (message.contains("the key has another object")) {
              action.run();
            }
          }

          @Override
          public void onProgress(double fraction, long rows) {}
        };
    ImportOptions options =
        new ImportOptions(null, null, UTF_8, null, false, true, 0).withAge(since, false);
    return new Importer(List.of(clash, twoChunks("")), options, observer).load(client, dir, false);
  }

  private Path twoChunks(String fields) throws IOException {
    String first =
        IntStream.range(1, KEYS)
            .mapToObj(i -> row(bucket, "k" + (i - 1), fields))
            .collect(joining());
    return Files.writeString(
        dir.resolve("keys.jsonl"),
        first + row(bucket, "ky", "").repeat(CHUNK_ROWS) + row(bucket, "kz", ""));
  }

  private static String row(String bucket, String key, String fields) {
    return "{'bucket':'%s','key':'%s','size':1,'etag':'e'%s}\n"
        .formatted(bucket, key, fields)
        .replace('\'', '"');
  }

  private Map<String, Long> versions() {
    return client
        .listAll(ListQuery.of(bucket))
        .objects()
        .collect(toMap(ObjectInfo::key, ObjectInfo::version));
  }
}
