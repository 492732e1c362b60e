package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.storage.Disk;
import quarry.meta.storage.checkpoint.StateFolder;

/** {@code load}, with {@code import} into a running cluster as its model. */
@Tag("slow")
class LoadTest {
  private static final String AS_OF = "--as-of=2026-01-01T00:00:00Z";
  private static final List<String> BUCKETS = List.of("aaa", "aaa-b", "aaa.b", "zzz");

  @TempDir Path temp;

  @Test
  void itGivesWhatAnImportGivesAndLedgerviewFollows() throws Exception {
    List<Object> files = randomFiles(5, 40_000);
    Path dir = temp.resolve("loaded");
    Cli.Run loaded = Cli.PLAIN.run(load(dir, files));

    LocalCluster model =
        start(new ClusterSpec(temp.resolve("model")).voters(1).listeners(0).withoutLedgerview());
    LocalCluster cluster = start(new ClusterSpec(dir));
    try (QuarryClient expected = QuarryClient.builder(model.describe().addresses()).build();
        QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      Cli.Run imported =
          new Cli(temp.resolve("model")).run(with(files, "import", "--json", "--state-dir", temp));
      assertThat(loaded.code()).as(loaded.err()).isEqualTo(imported.code()).isEqualTo(2);
      for (String count : List.of("written", "superseded", "unsettled", "bad")) {
        assertThat(loaded.json().get(count).asLong())
            .as(count)
            .isPositive()
            .isEqualTo(imported.json().get(count).asLong());
      }
      for (String bucket : BUCKETS) {
        assertThat(records(client, bucket)).isEqualTo(records(expected, bucket));
        BucketRecord described = client.describeBucket(bucket).value().toRecord();
        assertThat(described.getTotals())
            .isEqualTo(expected.describeBucket(bucket).value().toRecord().getTotals());
        assertThat(client.statBucket(bucket).orElseThrow().complete()).isFalse();
      }
      ObjectInfo first = OperationsTest.objects(client, "aaa").getFirst();
      client.put("aaa", PutOp.of(first.key(), 1, "new").ifVersion(first.version()));
      assertThat(client.stat("aaa", first.key()).object().orElseThrow().version())
          .isGreaterThan(first.version());
      new Cli(dir).ok("ledgerview", "verify");
    } finally {
      model.discard();
      cluster.discard();
    }
  }

  @Test
  void anOlderListingUndoesNothingThatWasLoaded() throws Exception {
    Path dir = temp.resolve("loaded");
    String header = "bucket,key,size,etag,modified,isDeleteMarker\n";
    Path newer =
        Files.writeString(temp.resolve("a.csv"), header + "aaa,k,5,e,2020-01-01T10:00:30Z,");
    Path older =
        Files.writeString(temp.resolve("b.csv"), header + "aaa,k,,,2020-03-01T10:00:30Z,true");
    Cli.PLAIN.ok(load(dir, List.of(newer)));
    LocalCluster cluster = start(new ClusterSpec(dir).withoutLedgerview());
    try {
      Cli cli = new Cli(dir);
      assertThat(
              cli.run("import", older, "--as-of=2020-04-01T00:00:00Z", "--state-dir", temp).out())
          .contains("Imported 0 objects;", "1 unsettled");
      cli.ok("migration", "begin", "aaa");
      assertThat(cli.ok("import", older, "--as-of=" + Instant.now(), "--state-dir", temp).out())
          .contains("1 delete markers");
    } finally {
      cluster.discard();
    }
  }

  @Test
  void anExportKeepsItsBucketsOwnersAndClasses() throws Exception {
    Path dir = temp.resolve("first");
    Path csv =
        Files.writeString(
            temp.resolve("a.csv"), "bucket,key,size,etag,storageClass\naaa,k,5,e,TAPE\n");
    Cli.PLAIN.ok(load(dir, List.of(csv, "--storage-class=TAPE")));
    Path export = temp.resolve("all.jsonl");
    LocalCluster first = start(new ClusterSpec(dir).withoutLedgerview());
    try {
      new Cli(dir).ok("mb", "empty");
      new Cli(dir).ok("update-bucket", "aaa", "--owner", "ann", "--quota-objects", 1);
      new Cli(dir).ok("export", export);
    } finally {
      first.discard();
    }
    Cli.PLAIN.ok(load(dir, List.of(export)));

    LocalCluster second = start(new ClusterSpec(dir).withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(second.describe().addresses()).build()) {
      assertThat(client.describeBucket("aaa").value().toRecord().getConfig().getOwner())
          .isEqualTo("ann");
      assertThatThrownBy(() -> client.put("aaa", PutOp.of("more", 1, "e")))
          .hasMessageContaining("quota");
      client.put("empty", PutOp.of("k", 1, "e").storageClass("TAPE"));
      assertThatThrownBy(() -> client.put("empty", PutOp.of("k", 1, "e").storageClass("TYPO")))
          .hasMessageContaining("no storage class");
    } finally {
      second.discard();
    }
  }

