package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.sleep;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;

/** Scripts run on the node's event loop, so one that sleeps is a pause of the node. */
class PipelinedWritesTest extends JsonFixture {
  private static final String BODY = "{\"bucket\":\"logs\",\"key\":\"k\"}";
  private static final Duration SHORT_PAUSE = Duration.ofSeconds(2);
  private static final String STAT = request("stat", "keep-alive");

  private final Socket caller = new Socket();

  @AfterEach
  void hangUp() throws IOException {
    caller.close();
  }

  /** The caller's kernel hands over what it has held only as the node makes room. */
  @Test
  void aWriteThatFollowsAnOldBacklogIsRefusedAndEndsTheConnection() throws IOException {
    node.script(
        _ -> {
          int served = node.requests.size();
          if (served == 1) {
            sleep(Limits.HTTP_WRITE_TIME);
          } else if (served <= 8) {
            write(served < 8 ? STAT : delete("keep-alive"));
            sleep(Duration.ofMillis(150));
          } else {
            write(request("stat", "close"));
          }
          return Replies.ok(1);
        });

    connect(endpoint);
    write(STAT + STAT);
    String responses = readUntilClosed();

    assertThat(node.ageNanos).as("ages of the writes that were begun").isEmpty();
    assertThat(node.requests).as("reads that were served").hasSize(8);
    assertThat(responses.substring(responses.lastIndexOf("HTTP/1.1")))
        .startsWith("HTTP/1.1 503")
        .contains("connection: close", "waited too long");
  }

  @Test
  @Tag("slow")
  void aConnectionThatHasBeenQuietSinceItsBacklogTakesWrites() throws Exception {
    CountDownLatch served = new CountDownLatch(2);
    node.script(
        _ -> {
          if (node.requests.size() == 1) {
            sleep(Limits.HTTP_WRITE_TIME);
          }
          served.countDown();
          return Replies.ok(1);
        });

    connect(endpoint);
    write(STAT + STAT);
    served.await();
    sleep(Duration.ofSeconds(3));
    write(delete("close"));

    assertThat(readUntilClosed()).doesNotContain("HTTP/1.1 503");
    assertThat(node.ageNanos).hasSize(1);
  }

  @Test
  @Tag("slow")
  void aSlowBodyIsNoBacklog() throws IOException {
    String request = delete("close");
    int bodyAt = request.length() - BODY.length();

    connect(endpoint);
    write(request.substring(0, bodyAt));
    for (int i = bodyAt; i < request.length(); i++) {
      sleep(Limits.HTTP_WRITE_TIME.dividedBy(BODY.length()));
      write(request.substring(i, i + 1));
    }

    assertThat(readUntilClosed()).startsWith("HTTP/1.1 200");
    assertThat(node.ageNanos.getFirst()).isLessThan(Limits.HTTP_WRITE_TIME.toNanos());
  }

  @Test
  void shortPausesWithinOneRequestAddUp() throws IOException {
    String request = delete("close");
    int bodyAt = request.length() - BODY.length();

    connectPausingBefore(List.of(request.substring(bodyAt).split("(?<=\\G..)")));
    write(request.substring(0, bodyAt));

    assertThat(readUntilClosed()).startsWith("HTTP/1.1 503").contains("waited too long");
    assertThat(node.requests).isEmpty();
  }

  @Test
  @Tag("slow")
  void shortPausesBetweenPromptAnswersDoNotAddUp() throws IOException {
    List<String> requests = new ArrayList<>(Collections.nCopies(14, delete("keep-alive")));
    requests.add(delete("close"));

    connectPausingBefore(requests);
    write(STAT);

    assertThat(readUntilClosed()).doesNotContain("HTTP/1.1 503");
    assertThat(node.ageNanos).hasSize(requests.size());
  }

  @Test
  void aCallerThatReadsLateGetsEveryResponseBeforeTheClose() throws Exception {
    int answered = 100;
    CountDownLatch served = new CountDownLatch(answered);
    node.script(
        _ -> {
          served.countDown();
          return Replies.ok(1);
        });

    caller.setReceiveBufferSize(1);
    connect(endpoint);
    write(delete("keep-alive").repeat(answered - 1) + delete("close") + STAT);
    served.await();
    for (int i = 0; i < 5; i++) {
      sleep(Duration.ofMillis(100));
      write(delete("keep-alive"));
    }

    assertThat(readUntilClosed().split("HTTP/1.1 200")).hasSize(1 + answered);
    assertThat(node.requests).hasSize(answered);
  }

