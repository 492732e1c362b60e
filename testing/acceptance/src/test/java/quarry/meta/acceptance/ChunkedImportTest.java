package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

/** What an import says of its first chunk holds, whatever happens before its second. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ChunkedImportTest {
  private static final int KEYS = 20;

  /** Repeated keys fill a chunk without filling the shared cluster. */
  private static final int CHUNK_ROWS = 100_000;

  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;
  @TempDir private Path dir;

  ChunkedImportTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aResumedImportWritesExactlyTheRowsThatAreNotThere(int seed) throws IOException {
    boolean overwrites = seed % 2 == 0;
    Object[] command = stoppedImport(overwrites ? "--overwrite" : "--revive");
    Random random = new Random(seed);
    Map<String, Long> untouched = new HashMap<>();
    for (ObjectInfo object : objects()) {
      switch (random.nextInt(overwrites ? 4 : 3)) {
        case 0 -> untouched.put(object.key(), object.version());
        case 1 -> client.delete(bucket, object.key());
        case 2 -> client.rename(bucket, object.key(), "moved-" + object.key());
        default -> client.put(bucket, PutOp.of(object.key(), 2, "other"));
      }
    }
    if (seed < 2) {
      cli.ok("rm", "-r", bucket);
      cli.ok("rb", bucket);
      untouched.clear();
    }

    Cli.Run run = cli.ok(command);

    assertThat(objects()).hasSize(KEYS + 1).allMatch(object -> object.etag().equals("e"));
    assertThat(run.err()).contains("Resuming");
    assertThat(run.json().path("written").asInt()).isEqualTo(KEYS + 1 - untouched.size());
    untouched.forEach(
        (key, version) ->
            assertThat(client.stat(bucket, key).object().orElseThrow().version())
                .isEqualTo(version));
  }

  @Test
  void aResumedImportThatMayNotBringAKeyBackSaysSo() throws IOException {
    Object[] command = stoppedImport("--max-bad-rows=0");
    client.put(bucket, PutOp.of("kz", 1, "e").modified(Instant.ofEpochMilli(1500)));
    client.delete(bucket, "k0");

    Cli.Run run = cli.run(command);

    assertThat(run.err()).contains("Resuming", "may have been deleted");
    assertThat(run.code()).isEqualTo(4);
    assertThat(objects()).hasSize(KEYS);
  }

  @Test
  void aQuotaThatRefusedTheFirstChunkIsNamed() throws IOException {
    Path export = exportOverQuota();

    assertThat(cli.run("import", export, "--state-dir", dir).err())
        .contains("past its quota")
        .doesNotContain("may have been deleted");

    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS + 1));
    Cli.Run run = cli.run("import", export, "--state-dir", dir, "--json");
    assertThat(run.json().path("unsettled").asInt()).as("only the clash").isOne();
    assertThat(objects()).hasSize(KEYS + 1);
  }

  @Test
  void rowsThatWaitedForRoomStillYieldToADelete() throws IOException {
    loadAround(
        false,
        () -> {
          client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS));
          client.put(bucket, PutOp.of("k0", 2, "other"));
          client.delete(bucket, "k0");
        });

    assertThat(objects()).map(ObjectInfo::key).hasSize(KEYS).doesNotContain("k0");
  }

  @Test
  void rowsThatWaitedForRoomEnterNoLaterBucket() throws IOException {
    ImportReport report =
        loadAround(
            true,
            () -> {
              cli.ok("rb", bucket);
              client.createBucket(bucket, BucketUpdate.of().owner("another"));
            });

    assertThat(objects()).isEmpty();
    assertThat(report.unsettled()).isGreaterThanOrEqualTo(KEYS);
  }

  /** Returns the command of an import that a quota, since raised, has stopped at its last row. */
  private Object[] stoppedImport(String option) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("keys.csv"),
            "key,size,etag,modifiedMs\nkz,1,e,1500\n" + chunkOf("k#,1,e,1500\n"));
    Object[] command = {"import", file, "--bucket", bucket, "--state-dir", dir, "--json", option};
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS));
    assertThat(cli.run(command).code()).isNotZero();
    assertThat(objects()).hasSize(KEYS);
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(3 * KEYS));
    return command;
  }

  /** Runs the action at the notice of the clash, which follows the first chunk. */
  private ImportReport loadAround(boolean revive, Runnable action) throws IOException {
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
        new ImportOptions(null, null, StandardCharsets.UTF_8, null, false, revive, 0);
    return new Importer(List.of(exportOverQuota()), options, observer).load(client, dir, false);
  }

  private Path exportOverQuota() throws IOException {
    String first = "a-" + bucket;
    client.createBucket(first);
    client.put(first, PutOp.of("clash", 2, "other"));
    client.put(bucket, PutOp.of("kz", 1, "e"));
    client.delete(bucket, "kz");
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(1));
    return Files.writeString(
        dir.resolve("deleted.jsonl"),
        """
        {"format":"quarry-meta-export","version":1,"clusterId":"%s","index":%d}
        {"bucket":"%s","createdMs":%d}
        {"bucket":"%s","key":"clash","size":1,"etag":"e"}
        %s{"bucket":"%s","key":"kz","size":1,"etag":"e"}
        {"end":"quarry-meta-export","rows":%d,"objects":%d}
        """
            .formatted(
                client.clusterId(),
                client.readIndex(),
                bucket,
                client.statBucket(bucket).orElseThrow().created().toEpochMilli(),
                first,
                chunkOf(
                    "{\"bucket\":\"" + bucket + "\",\"key\":\"k#\",\"size\":1,\"etag\":\"e\"}\n"),
                bucket,
                CHUNK_ROWS + 3,
                CHUNK_ROWS + 2));
  }

  private static String chunkOf(String row) {
    return IntStream.range(0, KEYS)
        .mapToObj(key -> row.replace("#", "" + key))
        .collect(joining())
        .repeat(CHUNK_ROWS / KEYS);
  }

  private List<ObjectInfo> objects() {
    return client
        .listAll(ListQuery.of(bucket))
        .objects()
        .filter(object -> object.key().startsWith("k"))
        .toList();
  }
}