  @Test
  void nodesThatAreLoadedApartFormOneClusterAndTheListenerCopiesNothing() throws Exception {
    Path dir = temp.resolve("apart");
    List<Object> files = randomFiles(2, 1000);
    JsonNode expected = Cli.PLAIN.run(load(dir, files)).json();
    for (String node : List.of("voter-1", "voter-2", "listener-1")) {
      Disk.deleteTree(dir.resolve(node + "/data"));
    }
    Path listener = dir.resolve("listener-1/data");
    for (String voter : List.of("voter-1", "voter-2")) {
      Path spare = voter.equals("voter-1") ? listener : temp.resolve("spare");
      Object[] arguments =
          with(
              files,
              "load",
              AS_OF,
              "--json",
              "--config",
              dir.resolve(voter + "/node.json"),
              "--listener-dir",
              spare);
      assertThat(Cli.PLAIN.run(arguments).json()).isEqualTo(expected);
    }

    LocalCluster cluster = start(new ClusterSpec(dir).withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.put("aaa", PutOp.of("new", 1, "e"));
      assertThat(BUCKETS.stream().mapToLong(bucket -> records(client, bucket).size()).sum())
          .isEqualTo(expected.get("written").asLong() + 1);
      assertThat(StateFolder.liveIn(listener.resolve("state"))).hasFileName("runs-1");
    } finally {
      cluster.discard();
    }
  }

  @Test
  void badInputCreatesNothing() throws IOException {
    Path dir = temp.resolve("new");
    Path good = Files.writeString(temp.resolve("good.csv"), "bucket,key,size,etag\naaa,k,1,e\n");
    Map<String, String> errors =
        Map.of(
            "bucket,key,size\naaa,\"open,1\n", "not closed",
            "bucket,key,size\naaa,k,many\n", "Stopped at bad row",
            "bucket,key,size,etag,storageClass\naaa,k,1,e,TYPO\n", "Stopped at bad row");
    for (Map.Entry<String, String> each : errors.entrySet()) {
      Path bad = Files.writeString(temp.resolve("bad.csv"), each.getKey());
      Cli.Run run = Cli.PLAIN.run(load(dir, List.of(good, bad, "--max-bad-rows=0")));
      assertThat(run.code()).isNotZero();
      assertThat(run.err()).contains("bad.csv:2", each.getValue());
      assertThat(dir).doesNotExist();
    }
    assertThat(Cli.PLAIN.run("load", good, "--config", "node.json").err()).contains("--as-of");
  }

  @Test
  void aKilledLoadStartsNoClusterAndGivesTheSameRowsWhenRepeated() throws Exception {
    List<Object> files = randomFiles(3, 60_000);
    JsonNode whole = Cli.PLAIN.run(load(temp.resolve("whole"), files)).json();
    for (String sign : List.of("load.unfinished", "listener-1/data/state.new/runs-1/range-0")) {
      Path dir = Files.createTempDirectory(temp, "killed");
      String[] arguments = Stream.of(load(dir, files)).map(Object::toString).toArray(String[]::new);
      Process process =
          Commands.process(Commands.small(arguments))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInterval(Duration.ofMillis(2))
            .until(() -> Files.exists(dir.resolve(sign)));
      } finally {
        process.destroyForcibly().waitFor();
      }

      assertThatThrownBy(() -> start(new ClusterSpec(dir))).hasMessageContaining("did not finish");
      assertThat(Cli.PLAIN.run(load(dir, files)).json()).isEqualTo(whole);
    }
  }

  private static LocalCluster start(ClusterSpec spec) throws IOException, InterruptedException {
    return LocalCluster.start(spec.small());
  }

  private Object[] load(Path dir, List<Object> more) throws IOException {
    return with(
        more,
        "load",
        AS_OF,
        "--json",
        "--dir=" + dir,
        "--voters=2",
        "--listeners=1",
        "--base-port=" + LoopbackPorts.findFree(9),
        "--scratch=" + temp);
  }

  private static Object[] with(List<Object> last, Object... first) {
    return Stream.concat(Stream.of(first), last.stream()).toArray();
  }

  private static List<ObjectRecord> records(Session session, String bucket) {
    return session
        .listAll(ListQuery.of(bucket).fullRecords())
        .objects()
        .map(object -> object.record().toBuilder().clearVersion().build())
        .toList();
  }

  /** Keys repeat within and between the files, with older, newer and conflicting rows. */
  private List<Object> randomFiles(int count, int rows) throws IOException {
    Random random = new Random(count);
    List<Object> files = new ArrayList<>();
    for (int file = 0; file < count; file++) {
      StringBuilder text =
          new StringBuilder("bucket,key,size,etag,modifiedMs,storageClass,isDeleteMarker\n");
      for (int row = 0; row < rows; row++) {
        int key = random.nextInt(count * rows / 2);
        text.append(
            "%s,d%d/é%d,%s,e%d,%d,%s,%b\n"
                .formatted(
                    BUCKETS.get(random.nextInt(BUCKETS.size())),
                    key % 50,
                    key,
                    random.nextInt(5000) == 0 ? "many" : random.nextInt(3),
                    random.nextInt(3),
                    1_700_000_001_000L + 5000L * random.nextInt(20),
                    random.nextBoolean() ? "GLACIER" : "",
                    random.nextInt(20) == 0));
      }
      files.add(Files.writeString(temp.resolve(file + ".csv"), text));
    }
    return files;
  }
}
