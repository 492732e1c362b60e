package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import quarry.meta.cli.Main;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;

/** Every position that is handed out can be resumed from, with no change lost. */
@ExtendWith(SharedCluster.Extension.class)
class SavedPositionsTest {
  private final SharedCluster cluster;
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;

  SavedPositionsTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void aWatchResumesFromEachLineWithTheNext() {
    long start = client.readIndex();
    client.batch(bucket, List.of(put("a"), put("b"), put("c")));
    client.rename(bucket, "a", "d");
    client.put(bucket, put("e"));
    List<JsonNode> lines = watch(start, 6);

    assertThat(lines).hasSize(6);
    for (int seen = 1; seen < lines.size(); seen++) {
      assertThat(watch(lines.get(seen - 1).path("cursor").asText(), lines.size() - seen))
          .isEqualTo(lines.subList(seen, lines.size()));
    }
    // A reader of whole entries gets the rename again, rather than half of it.
    Cursor inside = Cursor.parse(lines.get(3).path("cursor").asText());
    assertThat(client.changesAfter(inside).next(Duration.ZERO).getFirst().getChangesList())
        .hasSize(2);
  }

  @Test
  void aWatchOfAQuietBucketShowsHowFarItHasGot() {
    String busy = cluster.newBucket();
    String[] arguments =
        "watch %s --json --limit 1 --after %d --trust-index --dir %s"
            .formatted(bucket, client.readIndex(), cluster.dir())
            .split(" ");
    StringWriter out = new StringWriter();
    PrintWriter unread = new PrintWriter(new StringWriter());
    var watch =
        CompletableFuture.supplyAsync(() -> Main.run(new PrintWriter(out), unread, arguments));
    long elsewhere = client.put(busy, put("a")).index();

    await().atMost(Duration.ofMinutes(1)).until(() -> out.toString().endsWith("\n"));
    client.put(bucket, put("b"));

    assertThat(watch.join()).isZero();
    JsonNode progress = new Cli.Run(0, out.toString(), "").jsonLines().getFirst();
    String cursor = progress.path("cursor").asText();
    assertThat(progress.path("kind").asText()).isEqualTo("progress");
    assertThat(Cursor.parse(cursor).index()).isGreaterThanOrEqualTo(elsewhere);
    assertThat(watch(cursor, 1).getFirst().path("key").asText()).isEqualTo("b");
  }

  @Test
  void jsonGivesACursorWithEachPinAndPage() {
    ClusterFile.Node node = cluster.describe().listeners().getFirst();
    JsonNode pin = ReadSite.post(node, "open-pin", Map.of("leaseMs", 1));
    client.put(bucket, put("a"));

    JsonNode page = ReadSite.post(node, "changes", Map.of("cursor", pin.path("cursor")));

    assertThat(page.findValuesAsText("bucket")).contains(bucket);
    assertThat(List.of(pin, page))
        .allMatch(reply -> reply.path("clusterId").asText().equals(client.clusterId()));
    Cursor next = Cursor.parse(page.path("cursor").asText());
    assertThat(next.index()).isEqualTo(page.path("lastIndex").asLong());
    assertThat(next.historyId()).isNotZero().isEqualTo(client.historyId());
    JsonNode both = ReadSite.post(node, "changes", Map.of("cursor", next.token(), "afterIndex", 1));
    assertThat(both.path("error").asText()).isEqualTo("InvalidArgument");
  }

  @Test
  void aBareIndexIsTakenOnlyFromACallerWhoVouchesForIt() {
    ClusterFile.Node node = cluster.describe().listeners().getFirst();
    long index = client.put(bucket, put("a")).index() - 1;

    JsonNode bare = ReadSite.post(node, "changes", Map.of("afterIndex", index));
    assertThat(bare.path("error").asText()).isEqualTo("InvalidArgument");
    assertThat(bare.path("message").asText()).contains("cursor", "trustIndex");
    JsonNode vouched =
        ReadSite.post(node, "changes", Map.of("afterIndex", index, "trustIndex", true));
    assertThat(vouched.findValuesAsText("bucket")).contains(bucket);

    assertThat(cli.run("watch", bucket, "--after", index, "--limit", 1).err())
        .contains("--trust-index");
    assertThat(watch(index, 1).getFirst().path("key").asText()).isEqualTo("a");
  }

  @Test
  void theFirstCursorThatWatchShowsHasTheLogsHash() {
    String said = cli.ok("watch", bucket, "--limit", 0).err().strip();
    assertThat(Cursor.parse(said.substring(said.lastIndexOf(' ') + 1)).hash()).isNotZero();
  }

  @Test
  void anAsynchronousReadOfChangesIsRefusedInAnotherLog() {
    Cursor here;
    try (Snapshot snapshot = client.snapshot()) {
      here = snapshot.cursor();
    }
    Cursor other = new Cursor(here.clusterId(), here.historyId(), here.index(), here.hash() + 1);

    assertThat(client.async().readChanges(here, Duration.ZERO).join().index()).isPositive();
    assertThatThrownBy(() -> client.async().readChanges(other, Duration.ZERO).join())
        .cause()
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRONG_CLUSTER));
  }

  @Test
  void anEntryCarriesTheHashThatItsCursorNeeds() {
    Cursor before = client.cursor();
    client.put(bucket, put("a"));
    client.put(bucket, put("b"));
    ChangeStream stream = client.changesAfter(before);
    ChangeEntry first = stream.next(Duration.ZERO).getFirst();

    assertThat(first.getHash()).isNotZero();
    assertThat(client.changesAfter(stream.cursorAfter(first)).next(Duration.ZERO))
        .isNotEmpty()
        .allMatch(entry -> entry.getIndex() > first.getIndex());
  }

  private List<JsonNode> watch(Object after, int limit) {
    return cli.ok("watch", bucket, "--after", after, "--trust-index", "--limit", limit, "--json")
        .jsonLines();
  }

  private static PutOp put(String key) {
    return PutOp.of(key, 1, "e");
  }
}
