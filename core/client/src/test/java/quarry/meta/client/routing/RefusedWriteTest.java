package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

/** A call that the leader keeps refusing holds up no other write. */
class RefusedWriteTest {
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();
  private static final Request BATCH =
      Request.newBuilder().setWrite(Write.newBuilder().setBatch(Batch.newBuilder())).build();

  private final ScriptedCluster cluster = new ScriptedCluster(0, RoutingOptions.of(List.of("v1")));
  private final ScriptedCluster.Node leader = cluster.node("v1");

  RefusedWriteTest() {
    cluster.call(WRITE);
  }

  @Test
  void moreWritesThanASessionHoldsPassARefusedBatch() {
    leader.script = request -> isBatch(request) ? Replies.unavailable("later") : Replies.ok(1);
    ScriptedCluster.Result batch = cluster.start(BATCH);
    cluster.run(500);

    assertThat(cluster.call(WRITE).tookMs).isLessThan(130);
    assertThat(cluster.stream(WRITE, 2000, Limits.UNSETTLED_WRITES / 1000))
        .allMatch(write -> write.code() == ErrorCode.OK && write.tookMs < 5);
    assertThat(leader.writes).filteredOn(RefusedWriteTest::isBatch).hasSizeBetween(10, 50);
    leader.script = request -> Replies.ok(1);
    assertThat(cluster.finish(batch).code()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aRefusedBatchDoesNotStarveBehindNewerWrites() {
    leader.script = request -> Replies.unavailable("later");
    ScriptedCluster.Result batch = cluster.start(BATCH);
    cluster.run(100);
    leader.script =
        request -> {
          leader.full = true;
          return Replies.ok(1);
        };
    leader.full = true;

    // The connection takes one write a millisecond, and two are made.
    for (int ms = 0; ms < 300; ms++) {
      cluster.offer(WRITE, 1, 2);
      leader.full = false;
    }

    assertThat(batch.code()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aBatchInDoubtKeepsItsId() {
    leader.script = request -> Replies.error(ErrorCode.OUTCOME_UNKNOWN, "");
    ScriptedCluster.Result batch = cluster.start(BATCH);
    leader.script = request -> isBatch(request) ? Replies.unavailable("later") : Replies.ok(1);

    // Only its first three refusals pause the others, for about 2, 4 and 8 ms.
    assertThat(cluster.stream(WRITE, 300, 1)).allMatch(write -> write.tookMs < 25);
    assertThat(cluster.finish(batch).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(leader.writes.stream().filter(RefusedWriteTest::isBatch).distinct()).hasSize(1);
  }

  @Test
  void aRefusalForSpaceLeavesOnlyAnEarlierAttemptInDoubt() {
    Reply noSpace = Replies.unavailable("short").toBuilder().setCause(Cause.NO_SPACE).build();
    leader.script = request -> noSpace;
    assertThat(cluster.call(BATCH).code()).isEqualTo(ErrorCode.UNAVAILABLE);

    leader.script = request -> Replies.error(ErrorCode.OUTCOME_UNKNOWN, "");
    ScriptedCluster.Result inDoubt = cluster.start(BATCH);
    leader.script = request -> noSpace;
    assertThat(cluster.finish(inDoubt).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void moreWritesThanASessionHoldsPassABatchInDoubt() {
    ScriptedCluster.Result batch = startBatchInDoubt();

    List<ScriptedCluster.Result> writes = writeTwoSessionsFull();

    assertThat(
            writes.stream().filter(each -> each.code() != ErrorCode.OK || each.tookMs > 9).count())
        .isZero();
    long first = leader.writes.get(0).getWriteId().getSession();
    assertThat(cluster.closedSessions).isEmpty();
    leader.script = request -> Replies.ok(1);
    assertThat(cluster.finish(batch).code()).isEqualTo(ErrorCode.OK);
    assertThat(leader.writes.stream().filter(RefusedWriteTest::isBatch).distinct()).hasSize(1);
    assertThat(leader.writes.stream().map(Request::getWriteId))
        .as("no write settles the batch")
        .noneMatch(id -> id.getSession() == first && id.getSettledBelow() > 2);
    cluster.run(1);
    assertThat(cluster.closedSessions).containsExactly(first);
  }

  @Test
  void theSessionAfterAFullOneOpensOnlyInTheSameHistory() {
    ScriptedCluster tied = new ScriptedCluster(0, RoutingOptions.of(List.of("v1")));
    tied.historyId = 1;
    tied.node("v1").script = request -> isBatch(request) ? null : Replies.ok(1);
    tied.start(BATCH);
    tied.run(100);
    tied.historyId = 2;

    List<ScriptedCluster.Result> writes = tied.stream(WRITE, 600, Limits.UNSETTLED_WRITES / 1000);

    assertThat(writes.get(writes.size() - 1).code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
    assertThat(tied.node("v1").writes.stream().map(Request::getHistoryId).distinct())
        .containsExactly(1L);
  }

  private ScriptedCluster.Result startBatchInDoubt() {
    leader.script = request -> Replies.error(ErrorCode.OUTCOME_UNKNOWN, "");
    ScriptedCluster.Result batch = cluster.start(BATCH);
    leader.script = request -> isBatch(request) ? Replies.unavailable("later") : Replies.ok(1);
    cluster.stream(WRITE, 100, 1);
    return batch;
  }

  private List<ScriptedCluster.Result> writeTwoSessionsFull() {
    return cluster.stream(WRITE, 1100, Limits.UNSETTLED_WRITES / 1000);
  }

  @Test
  void readsThatTheLeaderRefusesDelayNoWrite() {
    leader.script = request -> request.hasWrite() ? Replies.ok(1) : Replies.overloaded("busy");
    cluster.start(Request.newBuilder().setStat(Stat.newBuilder()).build(), "v1", true);

    assertThat(cluster.stream(WRITE, 1000, 1)).allMatch(write -> write.tookMs == 1);
    assertThat(leader.reads).hasSizeGreaterThan(5);
  }

  private static boolean isBatch(Request request) {
    return request.getWrite().hasBatch();
  }
}
