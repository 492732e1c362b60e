package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  void aResumedImportKeepsAndReportsWhatClientsChanged(int seed) throws IOException {
    boolean overwrites = seed % 2 == 0;
    Object[] command = stoppedImport(overwrites ? "--overwrite" : "--revive");
    Random random = new Random(seed);
    int untouched = 0;
    for (ObjectInfo object : objects()) {
      switch (random.nextInt(overwrites ? 4 : 3)) {
        case 0 -> untouched++;
        case 1 -> client.delete(bucket, object.key());
        case 2 -> client.rename(bucket, object.key(), "moved-" + object.key());
        default -> client.put(bucket, PutOp.of(object.key(), 2, "other"));
      }
    }
    Map<String, Long> before = versions();

    Cli.Run run = cli.run(command);

    assertThat(versions())
        .hasSize(before.size() + 1)
        .containsAllEntriesOf(before)
        .containsKey("kz");
    assertThat(run.code()).isEqualTo(4);
    assertThat(run.err()).contains("Resuming", "a client may have changed");
    assertThat(run.json().path("written").asInt()).isOne();
    assertThat(run.json().path("unsettled").asInt()).isEqualTo(KEYS - untouched);

    cli.ok(command);
    assertThat(objects()).hasSize(KEYS + 1).allMatch(object -> object.etag().equals("e"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--overwrite", "--revive"})
  void aResumedImportFillsABucketThatItMakesAgain(String option) throws IOException {
    Object[] command = stoppedImport(option);
    cli.ok("rm", "-r", bucket);
    cli.ok("rb", bucket);

    Cli.Run run = cli.ok(command);

    assertThat(objects()).hasSize(KEYS + 1).allMatch(object -> object.etag().equals("e"));
    assertThat(run.err()).contains("Resuming");
    assertThat(run.json().path("written").asInt()).isEqualTo(KEYS + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedImportStoresNoFreedBlob(boolean removesBucket) throws IOException {
    client.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
    Object[] command = stoppedImportOf(",\"location\":\"YmxvYg==\"", "--overwrite", "--blobs-kept");
    cli.ok("rm", "-r", bucket, "--object-model");
    if (removesBucket) {
      cli.ok("rb", bucket);
    }

    assertThat(cli.run(command).code()).isEqualTo(4);
    assertThat(versions()).containsOnlyKeys(removesBucket ? List.of("ky", "kz") : List.of("kz"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ",\"modifiedMs\":1500,\"placedMs\":2500,\"userMetadata\":{\"b\":\"1\",\"a\":\"2\"}",
        ",\"location\":\"YmxvYg==\",\"contentType\":\"a/b\",\"storageClass\":\"GLACIER\"",
        ",\"partCount\":1,\"parts\":[{\"partNumber\":1,\"size\":1,\"etag\":\"p\",\"location\":\"YmxvYg==\"}]"
      })
  void aResumedImportRecognisesItsOwnRecords(String fields) throws IOException {
    Object[] command = stoppedImportOf(fields, "--overwrite");
    Map<String, Long> before = versions();

    assertThat(cli.ok(command).json().path("unchanged").asInt()).isEqualTo(KEYS);
    assertThat(versions()).hasSize(KEYS + 1).containsAllEntriesOf(before);
  }

  @Test
  void aResumedImportWritesTheRowsThatWereStillWaiting() throws IOException {
    client.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
    client.put(
        bucket,
        PutOp.of("k0", 1, "old").newLocation(ByteString.copyFromUtf8("blob"), client.birthToken()));
    Path file =
        Files.writeString(dir.resolve("keys.csv"), "key,size,etag\nkz,1,e\n" + chunkOf("k#,1,e\n"));
    Observer stopper =
        new Observer() {
          @Override
          public void onNotice(String message) {}

          @Override
          public void onProgress(double fraction, long rows) {
            if (rows == CHUNK_ROWS && objects().size() == KEYS) {
              throw new IllegalStateException("stopped");
            }
          }
        };
    ImportOptions options =
        new ImportOptions(null, bucket, StandardCharsets.UTF_8, null, true, false, 0);
    assertThatThrownBy(() -> new Importer(List.of(file), options, stopper).load(client, dir, true))
        .hasMessage("stopped");
    assertThat(objects().getFirst().etag()).isEqualTo("old");
    client.delete(bucket, "k1");

    Cli.Run run =
        cli.run(
            "import", file, "--bucket", bucket, "--state-dir", dir, "--overwrite", "--blobs-kept");

    assertThat(run.out()).contains("Imported 2 objects", " 1 unsettled");
    assertThat(objects()).hasSize(KEYS).allMatch(object -> object.etag().equals("e"));
  }

  @Test
  void aRowThatWaitedIsNotWrittenTwice() throws IOException {
    client.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
    for (String key : List.of("k0", "k1", "k2")) {
      client.put(
          bucket,
          PutOp.of(key, 1, "old").newLocation(ByteString.copyFromUtf8(key), client.birthToken()));
    }
    Object[] command = stoppedAtABadRow("");
    client.withObjectModel().put(bucket, PutOp.of("k0", 2, "other"));
    client.withObjectModel().delete(bucket, "k1");
    Map<String, Long> before = versions();

    Cli.Run run = cli.run(command);

    assertThat(versions()).isEqualTo(before);
    assertThat(run.json().path("unsettled").asInt()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/resumed-import-repeats-held-back-rows.md",
      withExceptions = AssertionError.class)
  void aNewKeyThatWaitedForRoomIsNotWrittenTwice() throws IOException {
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS));
    client.put(bucket, PutOp.of("ky", 1, "old"));
    Object[] command = stoppedAtABadRow("ky,,,,true\n");
    client.delete(bucket, "k1");

    cli.run(command);

    assertThat(versions()).doesNotContainKey("k1");
  }

  @Test
  void aResumedImportReplacesTheRecordsThatAQuotaLeft() throws IOException {
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(1));
    client.put(bucket, PutOp.of("k9", 1, "old"));
    Path file =
        Files.writeString(dir.resolve("keys.csv"), "key,size,etag\nkz,1,e\n" + chunkOf("k#,1,e\n"));
    Object[] command = {"import", file, "--bucket", bucket, "--state-dir", dir, "--overwrite"};
    assertThat(cli.run(command).err()).contains("past its quota");
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(KEYS + 1));

    assertThat(cli.ok(command).err()).contains("Resuming");
    assertThat(objects()).hasSize(KEYS + 1).allMatch(object -> object.etag().equals("e"));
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
    return stopAtQuota(file, option);
  }

  /** Likewise, with these further JSON fields in the rows of the keys that have numbers. */
  private Object[] stoppedImportOf(String fields, String... options) throws IOException {
    String rows =
        IntStream.range(1, KEYS).mapToObj(key -> jsonRow("k" + key, fields)).collect(joining())
            + jsonRow("ky", "").repeat(CHUNK_ROWS)
            + jsonRow("kz", "");
    return stopAtQuota(Files.writeString(dir.resolve("keys.jsonl"), rows), options);
  }

  /** Returns the command of an import that has stopped once it had written every good row. */
  private Object[] stoppedAtABadRow(String moreRows) throws IOException {
    String head = "key,size,etag,storageClass,isDeleteMarker\nkz,1,e,NO_SUCH,\n";
    Path file = Files.writeString(dir.resolve("keys.csv"), head + moreRows + chunkOf("k#,1,e,,\n"));
    List<Object> command =
        List.of(
            "import",
            file,
            "--bucket",
            bucket,
            "--state-dir",
            dir,
            "--json",
            "--overwrite",
            "--blobs-kept");
    Cli.Run run = cli.run(Stream.concat(command.stream(), Stream.of("--max-bad-rows=0")).toArray());
    if (objects().stream().filter(object -> object.etag().equals("e")).count() != KEYS
        || !run.err().contains("Stopped at bad row")) {
      throw new IllegalStateException(run.err());
    }
    return command.toArray();
  }

  private static String jsonRow(String key, String fields) {
    return "{\"key\":\"%s\",\"size\":1,\"etag\":\"e\"%s}\n".formatted(key, fields);
  }

  private Object[] stopAtQuota(Path file, String... options) {
    Object[] command =
        Stream.<Object>concat(
                Stream.of("import", file, "--bucket", bucket, "--state-dir", dir, "--json"),
                Stream.of(options))
            .toArray();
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

  private Map<String, Long> versions() {
    return objects().stream().collect(toMap(ObjectInfo::key, ObjectInfo::version));
  }

  private List<ObjectInfo> objects() {
    return client
        .listAll(ListQuery.of(bucket))
        .objects()
        .filter(object -> object.key().startsWith("k"))
        .toList();
  }
}
