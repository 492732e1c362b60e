package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.acceptance.ReadSite.Ask;
import quarry.meta.acceptance.ReadTable.Kind;
import quarry.meta.acceptance.ReadTable.Row;
import quarry.meta.acceptance.ReadTable.Way;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.faults.inject.Network;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.NodeConfig;

/**
 * Holds every row of the {@link ReadTable} to P2, P3 and P5, on a follower, a listener that a voter
 * feeds and a listener below another. It says nothing of speed: no check depends on a delay.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class FreshnessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final NodeConfig.Tuning ONE_CHILD = new NodeConfig.Tuning(0, 0, 0, 0, 1, 0);
  private static final Part PART = Part.newBuilder().setNumber(1).setSize(1).setEtag("p").build();

  private final List<Row> rows = new ReadTable().rows;
  private final Network network = new Network();
  private final List<ReadSite> sites = new ArrayList<>();
  private final Queue<String> broken = new ConcurrentLinkedQueue<>();
  private final Path dir;
  private final LocalCluster cluster;
  private final QuarryClient client;
  private final Upload upload;

  FreshnessTest(@TempDir Path dir) throws IOException, InterruptedException {
    this.dir = dir;
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(3).listeners(4).small();
    cluster =
        LocalCluster.start(
            spec.withoutLedgerview()
                .advertise(network::proxy)
                .configure(config -> config.withTuning(ONE_CHILD)));
    client =
        QuarryClient.builder(cluster.describe().addresses()).timeout(Duration.ofSeconds(8)).build();
    client.withTimeout(PATIENCE).createBucket(ReadTable.BUCKET);
    client
        .withTimeout(PATIENCE)
        .uploads()
        .complete(beginUpload(), CompleteOp.of("e", List.of(PART)));
    upload = beginUpload();
    write();
  }

  @BeforeEach
  void awaitHealth() throws IOException, InterruptedException {
    cluster.awaitReady();
    broken.clear();
  }

  @AfterEach
  void closeSites() {
    sites.forEach(ReadSite::close);
    sites.clear();
  }

  @AfterAll
  void stop() throws IOException {
    client.close();
    cluster.discard();
    network.close();
  }

  @ParameterizedTest
  @EnumSource
  void everyOperationIsInTheTable(Way way) throws ReflectiveOperationException {
    Stream<String> tested = rows.stream().filter(row -> row.way() == way).map(Row::operation);
    Set<String> notReads = Objects.requireNonNull(ReadTable.NOT_READS.get(way));

    assertThat(Stream.concat(tested, notReads.stream()).distinct())
        .as("give a new read a row in ReadTable, and name anything else in its NOT_READS")
        .containsExactlyInAnyOrderElementsOf(operationsOf(way).distinct().toList());
  }

  @Test
  void aHealthyNodeAnswersEachReadWithAnIndexThatKeepsItsPromise() throws IOException {
    openSites();
    beginUpload(); // No pin may show it.
    long written = write();

    forEachCell(
        (row, site) -> {
          if (row.isPinned()) {
            long pin = row.way() == Way.JAVA ? site.snapshot.index() : site.pinIndex;
            require("at its pin", row, site, answer(row, site, Ask.DEFAULT) == pin);
          } else {
            require("P2", row, site, write() <= answer(row, site, Ask.DEFAULT));
          }
          switch (row.kind()) {
            case DEFAULT_OR_STALE ->
                require("P3", row, site, answer(row, site, new Ask(true, 0)) > 0);
            case IN_SESSION -> {
              long seen = write();
              require("P3", row, site, answer(row, site, new Ask(true, seen)) >= seen);
            }
            case PINNED_IN_SESSION ->
                require("P3", row, site, row.read().apply(site, new Ask(false, written)).isEmpty());
            case ALWAYS_DEFAULT, PINNED -> {}
          }
        },
        4);

    assertThat(broken).isEmpty();
  }

  @Test
  void nodesThatAreCutOffAnswerNoReadThatCouldMissAWrite() throws IOException {
    openSites();
    String follower = sites.getFirst().node.id();
    Set<String> outside =
        cluster.describe().voters().stream()
            .map(ClusterFile.Node::id)
            .filter(id -> !id.equals(follower))
            .collect(Collectors.toSet());
    Network.Rule cut =
        network.cut(
            (from, to) ->
                !from.equals(Network.CLIENTS)
                    && !to.equals(Network.CLIENTS)
                    && outside.contains(from) != outside.contains(to));
    try {
      long missed = write();
      // All at once, while the nodes are still within their lag limit.
      forEachCell(
          (row, site) -> {
            if (!row.isPinned()) {
              requireRefusal("P2", row, site, Ask.DEFAULT, missed);
            }
          },
          (row, site) -> {
            if (row.kind() == Kind.IN_SESSION) {
              requireRefusal("P3", row, site, new Ask(true, missed), missed);
            }
          });

      await()
          .atMost(PATIENCE)
          .until(() -> sites.stream().noneMatch(s -> status(s.node).getReady()));
      forEachCell(
          (row, site) ->
              requireRefusal(
                  "P5", row, site, new Ask(row.kind() != Kind.ALWAYS_DEFAULT, 0), missed),
          (_, _) -> {});
    } finally {
      network.heal(cut);
    }

    assertThat(broken).isEmpty();
  }

  private Stream<String> operationsOf(Way way) throws ReflectiveOperationException {
    return switch (way) {
      case NATIVE -> Stream.of(Request.OperationCase.values()).map(Enum::name);
      case JSON -> {
        ClusterFile.Node node = cluster.describe().nodes().getFirst();
        String known = ReadSite.post(node, "unknown", Map.of()).path("message").asText();
        yield Stream.of(known.replaceAll(".*\\[|].*", "").split(", "));
      }
      case JAVA ->
          Stream.concat(
              Stream.concat(methodsOf(Session.class), methodsOf(AsyncSession.class)),
              methodsOf(Snapshot.class).map(name -> "Snapshot." + name));
      case S3 ->
          Stream.of(Class.forName("quarry.meta.gateway.s3.Operation").getEnumConstants())
              .map(Object::toString);
      case COMMAND ->
          Cli.PLAIN
              .ok("--help")
              .out()
              .lines()
              .dropWhile(line -> !line.startsWith("Commands:"))
              .filter(line -> line.matches(" {2}[a-z].*"))
              .map(line -> line.strip().split(" ", 2)[0]);
    };
  }

  private static Stream<String> methodsOf(Class<?> type) {
    return Stream.of(type.getDeclaredMethods())
        .filter(method -> Modifier.isPublic(method.getModifiers()))
        .map(Method::getName);
  }

  /**
   * A follower and every listener, since listeners move. Three voters cannot feed four of them
   * here, so at any moment one is below another.
   */
  private void openSites() throws IOException {
    ClusterFile file = cluster.describe();
    ClusterFile.Node follower =
        file.voters().stream()
            .filter(node -> status(node).getRole().equals("follower"))
            .findFirst()
            .orElseThrow();
    for (ClusterFile.Node node :
        Stream.concat(Stream.of(follower), file.listeners().stream()).toList()) {
      sites.add(new ReadSite(file, node, client, upload, dir));
    }
    await("a listener below another")
        .atMost(PATIENCE)
        .until(
            () -> sites.stream().anyMatch(s -> status(s.node).getParent().startsWith("listener")));
  }

  private NodeStatus status(ClusterFile.Node node) {
    return client.admin().status(node.address());
  }

  private long write() {
    PutOp put = PutOp.of(ReadTable.KEY, 1, "e").body(ByteString.copyFromUtf8("x"));
    return client.withTimeout(PATIENCE).put(ReadTable.BUCKET, put).index();
  }

  private Upload beginUpload() {
    Uploads uploads = client.withTimeout(PATIENCE).uploads();
    Upload begun = uploads.begin(ReadTable.BUCKET, PutOp.of(ReadTable.PARTED, 0, ""));
    uploads.putPart(begun, PART);
    return begun;
  }

  /** A loaded machine may make a healthy node refuse for a moment. */
  private static long answer(Row row, ReadSite site, Ask ask) {
    return await(row + " is answered")
        .atMost(PATIENCE)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .until(() -> row.read().apply(site, ask), OptionalLong::isPresent)
        .orElseThrow();
  }

  /** A command may turn to the voters that were not cut off. */
  private void requireRefusal(String promise, Row row, ReadSite site, Ask ask, long missed) {
    OptionalLong index = row.read().apply(site, ask);
    boolean fromVoters = row.way() == Way.COMMAND && index.orElse(0) >= missed;
    require(promise, row, site, index.isEmpty() || fromVoters);
  }

  private void require(String promise, Row row, ReadSite site, boolean kept) {
    if (!kept) {
      broken.add(promise + ": " + row + " on " + site.node.id());
    }
  }

  private void forEachCell(BiConsumer<Row, ReadSite> one, BiConsumer<Row, ReadSite> other) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.of(one, other)
          .flatMap(check -> start(check, threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void forEachCell(BiConsumer<Row, ReadSite> check, int atOnce) {
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      start(check, threads).toList().forEach(CompletableFuture::join);
    }
  }

  private Stream<CompletableFuture<Void>> start(
      BiConsumer<Row, ReadSite> check, ExecutorService threads) {
    return rows.stream()
        .flatMap(
            row ->
                sites.stream()
                    .map(
                        site ->
                            CompletableFuture.runAsync(() -> check.accept(row, site), threads)));
  }
}
