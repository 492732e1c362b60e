package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.OK;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** A client that reads ten times a second, as thousands may at once. */
class SmallClientTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();

  private ScriptedCluster cluster = seededWith("v1", "v2", "v3");

  @Test
  void itAsksTwoSeedsAndThenKeepsOnlyTwoListeners() {
    cluster.start(STAT);
    assertThat(connected()).hasSize(2);

    readFor(31);

    assertThat(connected()).hasSize(2).allMatch(node -> node.name.startsWith("l"));
  }

  @Test
  void itNeverDialsALeaderThatIsNoSeed() {
    cluster = seededWith("l1", "l2", "v2");
    readFor(300);
    assertThat(cluster.node("v1").dials).isZero();
    assertThat(cluster.nodes.values().stream().mapToInt(node -> node.dials).sum()).isLessThan(12);
  }

  @Test
  void withoutListenersItReadsFromFollowersAlone() {
    cluster = new ScriptedCluster(0, RoutingOptions.of(List.of("v2")));
    assertThat(readFor(60)).allMatch(read -> read.code() == OK);
    assertThat(cluster.node("v1").dials).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"l1", "l2", "l3", "l4", "l5"})
  void oneLiveSeedIsEnough(String live) {
    List<String> seeds = List.of("l1", "l2", "l3", "l4", "l5");
    for (boolean silent : List.of(false, true)) {
      cluster = new ScriptedCluster(20, RoutingOptions.of(seeds));
      for (String seed : seeds) {
        cluster.node(seed).paused = silent && !seed.equals(live);
        cluster.node(seed).dead = !silent && !seed.equals(live);
      }
      Result read = cluster.call(STAT);
      assertThat(read.code()).isEqualTo(OK);
      assertThat(read.tookMs).isLessThan(silent ? 2200 : 60);
    }
  }

  @ParameterizedTest
  @CsvSource({"1400, 1400", "3900, 100", "100, 3800"})
  void itWaitsForNodesThatAreBusyWithHandshakesAndDialsNoOthers(int seedsMs, int listenersMs) {
    cluster = seededWith("v1", "v2", "v3");
    cluster.nodes.values().forEach(node -> node.paused = true);
    Result read = cluster.start(STAT);
    List<Node> seeds = List.copyOf(connected());
    greetAfterQueueing(seeds, seedsMs);
    List<Node> listeners = connected().stream().filter(node -> !seeds.contains(node)).toList();
    greetAfterQueueing(listeners, listenersMs);

    assertThat(cluster.finish(read).from).startsWith("l");
    assertThat(cluster.nodes.values().stream().mapToInt(node -> node.dials).sum()).isEqualTo(4);
  }

  private void greetAfterQueueing(List<Node> nodes, int ms) {
    nodes.forEach(node -> node.connections.forEach(Network.Events::onQueued));
    cluster.run(ms);
    for (Node node : nodes) {
      node.paused = false;
      node.connections.forEach(events -> events.onOpen(node.clusterId, node.name));
    }
    cluster.run(10);
  }

  @Test
  void aSeedOfAnEarlierHistoryDoesNotHoldIt() {
    cluster = seededWith("l1", "v2");
    cluster.historyId = 1;
    Node old = cluster.addLeaderOf(7, "old", 50);
    old.paused = true;
    cluster.node("l1").staleDirectory = old.staleDirectory;
    cluster.node("l1").script = request -> Replies.unavailable("cut off");
    cluster.node("v2").answersEveryMs = 20;

    Result read = cluster.call(STAT);

    assertThat(read.code()).isEqualTo(OK);
    assertThat(read.tookMs).isLessThan(100);
  }

  @Test
  void connectionsFollowTheLoadAndCloseWhenIdle() {
    cluster.stream(STAT, 1000, 5);
    assertThat(connected()).filteredOn(node -> node.name.startsWith("l")).hasSize(20);
    readFor(40);
    assertThat(connected()).filteredOn(node -> node.name.startsWith("l")).hasSize(2);
    cluster.run(31_000);
    assertThat(connected()).isEmpty();

    assertThat(cluster.call(STAT).tookMs).isLessThan(5);
    assertThat(connected()).hasSize(2).allMatch(node -> node.name.startsWith("l"));
  }

  @ParameterizedTest
  @CsvSource({"killed, 3", "killed, 31", "paused, 3", "paused, 31", "refusing, 3", "refusing, 31"})
  void otherListenersTakeOverFromBothOfItsOwn(String fault, int age) {
    readFor(age);
    int seedDials = cluster.node("v1").dials;
    for (Node node : connected()) {
      switch (fault) {
        case "killed" -> node.kill();
        case "paused" -> node.paused = true;
        default -> node.script = request -> Replies.unavailable("cut off");
      }
    }
    assertThat(readFor(10)).allMatch(read -> read.from.startsWith("l") && read.tookMs < 200);
    assertThat(cluster.node("v1").dials).isEqualTo(seedDials);
    readFor(31 - age); // The seeds' connections last for 30 s.
    assertThat(cluster.node("v1").connections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 31})
  void laterReadsAvoidTwoListenersThatAnswerOnlyPings(int age) {
    readFor(age);
    connected().forEach(node -> node.script = request -> null);
    cluster.start(STAT);
    cluster.run(100);
    assertThat(readFor(10)).allMatch(read -> read.from.startsWith("l") && read.tookMs < 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 31})
  void followersTakeOverSoonWhenEveryListenerFallsSilent(int age) {
    readFor(age);
    cluster.nodes.values().forEach(node -> node.paused = node.name.startsWith("l"));
    assertThat(readFor(30)).allMatch(read -> read.code() == OK && read.tookMs < 300);
  }

  @Test
  void aRunningClientGivesPausedNodesNoLongerForTheirTls() {
    cluster.nodes.values().forEach(node -> node.queues = true);
    readFor(31);
    List<Node> own = connected();
    cluster.run(31_000);
    own.forEach(node -> node.paused = true);

    Result read = cluster.call(STAT);

    assertThat(read.code()).isEqualTo(OK);
    assertThat(read.tookMs).isLessThan(1100);
  }

  /** A lost dial is repeated ever more rarely, and only a new one looks up the name again. */
  @Test
  void aNodeThatWasCutOffIsDialledAgainEveryFewSeconds() {
    cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("v2")));
    readFor(1);
    cluster.node("l1").paused = true;
    readFor(4);
    int dials = cluster.node("l1").dials;
    readFor(10);
    assertThat(cluster.node("l1").dials - dials).isEqualTo(3);
  }

  @Test
  void aFirstHandshakeGetsTenSeconds() {
    cluster = seededWith("v2");
    cluster.node("v2").paused = true;
    readFor(7); // The last read ends 5 s later.
    assertThat(cluster.node("v2").dials).isEqualTo(2);
  }

  @Test
  void clientsThatFailTogetherDoNotRetryTogether() {
    SplittableRandom random = new SplittableRandom(1);
    LongStream pauses =
        LongStream.generate(
            () -> {
              Backoff backoff = new Backoff(1000, 1000, random);
              backoff.fail(0);
              return LongStream.range(0, 2000).filter(backoff::isPausing).count();
            });
    assertThat(pauses.limit(100).distinct())
        .hasSizeGreaterThan(50)
        .allMatch(pause -> pause >= 1000 && pause <= 1250);
  }

  private static ScriptedCluster seededWith(String... seeds) {
    return new ScriptedCluster(20, RoutingOptions.of(List.of(seeds)));
  }

  private List<Node> connected() {
    return cluster.nodes.values().stream().filter(node -> !node.connections.isEmpty()).toList();
  }

  private List<Result> readFor(int seconds) {
    List<Result> reads = new ArrayList<>();
    for (int i = 0; i < seconds * 10; i++) {
      reads.add(cluster.start(STAT));
      cluster.run(100);
    }
    reads.forEach(cluster::finish);
    return reads;
  }
}
