package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatMany;

/** A voter and a listener with 256 MiB heaps, among callers that ask for far more than that. */
@Tag("slow")
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SmallNodeTest {
  private static final String BUCKET = "full";
  private static final int GREEDY_CONNECTIONS = 40;

  private static final List<String> KEYS =
      IntStream.range(0, Limits.BATCH_KEYS)
          .mapToObj(i -> "%04d".formatted(i).repeat(Limits.KEY_BYTES / 4))
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<SocketChannel> sockets = new ArrayList<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final LocalCluster cluster;
  private final List<ClusterFile.Node> nodes;

  /** The leader may log the time between two batches, and such an entry makes a tiny page. */
  private final long beforeLastBatch;

  SmallNodeTest() throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "small-node-");
    cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(1).small().withoutLedgerview());
    nodes = cluster.describe().nodes();
    try (QuarryClient client = QuarryClient.connect(nodes.getFirst().address())) {
      client.createBucket(BUCKET);
      for (int i = 0; i < 2; i++) {
        client.batch(BUCKET, fullBatch());
      }
      beforeLastBatch = client.batch(BUCKET, fullBatch()).index() - 1;
    }
  }

  @AfterEach
  void everythingIsGivenBack() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    sockets.clear();
    for (ChildProcess node : cluster.processes()) {
      assertThat(node.isAlive()).as(Files.readString(node.log())).isTrue();
    }
    for (ClusterFile.Node node : nodes) {
      await().atMost(Duration.ofMinutes(1)).until(() -> metric(node, "budget_used_bytes") == 0);
    }
  }

  @AfterAll
  void stop() throws IOException {
    http.close();
    cluster.discard();
  }

  /** Each kind by itself, and then all together. */
  Stream<List<Request.Builder>> largeReads() {
    List<ByteString> keys = KEYS.stream().map(ByteString::copyFromUtf8).toList();
    List<Request.Builder> kinds =
        List.of(
            Request.newBuilder()
                .setStat(Stat.newBuilder().setBucket(BUCKET).setKey(keys.getFirst())),
            Request.newBuilder()
                .setStatMany(StatMany.newBuilder().setBucket(BUCKET).addAllKeys(keys)),
            Request.newBuilder().setListObjects(ListObjects.newBuilder().setBucket(BUCKET)),
            Request.newBuilder().setScan(Scan.newBuilder().setFullRecords(true).setMaxBytes(-1)),
            Request.newBuilder()
                .setReadChanges(ReadChanges.newBuilder().setAfterIndex(beforeLastBatch)));
    return Stream.concat(kinds.stream().map(List::of), Stream.of(kinds));
  }

  @ParameterizedTest(name = "reads {index}")
  @MethodSource("largeReads")
  void othersAreServedWhileManyCallersLeaveLargeRepliesUnread(List<Request.Builder> reads)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : nodes) {
      double refusals = shortages(node);
      double refusedReads = metric(node, "refused_reads_total");
      long floodedAt = flood(node, reads);
      long giveUpAt = floodedAt + MINUTES.toNanos(1);
      while (shortages(node) == refusals) {
        assertThat(System.nanoTime()).as("%s ran short in time", node.id()).isLessThan(giveUpAt);
        // A node that passes its lag limit for a moment refuses the whole flood, and needs no room.
        if (System.nanoTime() - floodedAt > SECONDS.toNanos(10)
            && metric(node, "refused_reads_total") >= refusedReads + GREEDY_CONNECTIONS) {
          refusedReads = metric(node, "refused_reads_total");
          floodedAt = flood(node, reads);
        }
        Thread.sleep(100);
      }
      assertServes(node);
    }
  }

  /** Returns when it was sent. */
  private long flood(ClusterFile.Node node, List<Request.Builder> reads) throws IOException {
    for (Request.Builder read : reads) {
      open(
          URI.create("native://" + node.address()),
          GREEDY_CONNECTIONS / reads.size(),
          flood(read.build()));
    }
    return System.nanoTime();
  }

  @Test
  void othersAreServedWhileUploadsStallAndIdleConnectionsPileUp() throws IOException {
    for (ClusterFile.Node node : nodes) {
      URI port = URI.create(node.http());
      for (int length : new int[] {16_000_000, 1_000_000, 60_000}) {
        String head =
            "POST /v1/batch HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n{"
                .formatted(length);
        open(port, 100, head.getBytes(US_ASCII));
      }
      int most = (int) metric(node, "max_connections");
      open(port, most, ("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(50)).getBytes(US_ASCII));
      assertServes(node);
      assertThat(metric(node, "connections")).isLessThanOrEqualTo(most);
      for (SocketChannel socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void theLargestJsonRequestsAndRepliesAreServedOrRefusedHoweverManyComeAtOnce() {
    String base64 = Base64.getEncoder().encodeToString(bytes(4096).toByteArray());
    String put =
        "{\"op\":\"put\",\"key\":\"%s\",\"size\":4096,\"etag\":\"e\",\"body\":\"%s\","
            + "\"userMetadata\":{\"m\":\""
            + "v".repeat(2047)
            + "\"}}";
    String batch = KEYS.stream().map(key -> put.formatted(key, base64)).collect(joining(","));
    String keys = KEYS.stream().collect(joining("\",\"", "[\"", "\"]"));
    for (ClusterFile.Node node : nodes) {
      List<HttpRequest> largest =
          List.of(
              post(node, "batch", "{\"bucket\":\"full\",\"ops\":[" + batch + "]}"),
              post(node, "stat-many", "{\"bucket\":\"full\",\"keys\":" + keys + "}"),
              post(
                  node, "changes", "{\"trustIndex\":true,\"afterIndex\":" + beforeLastBatch + "}"));
      for (HttpRequest request : largest) {
        var reply = http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        assertThat(reply.statusCode())
            .as("%s at %s: %.300s", request, node.id(), reply.body())
            .isEqualTo(200);
      }
      List<CompletableFuture<Integer>> crowd =
          IntStream.range(0, 45).mapToObj(i -> status(largest.get(i % 3))).toList();
      assertThat(crowd.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 503);
    }
  }

  /** A new client, so that it must find room for its connections too. */
  private void assertServes(ClusterFile.Node node) {
    try (QuarryClient client =
        QuarryClient.builder(List.of(node.address()))
            .readFrom(List.of(node.address()))
            .timeout(Duration.ofMinutes(1))
            .build()) {
      client.put(BUCKET, PutOp.of("~small", 1, "e"));
      assertThat(client.stat(BUCKET, "~small").exists()).isTrue();
      assertThat(client.list(ListQuery.of(BUCKET)).objects()).hasSize(Limits.PAGE_KEYS);
      assertThat(client.statMany(BUCKET, KEYS).value()).allMatch(found -> found.isPresent());
    }
  }

  private static byte[] flood(Request read) {
    ByteBuf frames = Unpooled.buffer();
    Frames.write(
        frames,
        Hello.newBuilder().setProtocolVersion(1).setNewestLevel(FormatLevel.NEWEST).build());
    for (int i = 0; i < 8000 && frames.readableBytes() < 2 << 20; i++) {
      Frames.writeWithId(frames, read, i);
    }
    return ByteBufUtil.getBytes(frames);
  }

  /** Sends as much as each socket takes at once, and never reads. */
  private void open(URI port, int count, byte[] bytes) throws IOException {
    for (int i = 0; i < count; i++) {
      SocketChannel socket =
          SocketChannel.open(new InetSocketAddress(port.getHost(), port.getPort()));
      sockets.add(socket);
      socket.configureBlocking(false);
      socket.write(ByteBuffer.wrap(bytes));
    }
  }

  private List<PutOp> fullBatch() {
    return KEYS.stream()
        .map(
            key ->
                PutOp.of(key, Limits.INLINE_BODY_BYTES, "e".repeat(Limits.ETAG_BYTES))
                    .body(bytes(Limits.INLINE_BODY_BYTES))
                    .location(bytes(Limits.LOCATION_BYTES))
                    .metadata("m", "v".repeat(Limits.USER_METADATA_BYTES - 1)))
        .toList();
  }

  private ByteString bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static HttpRequest post(ClusterFile.Node node, String operation, String body) {
    return HttpRequest.newBuilder(URI.create(node.http() + "/v1/" + operation))
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private CompletableFuture<Integer> status(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  private double shortages(ClusterFile.Node node) {
    return metric(node, "budget_refusals_total") + metric(node, "budget_evictions_total");
  }

  private double metric(ClusterFile.Node node, String name) {
    HttpRequest scrape = HttpRequest.newBuilder(URI.create(node.http() + "/metrics")).build();
    String prefix = "quarry_meta_" + name + " ";
    return http.sendAsync(scrape, HttpResponse.BodyHandlers.ofLines())
        .join()
        .body()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .sum();
  }
}
