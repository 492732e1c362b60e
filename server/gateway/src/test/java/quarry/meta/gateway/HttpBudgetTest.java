package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.StatResults;
import quarry.meta.protocol.wire.WriteResult;

/** What callers of a small node's HTTP port can make it hold. Time and bytes move when told to. */
class HttpBudgetTest {
  private static final String STAT = "{\"bucket\":\"logs\",\"key\":\"k\"}";
  private static final int LARGE = 16_000_000;

  private final Budget budget = new Budget(BudgetLimits.of(256 << 20, 64));
  private final ArrayDeque<Consumer<Reply>> unanswered = new ArrayDeque<>();
  private final TestCredentials credentials = new TestCredentials();
  private final JsonApi api =
      new JsonApi(call -> unanswered.add(call::finish), credentials, new PrometheusRegistry());

  @Test
  void aCallerWithoutACredentialIsRefusedAtItsHeadAndItsBodyIsNotKept() {
    EmbeddedChannel caller = connect();
    assertThat(send(caller, head("stat", "wrong", LARGE))).startsWith("HTTP/1.1 401");
    assertThat(send(caller, " ".repeat(LARGE - 1))).isEmpty();
    assertThat(budget.usedBytes()).isZero();
    assertThat(caller.isOpen()).isTrue();

    send(caller, " " + post("stat", STAT));
    assertThat(unanswered).isEmpty();
    assertThat(caller.isOpen()).isFalse();
  }

  @Test
  void aStalledUploadMakesWayForAnotherAfterASecond() {
    EmbeddedChannel stalled = connect();
    assertThat(send(stalled, head("batch", "writer", LARGE) + "{")).isEmpty();
    pass(stalled, 1);
    assertThat(stalled.isOpen()).isTrue();

    String second = head("batch", "writer", LARGE);
    assertThat(send(connect(), second)).startsWith("HTTP/1.1 503").contains("Unavailable");
    send(connect(), post("stat", STAT));
    assertThat(unanswered).hasSize(1);

    pass(stalled, 1);
    assertThat(stalled.isOpen()).isFalse();
    assertThat(budget.usedBytes()).isZero();
    assertThat(send(connect(), second)).isEmpty();
  }