  @Test
  void aPauseJustAfterAResponseIsPartOfTheNextWritesTime() throws IOException {
    ChannelOutboundHandlerAdapter pauseOnceSent =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {
            context.flush();
            context.pipeline().remove(this);
            PipelinedWritesTest.this.write(delete("close"));
            sleep(SHORT_PAUSE);
          }
        };
    JsonApi api = new JsonApi(node, credentials, new PrometheusRegistry());

    connect(
        node.listen((pipeline, budget) -> api.install(pipeline.addLast(pauseOnceSent), budget)));
    write(STAT);
    String responses = readUntilClosed();

    assertThat(node.ageNanos).allMatch(age -> age >= SHORT_PAUSE.toNanos(), "counts the pause");
    assertThat(responses.split("HTTP/1.1 ")).as("two responses").hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stat", "delete"})
  void aPipelinedWriteIsAsOldAsItsRequest(String ahead) throws IOException {
    Duration each = Limits.HTTP_WRITE_TIME.dividedBy(50);
    node.script(
        _ -> {
          sleep(each);
          return Replies.ok(1);
        });

    String responses =
        ScriptedNode.raw(endpoint, request(ahead, "keep-alive").repeat(54) + delete("close"));

    assertThat(node.requests).hasSizeLessThan(55);
    assertThat(responses.substring(responses.lastIndexOf("HTTP/1.1")))
        .startsWith("HTTP/1.1 503")
        .contains("waited too long");
    for (int i = 0; i < node.ageNanos.size(); i++) {
      assertThat(node.ageNanos.get(i)).isGreaterThanOrEqualTo(i * each.toNanos());
    }
  }

  @Test
  @Tag("slow")
  void aShortPipelineThatIsKeptFullNeverGrowsOld() throws IOException {
    int depth = 3;
    int all = 110;
    node.script(
        _ -> {
          int sent = node.requests.size() + depth;
          if (sent <= all) {
            write(delete(sent < all ? "keep-alive" : "close"));
          }
          sleep(Limits.HTTP_WRITE_TIME.dividedBy(100));
          return Replies.ok(1);
        });

    connect(endpoint);
    write(delete("keep-alive").repeat(depth));

    assertThat(readUntilClosed()).doesNotContain("HTTP/1.1 503");
    assertThat(node.ageNanos).hasSize(all);
    assertThat(node.ageNanos.getLast()).isLessThan(Limits.HTTP_WRITE_TIME.toNanos());
  }

  /** Each read makes room for the next piece, which then waits through a pause of the node. */
  private void connectPausingBefore(List<String> pieces) throws IOException {
    Queue<String> held = new ArrayDeque<>(pieces);
    ChannelInboundHandlerAdapter pauses =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            if (!held.isEmpty()) {
              write(held.remove());
              sleep(Duration.ofMillis(400));
            }
          }
        };
    JsonApi api = new JsonApi(node, credentials, new PrometheusRegistry());
    connect(node.listen((pipeline, budget) -> api.install(pipeline.addLast(pauses), budget)));
  }

  private void connect(URI to) throws IOException {
    caller.setSoTimeout(60_000);
    caller.setTcpNoDelay(true);
    caller.connect(new InetSocketAddress(to.getHost(), to.getPort()));
  }

  private void write(String bytes) {
    try {
      caller.getOutputStream().write(bytes.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readUntilClosed() throws IOException {
    return new String(caller.getInputStream().readAllBytes(), UTF_8);
  }

  private static String delete(String connection) {
    return request("delete", connection);
  }

  private static String request(String operation, String connection) {
    return """
    POST /v1/%s HTTP/1.1\r
    Host: localhost\r
    Connection: %s\r
    Content-Type: application/json\r
    Content-Length: %d\r
    \r
    %s\
    """
        .formatted(operation, connection, BODY.length(), BODY);
  }
}
