package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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

/** Floods a voter and a listener, each with the manual's smallest heap, with every operation. */
@Tag("slow")
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FloodsTest {
  private static final int CONNECTIONS = 32;
  private static final int REQUESTS_PER_CONNECTION = 64;
  private static final int BYTES_PER_CONNECTION = 2 << 20;

  /** Then the callers vanish, with whatever they still have in flight. */
  private static final int FLOOD_SECONDS = 2;

  private final LocalCluster cluster;
  private final WorstShapes shapes;
  private final ClusterFile.Node voter;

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

  /** These come last, since they use the data up. The listener has to apply them. */
  @Order(2)
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KIND_NOT_SET")
  void bothLiveThroughAKindOfWriteAndServeAnotherCaller(Write.KindCase kind)
      throws IOException, InterruptedException {
    IntFunction<Write.Builder> shape = shapes.of(kind);
    assertThat(Validation.check(WorstShapes.request(shape.apply(0)).build())).isNull();
    flood(voter, i -> WorstShapes.request(shape.apply(i)));
  }

  /** This and the next depend on timing, so they count as skipped if the listener lives. */
  @Order(3)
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

  @Order(4)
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
