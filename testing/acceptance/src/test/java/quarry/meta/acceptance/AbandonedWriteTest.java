package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile.Node;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Limits;

/** An HTTP write that reaches a node's code late must not overwrite what came after it. */
@Tag("slow")
class AbandonedWriteTest {
  private static final long WAIT_MS = Limits.HTTP_WRITE_TIME.toMillis() + 500;

  @TempDir Path dir;
  private LocalCluster cluster;
  private Node voter;
  private Node listener;

  @BeforeEach
  void start() throws Exception {
    cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(1).withoutLedgerview().small());
    voter = cluster.describe().voters().getFirst();
    listener = cluster.describe().listeners().getFirst();
    assertThat(statusOf(send(listener, "create-bucket", "", "{'bucket':'logs'}"))).isEqualTo(200);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.discard();
  }

  @Test
  void writesThatLayInAPausedNodesSocketsAreNotCarriedOut() throws Exception {
    List<String> keys = List.of("closed", "open", "long-0");
    cluster.process(listener.id()).pause();
    send(listener, "put", "", put("closed", "old")).close();
    Socket open = send(listener, "put", "", put("open", "old"));
    send(listener, "batch", "", batchLongerThanAReceiveBuffer()).close();
    Thread.sleep(WAIT_MS);
    for (String key : keys) {
      assertThat(statusOf(send(voter, "put", "", put(key, "new")))).isEqualTo(200);
    }

    cluster.process(listener.id()).resume();
    int status = statusOf(open);
    Thread.sleep(WAIT_MS);

    assertThat(keys.stream().map(this::etagOf)).containsExactly("new", "new", "new");
    assertThat(status).isEqualTo(503);
    assertThat(statusOf(send(listener, "put", "", put("fresh", "new")))).isEqualTo(200);
  }

  @Test
  void aWriteThatWasHeldOnTheWayPastItsDeadlineIsRefused() throws Exception {
    long now = System.currentTimeMillis();

    assertThat(statusOf(send(listener, "put", deadline(now + 600_000), put("k", "new"))))
        .isEqualTo(200);
    assertThat(statusOf(send(listener, "put", deadline(now), put("k", "old")))).isEqualTo(503);
    assertThat(statusOf(send(listener, "put", deadline(now / 1000), put("k", "old"))))
        .as("seconds in place of milliseconds")
        .isEqualTo(400);
    assertThat(etagOf("k")).isEqualTo("new");
  }

  private String etagOf(String key) {
    try (QuarryClient client = QuarryClient.builder(List.of(voter.address())).build()) {
      return client.stat("logs", key).object().orElseThrow().etag();
    }
  }

  private static String deadline(long millis) {
    return "x-quarry-deadline: " + millis + "\r\n";
  }

  private static String put(String key, String etag) {
    return "{'bucket':'logs','key':'%s','size':1,'etag':'%s'}".formatted(key, etag);
  }

  private static String batchLongerThanAReceiveBuffer() {
    String op = "{'op':'put','key':'long-%d','size':1,'etag':'old'}" + " ".repeat(200);
    return IntStream.range(0, 1000)
        .mapToObj(op::formatted)
        .collect(joining(",", "{'bucket':'logs','ops':[", "]}"));
  }

  private static Socket send(Node node, String operation, String headers, String json)
      throws IOException {
    URI http = URI.create(node.http());
    Socket socket = new Socket();
    socket.setSendBufferSize(1 << 20);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(http.getHost(), http.getPort()));
    String request =
        """
        POST /v1/%s HTTP/1.1\r
        Host: localhost\r
        Content-Type: application/json\r
        Content-Length: %d\r
        %s\r
        %s\
        """
            .formatted(operation, json.length(), headers, json.replace('\'', '"'));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static int statusOf(Socket socket) throws IOException {
    try (var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
      return Integer.parseInt(
          in.readLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200".length()));
    }
  }
}
