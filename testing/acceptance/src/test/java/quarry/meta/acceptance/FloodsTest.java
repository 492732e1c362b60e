package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.ClosePin;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Floods a voter and a listener, each with the manual's smallest heap, with every operation on
 * every port.
 */
@Tag("slow")
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FloodsTest {
  /**
   * Adds the JSON and S3 ports, which take minutes, and have run too seldom to be known as steady.
   * Set it when you change what they hold. See journal/bugs/delete-objects-is-not-paid-for.md.
   */
  private static final String HTTP_FLOODS = "floods.http";

  private static final int CONNECTIONS = 32;
  private static final int REQUESTS_PER_CONNECTION = 64;
  private static final int HTTP_REQUESTS_PER_CONNECTION = 2;
  private static final int BYTES_PER_CONNECTION = 2 << 20;

  /** Then the callers vanish, with whatever they still have in flight. */
  private static final int FLOOD_SECONDS = 2;

  private final LocalCluster cluster;
  private final WorstShapes shapes;
  private final ClusterFile.Node voter;
  private @Nullable HttpShapes httpShapes;

  FloodsTest() throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "floods-");
    cluster =
        LocalCluster.start(
            new ClusterSpec(dir)
                .voters(1)
                .listeners(1)
                .small()
                .withoutLedgerview()
                .logRetention(512L << 20)
                .jvmFlags(id -> List.of(id.startsWith("listener") ? "-Xmx64m" : "-Xmx256m")));
    voter = cluster.describe().nodes().getFirst();
    try (NativeSocket leader = connect(voter)) {
      shapes = new WorstShapes(leader);
    } catch (IOException | AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  @AfterAll
  void stop() throws IOException {
    cluster.discard();
  }

  @Order(1)
  @ParameterizedTest
  @EnumSource
  void bothLiveThroughAnOperationAndServeAnotherCaller(Request.OperationCase operation)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : cluster.describe().nodes()) {
      Reply pinned =
          awaitAnswer(
              node, Request.newBuilder().setOpenPin(OpenPin.newBuilder().setLeaseMs(300_000)));
      long pin = Pin.parseFrom(pinned.getBody()).getPinId();
      for (IntFunction<Request.Builder> shape : shapes.of(operation, pin)) {
        if (operation != Request.OperationCase.OPERATION_NOT_SET) {
          assertThat(Validation.check(shape.apply(0).build())).isNull();
        }
        flood(node, shape);
      }
      awaitAnswer(node, Request.newBuilder().setClosePin(ClosePin.newBuilder().setPinId(pin)));
    }
  }

  @Order(2)
  @EnabledIfSystemProperty(named = HTTP_FLOODS, matches = "true")
  @ParameterizedTest
  @MethodSource("jsonOperations")
  void bothLiveThroughAJsonOperationAndServeAnotherCaller(String operation) throws Exception {
    for (ClusterFile.Node node : cluster.describe().nodes()) {
      Reply pinned =
          awaitAnswer(
              node, Request.newBuilder().setOpenPin(OpenPin.newBuilder().setObjectModel(true)));
      long pin = Pin.parseFrom(pinned.getBody()).getPinId();
      for (HttpRequest request :
          httpShapes().of(operation, node, HexFormat.of().toHexDigits(pin))) {
        try (HttpClient http = newHttpClient()) {
          floodOverHttp(
              () -> assertIsUnderstood(http.send(request, FloodsTest::keepIfInvalid).body()));
        }
      }
      awaitAnswer(node, Request.newBuilder().setClosePin(ClosePin.newBuilder().setPinId(pin)));
    }
  }

  /** Those that change the cluster are short, and the native flood has one. */
  static Stream<String> jsonOperations() throws IOException {
    String api = Files.readString(Path.of("../../docs/reference/openapi.yaml"));
    return Pattern.compile("(?m)^  /v1/(.+):$")
        .matcher(api)
        .results()
        .map(path -> path.group(1))
        .filter(
            name -> !name.matches("status|transfer-leader|reset-time|.*-(voter|storage-class)"));
  }

  @Order(3)
  @EnabledIfSystemProperty(named = HTTP_FLOODS, matches = "true")
  @ParameterizedTest
  @EnumSource
  void bothLiveThroughAnS3OperationAndServeAnotherCaller(HttpShapes.S3Operation operation)
      throws Exception {
    for (ClusterFile.Node node : cluster.describe().nodes()) {
      for (Consumer<S3Client> shape :
          httpShapes().of(operation, UploadIds.format(shapes.uploadId))) {
        try (S3Client s3 =
            S3Clients.to(cluster.describe(), node)
                .overrideConfiguration(
                    c ->
                        c.retryStrategy(AwsRetryStrategy.doNotRetry())
                            .addExecutionInterceptor(new DropBodies()))
                .build()) {
          floodOverHttp(() -> shape.accept(s3));
        }
      }
    }
  }

  @Order(3)
  @EnabledIfSystemProperty(named = HTTP_FLOODS, matches = "true")
  @Test
  void bothLiveThroughDeleteObjectsAndServeAnotherCaller() throws Exception {
    for (ClusterFile.Node node : cluster.describe().nodes()) {
      for (HttpRequest request : httpShapes().deleteObjects(cluster.describe(), node)) {
        try (HttpClient http = newHttpClient()) {
          Round call =
              () ->
                  assertThat(
                          http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                      .isIn(200, 503, 504);
          floodOverHttp(call);
        }
      }
    }
  }

  private HttpShapes httpShapes() throws IOException, InterruptedException {
    if (httpShapes == null) {
      httpShapes = new HttpShapes(voter);
    }
    return httpShapes;
  }

  private static HttpClient newHttpClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  private static HttpResponse.BodySubscriber<String> keepIfInvalid(HttpResponse.ResponseInfo head) {
    return head.statusCode() == 400
        ? HttpResponse.BodySubscribers.ofString(UTF_8)
        : HttpResponse.BodySubscribers.replacing("");
  }

  /** A request that is refused for its form would test nothing. */
  private static void assertIsUnderstood(String refusal) {
    if (refusal.contains("InvalidArgument")) {
      assertThat(refusal).contains("split it up");
    }
  }

  private void floodOverHttp(Round call) throws Exception {
    Callable<Boolean> caller =
        () -> {
          for (int i = 0; i < HTTP_REQUESTS_PER_CONNECTION; i++) {
            try {
              call.run();
            } catch (IOException | SdkException _) {
              // A node may refuse a greedy caller, or close its connection.
            }
          }
          return true;
        };
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> done : callers.invokeAll(Collections.nCopies(CONNECTIONS, caller))) {
        assertThat(done.get()).isTrue();
      }
    }
    assertAlive();
    serveAnotherCaller();
  }

  /** These come last, since they use the data up. The listener has to apply them. */
  @Order(4)
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KIND_NOT_SET")
  void bothLiveThroughAKindOfWriteAndServeAnotherCaller(Write.KindCase kind)
      throws IOException, InterruptedException {
    IntFunction<Write.Builder> shape = shapes.of(kind);
    assertThat(Validation.check(WorstShapes.request(shape.apply(0)).build())).isNull();
    flood(voter, i -> WorstShapes.request(shape.apply(i)));
  }

  /** This and the next depend on timing, so they count as skipped if the listener lives. */
  @Order(5)
  @Test
  @ExpectedToFail("journal/bugs/budgets-miss-what-requests-become.md")
  void theListenerLivesThroughLargeReadsBesideTheHeaviestBatches() throws Exception {
    ClusterFile.Node listener = cluster.describe().nodes().getLast();
    List<IntFunction<Request.Builder>> reads =
        Stream.of(
                Request.OperationCase.STAT_MANY,
                Request.OperationCase.LIST_OBJECTS,
                Request.OperationCase.LIST_UPLOADS,
                Request.OperationCase.LIST_BUCKETS,
                Request.OperationCase.READ_CHANGES,
                Request.OperationCase.OPEN_PIN,
                Request.OperationCase.SCAN)
            .flatMap(operation -> shapes.of(operation, 0).stream())
            .toList();

    besideTheHeaviestBatches(() -> burst(listener, i -> reads.get(i % reads.size()).apply(i)));
  }

  @Order(6)
  @Test
  @ExpectedToFail("journal/bugs/budgets-miss-what-requests-become.md")
  void theListenerLivesThroughLargeRepliesOnEveryPortBesideTheHeaviestBatches() throws Exception {
    ClusterFile.Node listener = cluster.describe().nodes().getLast();
    IntFunction<Request.Builder> statMany =
        shapes.of(Request.OperationCase.STAT_MANY, 0).getFirst();
    try (HttpFlood http = new HttpFlood(cluster.describe(), listener)) {
      http.awaitAnswersOnBothPorts();
      besideTheHeaviestBatches(() -> burst(listener, statMany));
    }
  }

  /** Parsing the replies would take far longer than the node takes to make them. */
  private static final class DropBodies implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
        Context.ModifyHttpResponse response, ExecutionAttributes attributes) {
      try (InputStream body = response.responseBody().orElseGet(InputStream::nullInputStream)) {
        body.transferTo(OutputStream.nullOutputStream());
        return Optional.of(InputStream.nullInputStream());
      } catch (IOException e) {
        throw SdkClientException.create("the reply was cut short", e);
      }
    }
  }

  private interface Round {
    void run() throws IOException, InterruptedException;
  }

  private void besideTheHeaviestBatches(Round reads) throws IOException, InterruptedException {
    AtomicInteger batches = new AtomicInteger();
    try (ExecutorService writer = Executors.newSingleThreadExecutor();
        NativeSocket socket = connect(voter)) {
      var _ =
          writer.submit(
              () -> {
                while (true) {
                  Reply reply = socket.ask(WorstShapes.request(shapes.incompressibleBatch()));
                  batches.addAndGet(reply.getError() == ErrorCode.OK ? 1 : 0);
                }
              });
      for (int round = 0; round < 10; round++) {
        reads.run();
      }
    }
    abort("this time the listener lived through " + batches + " batches");
  }

  private void flood(ClusterFile.Node node, IntFunction<Request.Builder> shape)
      throws IOException, InterruptedException {
    burst(node, shape);
    serveAnotherCaller();
  }

  private void burst(ClusterFile.Node node, IntFunction<Request.Builder> shape)
      throws IOException, InterruptedException {
    List<Request[]> packets = new ArrayList<>();
    for (int connection = 0; connection < CONNECTIONS; connection++) {
      packets.add(packet(shape, connection * REQUESTS_PER_CONNECTION));
    }
    List<NativeSocket> sockets = new ArrayList<>();
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (Request[] packet : packets) {
          NativeSocket socket = connect(node);
          sockets.add(socket);
          callers.execute(() -> call(socket, packet));
        }
        callers.shutdown();
        var _ = callers.awaitTermination(FLOOD_SECONDS, TimeUnit.SECONDS);
      } finally {
        for (NativeSocket socket : sockets) {
          socket.close();
        }
        assertAlive();
      }
    }
  }

  private void serveAnotherCaller() {
    Put.Builder put = Put.newBuilder();
    put.getRecordBuilder().setKey(ByteString.copyFromUtf8("other")).setEtag("e");
    awaitAnswer(
        voter, WorstShapes.request(Write.newBuilder().setBucket(WorstShapes.FULL).setPut(put)));
    Stat.Builder stat =
        Stat.newBuilder().setBucket(WorstShapes.FULL).setKey(put.getRecord().getKey());
    for (ClusterFile.Node each : cluster.describe().nodes()) {
      awaitAnswer(each, Request.newBuilder().setStat(stat));
    }
  }

  private static Request[] packet(IntFunction<Request.Builder> shape, int first) {
    List<Request> requests = new ArrayList<>();
    for (int bytes = 0;
        requests.size() < REQUESTS_PER_CONNECTION && bytes < BYTES_PER_CONNECTION; ) {
      requests.add(shape.apply(first + requests.size()).setId(requests.size() + 1L).build());
      bytes += requests.getLast().getSerializedSize();
    }
    return requests.toArray(Request[]::new);
  }

  private static void call(NativeSocket socket, Request[] requests) {
    try {
      socket.send(requests);
      for (int i = 0; i < requests.length; i++) {
        socket.receive();
      }
    } catch (IOException _) {
      // A node may close a greedy caller's connection, and so does the flood's end.
    }
  }

  private Reply awaitAnswer(ClusterFile.Node node, Request.Builder request) {
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(2))
        .failFast(this::assertAlive)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              try (NativeSocket other = connect(node)) {
                return other.ask(request);
              }
            },
            reply -> reply.getError() == ErrorCode.OK);
  }

  private void assertAlive() throws IOException {
    for (ChildProcess node : cluster.processes()) {
      assertThat(node.isAlive()).as("%s: %s", node.id(), Files.readString(node.log())).isTrue();
    }
  }

  private static NativeSocket connect(ClusterFile.Node node) throws IOException {
    return new NativeSocket(SocketFactory.getDefault(), node.address());
  }
}
