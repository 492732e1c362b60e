package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.CURSOR_COMPACTED;
import static quarry.meta.protocol.wire.ErrorCode.INTERNAL;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Changes are given up only when no node has them. */
class LogSearchTest {
  private static final Request CHANGES =
      Request.newBuilder().setReadChanges(ReadChanges.newBuilder().setAfterIndex(7)).build();

  private final ScriptedCluster cluster = compacted(RoutingOptions.of(List.of("v1")));

  private static ScriptedCluster compacted(RoutingOptions options) {
    ScriptedCluster cluster = new ScriptedCluster(40, options);
    Reply gone = Replies.ok(0, cluster.directory()).toBuilder().setError(CURSOR_COMPACTED).build();
    cluster.nodes.values().forEach(node -> node.script = request -> gone);
    return cluster;
  }

  private Node withTheChanges(String name) {
    cluster.node(name).script = request -> Replies.ok(9);
    return cluster.node(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"l1", "l40", "v1", "v3"})
  void theOnlyNodeThatHasThemIsFound(String name) {
    withTheChanges(name);

    assertThat(cluster.call(CHANGES).from).isEqualTo(name);
  }

  @Test
  void soIsOneThatIsNotOfferedForReads() {
    Directory offered = cluster.directory().toBuilder().removeListeners(39).build();
    cluster.nodes.values().forEach(node -> node.staleDirectory = offered);
    withTheChanges("l40");

    assertThat(cluster.call(CHANGES).from).isEqualTo("l40");
  }

  @Test
  void soIsOneAmongNodesThatNameNoOthers() {
    cluster
        .nodes
        .values()
        .forEach(node -> node.script = request -> Replies.error(CURSOR_COMPACTED, ""));
    withTheChanges("v2");

    assertThat(cluster.call(CHANGES).from).isEqualTo("v2");
  }

  @Test
  void soIsAVoterBehindSmallListenersAndALargeOneWhoseLogIsShort() {
    for (int i = 2; i <= 40; i++) {
      cluster.node("l" + i).script = request -> Replies.tooLarge();
    }
    withTheChanges("v2");

    assertThat(cluster.call(CHANGES).from).isEqualTo("v2");
  }

  @Test
  void theFailureTellsTheNearestIndexAtWhichAnyLogResumes() {
    Reply gone = Replies.ok(0, cluster.directory()).toBuilder().setError(CURSOR_COMPACTED).build();
    cluster.node("v1").script = request -> gone.toBuilder().setLogResumesAfter(90).build();
    cluster.node("l7").script = request -> gone.toBuilder().setLogResumesAfter(20).build();
    cluster.node("l30").script = request -> gone.toBuilder().setLogResumesAfter(50).build();

    assertThat(cluster.call(CHANGES).reply).extracting(Reply::getLogResumesAfter).isEqualTo(20L);
  }

  @Test
  void theyAreGivenUpAtOnceWhenEveryNodeHasSaidSo() {
    Result read = cluster.call(CHANGES);

    assertThat(read.code()).isEqualTo(CURSOR_COMPACTED);
    assertThat(read.tookMs).isLessThan(200);
    assertThat(cluster.nodes.values()).allMatch(node -> node.reads.size() == 1);
  }

  @Test
  void aBacklogIsNotSearchedForAgainWithEachPage() {
    withTheChanges("v2");
    cluster.call(CHANGES);
    cluster.nodes.values().forEach(node -> node.reads.clear());

    assertThat(cluster.call(CHANGES).from).isEqualTo("v2");
    assertThat(cluster.nodes.values().stream().flatMap(node -> node.reads.stream())).hasSize(2);
  }

  @Test
  void aNodeThatRestartsIsWaitedFor() {
    Node restarting = withTheChanges("l7");
    restarting.kill();
    List<ErrorCode> outcome = startWithTimeout(60);
    cluster.run(14_000);
    assertThat(outcome).isEmpty();

    restarting.dead = false;
    cluster.run(500);

    assertThat(outcome).containsExactly(OK);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/history-given-up-before-every-node-is-asked.md",
      withExceptions = AssertionError.class)
  void soIsOneThatIsAwayForHalfOfTheCallsTimeout() {
    Node away = withTheChanges("l7");
    away.kill();
    List<ErrorCode> outcome = startWithTimeout(60);
    cluster.run(30_000);

    away.dead = false;
    cluster.run(29_000);

    assertThat(outcome).containsExactly(OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dead", "paused", "lagging", "broken"})
  void oneThatStaysOutOfServiceStopsNothingForGood(String how) {
    Node node = withTheChanges("v2");
    switch (how) {
      case "dead" -> node.kill();
      case "paused" -> node.paused = true;
      case "lagging" -> node.script = request -> Replies.unavailable("lagging");
      default -> node.script = request -> Replies.error(INTERNAL, "a bad sector");
    }

    List<ErrorCode> usual = startWithTimeout(10);
    cluster.run(7900);
    assertThat(usual).isEmpty();
    cluster.run(500);
    assertThat(usual).containsExactly(CURSOR_COMPACTED);

    List<ErrorCode> impatient = new ArrayList<>();
    while (!impatient.contains(CURSOR_COMPACTED) && impatient.size() < 10) {
      List<ErrorCode> outcome = startWithTimeout(2);
      cluster.run(2100);
      impatient.addAll(outcome);
    }
    assertThat(impatient).containsExactly(UNAVAILABLE, UNAVAILABLE, CURSOR_COMPACTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"busy", "too small", "slow", "cut short"})
  void oneThatIsInServiceIsNeverPassedOver(String how) {
    Node node = cluster.node("v2");
    node.script =
        request ->
            switch (how) {
              case "busy" -> Replies.overloaded("busy");
              case "too small" -> Replies.tooLarge();
              case "slow" -> null;
              default -> {
                node.kill();
                node.dead = false;
                yield null;
              }
            };

    for (int calls = 0; calls < 5; calls++) {
      assertThat(cluster.call(CHANGES).code()).isEqualTo(UNAVAILABLE);
    }
  }

  @Test
  void aCallerThatNamesItsNodesIsAnsweredByThoseAlone() {
    ScriptedCluster fixed =
        compacted(new RoutingOptions(List.of("v1"), List.of("l1", "l2"), 8, 1, true, ""));
    fixed.node("v2").script = request -> Replies.ok(9);

    assertThat(fixed.call(CHANGES).code()).isEqualTo(CURSOR_COMPACTED);
    assertThat(List.of(fixed.node("l1"), fixed.node("l2")))
        .allMatch(node -> node.reads.size() == 1);
    assertThat(fixed.finish(fixed.start(CHANGES, "l3", true)).from).isEqualTo("l3");
  }

  private List<ErrorCode> startWithTimeout(int seconds) {
    List<ErrorCode> outcome = new ArrayList<>();
    cluster.dispatcher.submit(
        new Call(CHANGES, SECONDS.toNanos(seconds)) {
          @Override
          protected void complete(Reply reply, String address) {
            outcome.add(reply.getError());
          }
        });
    return outcome;
  }
}
