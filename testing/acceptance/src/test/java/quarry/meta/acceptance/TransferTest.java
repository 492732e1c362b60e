package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.ObjectRecord;

@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class TransferTest {
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;
  @TempDir private Path dir;

  TransferTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void exportBringsBackEveryFieldAndEmptyBuckets() throws IOException {
    String empty = bucket + "-empty";
    client.createBucket(empty);
    client.batch(
        bucket,
        List.of(
            PutOp.of(" odd\n\0\"\\ 😀 quarry-meta-export ", Long.MAX_VALUE, "\"quoted\" ")
                .storageClass("GLACIER"),
            PutOp.of("empty", 0, "").body(ByteString.EMPTY).metadata("b", "é").metadata("a", ""),
            PutOp.of("placed", 9, "\"e\"")
                .contentType("text/csv")
                .location(ByteString.fromHex("00ff"))));
    List<ObjectRecord> before = records();
    Optional<BucketInfo> emptyBefore = client.statBucket(empty);
    Path file = dir.resolve("all.jsonl.gz");
    cli.ok("export", file);
    assertThat(cli.run("export", file).err()).contains("--force");

    before.forEach(record -> client.delete(bucket, record.getKey().toStringUtf8()));
    client.deleteBucket(bucket);
    client.deleteBucket(empty);
    cli.ok("migration", "begin", bucket, empty);
    cli.ok("import", ownPartOf(file), "--revive", "--as-of", Instant.now());

    assertThat(records()).isEqualTo(before);
    assertThat(client.statBucket(empty)).isEqualTo(emptyBefore);
    assertThat(cli.ok("import", file, "--dry-run", "--json").json().path("bad").asLong()).isZero();
  }

  @Test
  void importKeepsNewerObjectsAndWhatItsRowsLack() throws IOException {
    Instant in2020 = Instant.parse("2020-01-01T00:00:00Z");
    client.batch(
        bucket,
        List.of(
            PutOp.of("newer", 1, "live"),
            PutOp.of("older", 1, "live").modified(in2020.minusSeconds(1)),
            PutOp.of("same", 2, "row")
                .modified(in2020)
                .location(ByteString.copyFromUtf8("disk-7"))));
    Path file = dir.resolve("keys.csv");
    Files.writeString(
        file,
        "key,size,etag,modified\n"
            + "new,2,row,T\nnewer,2,row,T\nolder,2,row,T\nsame,2,row,T\n"
                .replace("T", in2020.toString()));

    assertThat(cli.ok("import", file, "--bucket", bucket, "--json").out())
        .isEqualTo(
            "{\"written\":2,\"unchanged\":1,\"superseded\":1,\"bad\":0,\"removed\":0,\"unsettled\":0,\"oldVersions\":0}\n");
    assertThat(records())
        .extracting(ObjectRecord::getEtag)
        .containsExactly("row", "live", "row", "row");
    assertThat(records().getLast().getLocation().toStringUtf8()).isEqualTo("disk-7");

    cli.ok(
        "import",
        file,
        "--bucket",
        bucket,
        "--overwrite",
        "--as-of",
        client.migrations().begin(bucket));
    assertThat(records()).allMatch(record -> record.getModifiedMs() == in2020.toEpochMilli());
  }

  @Test
  void aRowForTheSameObjectChangesOnlyTheFieldsThatItHas() throws IOException {
    ByteString location = ByteString.copyFromUtf8("disk-7");
    for (String key : List.of("bare", "other", "thawed")) {
      client.put(
          bucket,
          PutOp.of(key, 2, "e").storageClass("GLACIER").location(location).metadata("a", "b"));
    }
    List<ObjectRecord> before = records();
    Path file =
        Files.writeString(
            dir.resolve("keys.csv"),
            "key,size,etag,storageClass\nbare,2,,\nother,2,f,\nthawed,2,e,STANDARD\n");

    Cli.Run run = cli.run("import", file, "--reclassify", "--without-etags", "--bucket", bucket);

    assertThat(run.code()).isEqualTo(4);
    assertThat(run.out()).contains("1 objects; 1 rows were already stored", "1 unsettled");
    assertThat(run.err()).contains("keys.csv:3: not imported", "no time");
    assertThat(records())
        .containsExactly(
            before.get(0), before.get(1), before.get(2).toBuilder().clearStorageClass().build());
  }

  @Test
  void anUnknownClassIsABadRowUnlessAnExportHasIt() throws IOException {
    String rows =
        """
        {"key":"a","size":1,"storageClass":"GLACIER"}
        {"key":"b","size":1,"storageClass":"IMPORTED_TAPE"}
        """;
    Path typed = Files.writeString(dir.resolve("keys.jsonl"), rows);
    Cli.Run run = cli.run("import", typed, "--bucket", bucket);
    assertThat(run.code()).isEqualTo(2);
    assertThat(run.err()).contains("keys.jsonl:2: ", "'IMPORTED_TAPE'", "storage-class add");
    assertThat(records()).extracting(ObjectRecord::getStorageClass).containsExactly("GLACIER");
    assertThat(cli.run("import", typed, "--bucket", bucket, "--max-bad-rows", 0).err())
        .contains("--max-bad-rows");

    String export =
        """
        {"format":"quarry-meta-export","version":1}
        %s{"end":"quarry-meta-export","rows":2}
        """
            .formatted(rows);
    cli.ok("import", Files.writeString(dir.resolve("all.jsonl"), export), "--bucket", bucket);
    assertThat(records())
        .extracting(ObjectRecord::getStorageClass)
        .containsExactly("GLACIER", "IMPORTED_TAPE");
  }

  @Test
  void onlyANewerDeleteMarkerRemovesAnObject() throws IOException {
    for (String key : List.of("gone", "kept")) {
      client.put(bucket, PutOp.of(key, 1, "e").modified(Instant.ofEpochMilli(5000)));
    }
    Path file =
        Files.writeString(
            dir.resolve("keys.csv"),
            """
            key,size,modifiedMs,isDeleteMarker
            gone,,6000,true
            kept,,4000,true
            missing,,6000,true
            """);

    assertThat(cli.ok("import", file, "--bucket", bucket, "--json").out())
        .startsWith("{\"written\":0,\"unchanged\":1,\"superseded\":1,\"bad\":0,\"removed\":1,");
    assertThat(records()).extracting(r -> r.getKey().toStringUtf8()).containsExactly("kept");

    cli.ok(
        "import",
        file,
        "--bucket",
        bucket,
        "--overwrite",
        "--as-of",
        client.migrations().begin(bucket));
    assertThat(records()).isEmpty();
  }

  @Test
  void movesThatRaceAnImportAreAllKept() throws IOException {
    ByteString newDisk = ByteString.copyFromUtf8("new");
    List<String> keys = IntStream.range(0, 1000).mapToObj(i -> "k" + i).toList();
    client.batch(bucket, keys.stream().map(key -> PutOp.of(key, 5, "e")).toList());
    Path file =
        Files.writeString(
            dir.resolve("keys.csv"),
            keys.stream()
                .collect(
                    joining(",5,e,GLACIER\n", "key,size,etag,storageClass\n", ",5,e,GLACIER")));

    var imported =
        CompletableFuture.runAsync(
            () -> cli.ok("import", file, "--reclassify", "--bucket", bucket),
            Thread::startVirtualThread);
    List<String> moved = new ArrayList<>();
    for (Iterator<String> rest = keys.iterator(); rest.hasNext() && !imported.isDone(); ) {
      moved.add(rest.next());
      client.put(
          bucket, PutOp.of(moved.getLast(), 5, "e").storageClass("GLACIER").location(newDisk));
    }
    imported.join();

    assertThat(client.statMany(bucket, keys).value())
        .extracting(object -> object.orElseThrow().record())
        .allMatch(record -> record.getStorageClass().equals("GLACIER"))
        .filteredOn(record -> record.getLocation().equals(newDisk))
        .hasSameSizeAs(moved);
  }

  @Test
  void importSplitsARefusedBatchAndLeavesOutOnlyTheRowAtFault() throws IOException {
    String folder = "f".repeat(1000) + "/";
    Instant in2020 = Instant.parse("2020-01-01T00:00:00Z");
    client.batch(
        bucket,
        IntStream.range(0, 999)
            .mapToObj(i -> PutOp.of(folder + i, 4096, "e").modified(in2020))
            .map(put -> put.body(ByteString.copyFrom(new byte[4096])))
            .map(put -> put.location(ByteString.copyFrom(new byte[1024])))
            .map(TransferTest::withManyNames)
            .toList());
    client.admin().addStorageClass("WITHDRAWN");
    client.put(bucket, PutOp.of("old", 4096, "e").storageClass("WITHDRAWN").modified(in2020));
    client.admin().removeStorageClass("WITHDRAWN");
    // Each row keeps the stored record's other fields, so together they are too heavy.
    Path file = dir.resolve("keys.csv");
    Files.writeString(
        file,
        Stream.concat(Stream.of("old"), IntStream.range(0, 999).mapToObj(i -> folder + i))
            .map(key -> key + ",4096,e,2021-01-01T00:00:00Z\n")
            .collect(joining("", "key,size,etag,modified\n", "")));

    Cli.Run run = cli.run("import", file, "--bucket", bucket, "--state-dir", dir, "--json");

    assertThat(run.err()).contains("keys.csv:2: the cluster knows no storage class 'WITHDRAWN'");
    assertThat(run.code()).isEqualTo(2);
    assertThat(run.out()).contains("\"written\":999", "\"bad\":1");
    cli.ok("rm", "-r", bucket);
  }

  private static PutOp withManyNames(PutOp put) {
    PutOp named = put.contentType("t".repeat(500));
    for (int i = 0; i < 100; i++) {
      named = named.metadata(Integer.toString(i), "n".repeat(18));
    }
    return named;
  }

  /** The export without other tests' buckets, which are not this test's to bring back. */
  private Path ownPartOf(Path export) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(export))) {
      List<String> lines = new String(in.readAllBytes(), UTF_8).lines().toList();
      List<String> own = new ArrayList<>(lines.subList(0, 1));
      lines.stream()
          .filter(line -> line.matches("(?s)\\{\"bucket\":\"" + bucket + "(-empty)?\".*"))
          .forEach(own::add);
      own.add(lines.getLast().replaceAll("[0-9]+", "" + (own.size() - 1)));
      return Files.write(dir.resolve("own.jsonl"), own);
    }
  }

  private List<ObjectRecord> records() {
    return client
        .listAll(ListQuery.of(bucket))
        .objects()
        .map(listed -> client.stat(bucket, listed.key()).object().orElseThrow())
        .map(
            full ->
                full.record().toBuilder()
                    .setKey(ByteString.copyFromUtf8(full.key()))
                    .clearVersion()
                    .build())
        .toList();
  }
}
