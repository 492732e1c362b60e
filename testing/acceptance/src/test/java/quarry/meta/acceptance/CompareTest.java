package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.RenameOp;

/** A comparison clears a bucket's mark for a real difference, and for nothing else. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class CompareTest {
  private static final Instant LONG_AGO = Instant.parse("2020-01-01T10:00:30Z");

  private final SharedCluster cluster;
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;
  @TempDir private Path dir;

  CompareTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
    client.updateBucket(bucket, BucketUpdate.of().complete(true));
  }

  @Test
  void writesSinceTheInventoryBeganAreNoDifference() throws IOException {
    put("same", "deleted", "replaced", "moved");
    Instant asOf = beginInventory();
    put("new", "short-lived");
    client.delete(bucket, "deleted");
    client.delete(bucket, "short-lived");
    client.put(bucket, PutOp.of("replaced", 2, "f"));
    client.rename(bucket, "moved", "target");

    Cli.Run run =
        compare(
            asOf,
            "key,size,etag\nsame,1,e\ndeleted,1,e\nreplaced,1,e\nmoved,1,e\nshort-lived,1,e\n");

    assertThat(run.out()).contains("1 the same, 6 changed since the inventory, 0 different");
    assertThat(run.code()).isZero();
    assertThat(isComplete(bucket)).isTrue();
  }

  @Test
  void norIsARenameThatKeptAnOldTime() throws IOException {
    client.put(bucket, PutOp.of("moved", 1, "e").modified(LONG_AGO));
    Instant asOf = beginInventory();
    client.rename(bucket, RenameOp.of("moved", "target").keepModified());

    assertThat(compare(asOf, "key,size,etag\nmoved,1,e\n").out())
        .contains("0 the same, 2 changed since the inventory, 0 different");
  }

  @Test
  void eachKindOfRealDifferenceIsNamedAndClearsTheMark() throws IOException {
    put("extra", "size", "etag", "class", "type", "marker", "deleted-early", "other-deleted", "😀");
    client.put(bucket, PutOp.of("time", 1, "e").modified(LONG_AGO));
    client.delete(bucket, "deleted-early");
    Instant asOf = beginInventory();
    client.delete(bucket, "other-deleted");
    client.put(bucket, PutOp.of("revived", 1, "e").modified(LONG_AGO));

    Cli.Run run =
        compare(
            asOf,
            """
            key,size,etag,storageClass,contentType,modified,isDeleteMarker
            missing,1,e,,,,
            size,2,e,,,,
            etag,1,f,,,,
            class,1,e,GLACIER,,,
            type,1,e,,text/csv,,
            time,1,e,,,2021-01-01T00:00:01Z,
            marker,,,,,2021-01-01T00:00:01Z,true
            deleted-early,1,e,,,,
            other-deleted,1,unrecorded,,,,
            """);

    assertThat(run.out())
        .contains("0 the same, 0 changed since the inventory, 12 different", "no longer marked");
    assertThat(run.err())
        .contains(
            "missing' is only in",
            "extra' is not in",
            "revived' is not in",
            "size' has another size",
            "time' is newer");
    assertThat(run.code()).isEqualTo(4);
    assertThat(isComplete(bucket)).isFalse();
  }

  @Test
  void onlyTheBucketsThatDifferLoseTheirMarks() throws IOException {
    String other = cluster.newBucket();
    String rows =
        IntStream.range(0, 100_500)
            .mapToObj(i -> bucket + ",k" + i + ",1,e\n")
            .collect(joining("", "bucket,key,size,etag\n", ""));
    cli.ok("import", Files.writeString(dir.resolve("first.csv"), rows), "--state-dir", dir);
    cli.ok("update-bucket", bucket, other, "--complete");

    Cli.Run run = compare(beginInventory(), rows + other + ",a,1,e\nnever-made,a,1,e\n");

    assertThat(run.out()).contains(bucket + ": 100,500 the same", "never-made: 0 the same");
    assertThat(List.of(bucket, other)).map(this::isComplete).containsExactly(true, false);
  }

  @Test
  void aBadInventoryIsRefusedButAnEmptyInventoryIsCompared() throws IOException {
    put("a");
    Instant asOf = beginInventory();
    assertThat(compare(asOf, "key,size,etag\na,many,e\n").code()).isEqualTo(2);
    assertThat(compare(asOf.plusSeconds(3600), "key,size,etag\n").code()).isEqualTo(2);
    assertThat(isComplete(bucket)).isTrue();
    assertThat(compare(asOf, "key,size,etag\n").code()).isEqualTo(4);
  }

  @Test
  void aManifestGivesItsOwnTimeAndAnyOtherFileNeedsTheOption() throws IOException {
    put("deleted");
    Instant asOf = beginInventory();
    client.delete(bucket, "deleted");
    Path data = Files.writeString(dir.resolve("data.csv"), bucket + ",deleted,1\n");
    String json =
        "{'fileFormat': 'CSV', 'fileSchema': 'Bucket, Key, Size', 'creationTimestamp': '%d', 'files': [{'key': 'data.csv'}]}"
            .formatted(asOf.toEpochMilli());
    Path manifest = Files.writeString(dir.resolve("manifest.json"), json.replace('\'', '"'));

    assertThat(cli.ok("compare", manifest, "--state-dir", dir).out()).contains("1 changed since");
    assertThat(cli.run("compare", data).err()).contains("Say with --as-of");
  }

  private void put(String... keys) {
    List.of(keys).forEach(key -> client.put(bucket, PutOp.of(key, 1, "e")));
  }

  /** Returns a time of the log that is later than every write so far. */
  private Instant beginInventory() {
    String clock = cluster.newBucket();
    Instant asOf = client.put(clock, PutOp.of("a", 1, "e")).modified().plusMillis(1);
    await().until(() -> client.put(clock, PutOp.of("a", 1, "e")).modified().isAfter(asOf));
    return asOf;
  }

  private Cli.Run compare(Instant asOf, String inventory) throws IOException {
    Path file = Files.writeString(dir.resolve("inventory.csv"), inventory);
    return cli.run("compare", file, "--bucket", bucket, "--as-of", asOf, "--state-dir", dir);
  }

  private boolean isComplete(String name) {
    return cli.ok("stat-bucket", name, "--json").json().path("complete").asBoolean();
  }
}