  @Test
  void aShortBodyThatWouldParseIntoTooMuchIsRefusedUnparsed() {
    String body = "{\"bucket\":\"logs\",\"ops\":[" + "{},".repeat(400_000) + "{}]}";
    assertThat(send(connect(), post("batch", body)))
        .startsWith("HTTP/1.1 400")
        .contains("MiB of memory");
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void unfinishedHeadsHaveAPoolOfTheirOwnAndAMinute() {
    String unfinished = "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(3000);
    int kept = 0;
    for (EmbeddedChannel next = connect(); send(next, unfinished).isEmpty() && next.isOpen(); ) {
      kept++;
      next = connect();
    }
    assertThat(kept).isEqualTo(7);
    send(connect(), post("stat", STAT + " ".repeat(1_000_000)));
    assertThat(unanswered).hasSize(1);

    EmbeddedChannel slow = connect();
    send(slow, "GET /hea");
    pass(slow, 60);
    assertThat(slow.isOpen()).isTrue();
    pass(slow, 1);
    assertThat(slow.isOpen()).isFalse();
  }

  @Test
  void pipelinedRequestsWaitAsBytesAndAreAllAnswered() {
    EmbeddedChannel caller = connect();
    send(caller, post("stat", STAT).repeat(300));
    assertThat(caller.config().isAutoRead()).isFalse();
    for (int i = 1; i <= 300; i++) {
      assertThat(unanswered).hasSize(1);
      unanswered.remove().accept(Replies.ok(i));
      assertThat(send(caller, "")).startsWith("HTTP/1.1 200").contains("{\"index\":" + i + ",");
    }
    assertThat(caller.config().isAutoRead()).isTrue();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aCallerWithTooManyConnectionsIsToldSo() {
    for (int i = 0; i < budget.limits().clientConnections(); i++) {
      assertThat(send(connect(), post("stat", STAT))).isEmpty();
    }
    EmbeddedChannel extra = connect();
    assertThat(send(extra, post("stat", STAT)))
        .startsWith("HTTP/1.1 503")
        .contains("too many connections");
    assertThat(extra.isOpen()).isFalse();

    assertThat(send(connect(), post("delete", STAT))).as("a writer gets in").isEmpty();
    assertThat(unanswered).hasSize(budget.limits().clientConnections() + 1);
  }

  @Test
  void aTokenIsOneCallerHoweverItIsSpelt() {
    for (int i = 0; i < budget.limits().clientConnections(); i++) {
      send(connect(), head("stat", " ".repeat(i) + "writer", STAT.length()) + STAT);
    }
    assertThat(send(connect(), head("stat", "reader", STAT.length()) + STAT)).isEmpty();
    assertThat(unanswered).hasSize(budget.limits().clientConnections() + 1);
  }

  @Test
  void revokedKeysKeepNoPlacesButTheirConnectionsMayServeOthers() {
    EmbeddedChannel shared = connect();
    for (int i = 0; i < budget.limits().clientConnections(); i++) {
      credentials.holders.put("key" + i, _ -> true);
      send(i == 0 ? shared : connect(), head("stat", "key" + i, STAT.length()) + STAT);
      unanswered.remove().accept(Replies.ok(1));
    }
    assertThat(send(connect(), post("stat", STAT))).startsWith("HTTP/1.1 503");

    credentials.holders.keySet().removeAll(List.of("key0", "key1"));
    send(connect(), post("stat", STAT));
    send(shared, head("stat", "reader", STAT.length()) + STAT);
    assertThat(unanswered).hasSize(2);
    assertThat(send(connect(), post("stat", STAT))).startsWith("HTTP/1.1 503");
  }

  @Test
  void anEntryWithAMillionMetadataNamesIsTranslatedAChangeAtATime() {
    ObjectRecord.Builder record = ObjectRecord.newBuilder();
    for (int i = 0; i < 1024; i++) {
      record.addUserMetadataBuilder().setName("" + (char) ('a' + i / 40) + (char) ('0' + i % 40));
    }
    Change delete = Change.newBuilder().setBucket("logs").setBefore(record).build();

    String response = changes(Collections.nCopies(1000, delete));

    assertThat(response.substring(0, 12)).isEqualTo("HTTP/1.1 200");
    assertThat(response.split("\"kind\":\"delete\"", -1).length).isEqualTo(1001);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void anEntryWhoseEscapesOutgrowTheBudgetIsSentInPieces() throws IOException {
    String key = "\1".repeat(1024);
    Change change =
        Change.newBuilder().setBucket("logs").setKey(ByteString.copyFromUtf8(key)).build();

    String[] response = changes(Collections.nCopies(6000, change)).split("\r\n\r\n", 2);

    assertThat(response[0])
        .startsWith("HTTP/1.1 200")
        .contains("content-length: " + response[1].length());
    assertThat(response[1].length()).isGreaterThan((int) budget.limits().replyBytes());
    JsonNode page = new ObjectMapper().readTree(response[1]);
    assertThat(page.at("/entries/0/changes").findValuesAsText("key"))
        .hasSize(6000)
        .containsOnly(key);
    assertThat(page.has("cursor")).isTrue();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aResponseThatCouldNeverFitSaysSo() {
    StatResult.Builder found = StatResult.newBuilder();
    found.getRecordBuilder().addUserMetadataBuilder().setName("m").setValue("\1".repeat(5000));
    EmbeddedChannel caller = connect();
    String keys = String.join(",", Collections.nCopies(1000, "\"k\""));
    send(caller, post("stat-many", "{\"bucket\":\"logs\",\"keys\":[" + keys + "]}"));
    StatResults.Builder results =
        StatResults.newBuilder().addAllResults(Collections.nCopies(1000, found.build()));
    unanswered.remove().accept(Replies.ok(2, results.build()));

    assertThat(send(caller, ""))
        .startsWith("HTTP/1.1 503")
        .contains("too large for this node's heap");
    assertThat(budget.usedBytes()).isZero();
  }

  /** JSON takes six bytes for each of these characters, and the node has 32 MiB for replies. */
  @ParameterizedTest
  @CsvSource({"5400, previous", "5700, previousGone"})
  void aBatchIsAnsweredHoweverLargeItsDisplacedRecordsAre(int characters, String field) {
    StatResult.Builder previous = StatResult.newBuilder();
    previous
        .getRecordBuilder()
        .addUserMetadataBuilder()
        .setName("m")
        .setValue("\1".repeat(characters));
    WriteResult result =
        WriteResult.newBuilder()
            .addAllPrevious(Collections.nCopies(1000, previous.build()))
            .build();
    String ops =
        IntStream.range(0, 1000)
            .mapToObj("{\"op\":\"delete\",\"key\":\"k%d\"}"::formatted)
            .collect(Collectors.joining(","));
    EmbeddedChannel caller = connect();
    assertThat(
            send(
                caller,
                post(
                    "batch",
                    "{\"bucket\":\"logs\",\"returnPrevious\":true,\"ops\":[" + ops + "]}")))
        .isEmpty();

    unanswered.remove().accept(Replies.ok(2, result));

    String response = send(caller, "");
    assertThat(response.substring(0, Math.min(response.length(), 300)))
        .startsWith("HTTP/1.1 200")
        .contains("{\"index\":2,\"" + field + "\":");
    assertThat(caller.isOpen()).isTrue();
    assertThat(budget.usedBytes()).isZero();
  }

  private String changes(List<Change> changes) {
    EmbeddedChannel caller = connect();
    send(caller, post("changes", "{\"afterIndex\":1,\"trustIndex\":true}"));
    ChangeEntry.Builder entry = ChangeEntry.newBuilder().setIndex(2).addAllChanges(changes);
    unanswered.remove().accept(Replies.ok(2, ChangePage.newBuilder().addEntries(entry).build()));
    return send(caller, "");
  }

  private EmbeddedChannel connect() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    api.install(channel.pipeline(), ChannelBudgets.open(budget, channel));
    return channel;
  }

  private static String post(String operation, String body) {
    return head(operation, "writer", body.length()) + body;
  }

  private static String head(String operation, String token, int length) {
    return "POST /v1/%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n".formatted(operation, token)
        + "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n".formatted(length);
  }

  /** Returns what the node has written since the last call. */
  private static String send(EmbeddedChannel channel, String bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes.getBytes(ISO_8859_1)));
    StringBuilder written = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      written.append(part.toString(ISO_8859_1));
      part.release();
    }
    return written.toString();
  }

  private static void pass(EmbeddedChannel channel, int seconds) {
    for (long ms = 0; ms < seconds * 1000L; ms += BudgetLimits.TICK_MS) {
      channel.advanceTimeBy(BudgetLimits.TICK_MS, TimeUnit.MILLISECONDS);
      channel.runScheduledPendingTasks();
      channel.runPendingTasks();
    }
  }
}
