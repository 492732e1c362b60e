package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile.Node;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Limits;

/** An HTTP write that reaches a node's code late must not overwrite what came after it. */
@Tag("slow")
class AbandonedWriteTest {
  private static final long WAIT_MS = Limits.HTTP_WRITE_TIME.toMillis() + 500;
  private static final String STAT = "{'bucket':'logs','key':'warm'}";
  private static final Pattern RESPONSE_HEAD =
      Pattern.compile("(?is)HTTP/1.1 (\\d+).*content-length: (\\d+)");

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
  void laterRequestsOnItsConnectionDoNotMakeAWriteFresh() throws Exception {
    List<String> keys = List.of("unaccepted", "used", "second");
    try (Socket used = send(listener, "put", "", put("warm", "new"))) {
      assertThat(nextStatus(used)).isEqualTo(200);
      cluster.process(listener.id()).pause();
      try (Socket unaccepted = send(listener, "put", "", put("unaccepted", "old"))) {
        send(used, "put", "", put("used", "old"));
        send(used, "put", "", put("second", "old"));
        Thread.sleep(WAIT_MS);
        for (String key : keys) {
          assertThat(statusOf(send(voter, "put", "", put(key, "new")))).isEqualTo(200);
        }
        send(used, "stat", "", STAT);
        send(unaccepted, "stat", "", STAT);

        cluster.process(listener.id()).resume();
        List<Integer> statuses = List.of(nextStatus(unaccepted), nextStatus(used));
        assertThatIOException()
            .as("the connection ends with the first refusal")
            .isThrownBy(() -> nextStatus(used))
            .isNotInstanceOf(SocketTimeoutException.class);

        assertThat(keys.stream().map(this::etagOf)).containsExactly("new", "new", "new");
        assertThat(statuses).containsOnly(503);
      }
    }
    try (Socket idle = send(listener, "put", "", put("warm", "newer"))) {
      assertThat(nextStatus(idle)).isEqualTo(200);
      Thread.sleep(WAIT_MS);
      send(idle, "put", "", put("fresh", "new"));
      send(idle, "put", "", put("fresh", "newer"));
      assertThat(List.of(nextStatus(idle), nextStatus(idle))).containsOnly(200);
    }
    assertThat(keys.stream().map(this::etagOf)).containsExactly("new", "new", "new");
  }

  /** More is in flight than one read takes, though each request waits only for a moment. */
  @Test
  void aPipelineThatNeverEmptiesItsSocketDoesNotGrowOld() throws Exception {
    int depth = 12;
    String padding = "User-Agent: " + "x".repeat(8000) + "\r\n";
    try (Socket pipeline = connect(voter)) {
      for (int i = 0; i < depth; i++) {
        send(pipeline, "put", padding, put("k", "new"));
      }
      long end = System.currentTimeMillis() + 2 * WAIT_MS;
      while (System.currentTimeMillis() < end) {
        assertThat(nextStatus(pipeline)).isEqualTo(200);
        send(pipeline, "put", padding, put("k", "new"));
      }
    }
  }

  @Test
  void aNodeThatCouldNotDateRequestsDoesNotStart() throws Exception {
    Path log = dir.resolve("without-epoll.log");
    List<String> command =
        Commands.build(
            null,
            "small",
            List.of("-Dio.netty.transport.noNative=true"),
            "node",
            "--config=" + dir.resolve(listener.id()).resolve("node.json"));
    cluster.process(listener.id()).kill();
    Process node =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(node.waitFor(MixedCluster.PATIENCE)).as("it has ended").isTrue();
    } finally {
      node.destroyForcibly().waitFor();
    }
    assertThat(log).content().contains("needs Linux and Netty's epoll library");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/abandoned-put-overwrites-later-write.md",
      withExceptions = AssertionError.class)
  void aWriteWithNoDeadlineThatWasHeldOnTheWayIsRefused() throws Exception {
    String held = put("k", "old");
    try (Socket proxy = connect(listener)) {
      Thread.sleep(WAIT_MS);
      assumeThat(statusOf(send(voter, "put", "", put("k", "new")))).isEqualTo(200);
      send(proxy, "put", "", held);
      nextStatus(proxy);
    }

    assertThat(etagOf("k")).isEqualTo("new");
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

  private static Socket connect(Node node) throws IOException {
    URI http = URI.create(node.http());
    Socket socket = new Socket();
    socket.setSendBufferSize(1 << 20);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(http.getHost(), http.getPort()));
    return socket;
  }

  private static Socket send(Node node, String operation, String headers, String json)
      throws IOException {
    Socket socket = connect(node);
    send(socket, operation, headers, json);
    return socket;
  }

  private static void send(Socket socket, String operation, String headers, String json)
      throws IOException {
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
  }

  private static int statusOf(Socket socket) throws IOException {
    try (socket) {
      return nextStatus(socket);
    }
  }

  /** Reads one response, and nothing of the next. */
  private static int nextStatus(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) in.readUnsignedByte());
    }
    Matcher parts = RESPONSE_HEAD.matcher(head);
    assertThat(parts.lookingAt()).as("%s", head).isTrue();
    in.skipNBytes(Long.parseLong(parts.group(2)));
    return Integer.parseInt(parts.group(1));
  }
}
