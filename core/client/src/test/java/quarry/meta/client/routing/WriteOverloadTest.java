package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** A client that has more writes than its leader can take. */
class WriteOverloadTest {
  private static final int TIMEOUT_MS = (int) ScriptedCluster.TIMEOUT_MS;
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  private final ScriptedCluster cluster = new ScriptedCluster(0, RoutingOptions.of(List.of("v1")));
  private final ScriptedCluster.Node leader = cluster.node("v1");

  WriteOverloadTest() {
    cluster.call(WRITE);
    leader.writes.clear();
  }

  /** As a leader of 0.6.0 does, this one queues every write. */
  @Test
  void aLeaderThatRefusesNothingIsSentOnlyWhatItAnswersInTimeAndAllIsNormalAfterOneTimeout() {
    leader.answersAtOnce = 2;
    cluster.offer(WRITE, 2 * TIMEOUT_MS, 6);
    List<Result> during = cluster.offer(WRITE, 10_000, 6);
    List<Result> soonAfter = cluster.offer(WRITE, TIMEOUT_MS, 1);
    List<Result> later = cluster.stream(WRITE, 1000, 1);

    assertThat(count(during, ErrorCode.OK)).isGreaterThan(2 * 10_000 * 95 / 100);
    assertThat(count(during, ErrorCode.OUTCOME_UNKNOWN)).isZero();
    assertThat(during.stream().filter(write -> write.code() != ErrorCode.OK))
        .allMatch(write -> write.tookMs < TIMEOUT_MS * 2 / 3);
    assertThat(count(soonAfter, ErrorCode.OK)).isEqualTo(soonAfter.size());
    assertThat(count(later, ErrorCode.OK)).isEqualTo(later.size());
    assertThat(later.get(later.size() - 1).tookMs).isLessThan(1000);
  }

  @Test
  void aBurstThatFitsItsDeadlineLosesNothingAndKeepsItsOrder() {
    leader.answersAtOnce = 10;
    List<Result> burst = new ArrayList<>();
    for (int i = 0; i < 30_000; i++) {
      burst.add(cluster.start(WRITE.toBuilder().setMinIndex(i).build()));
    }
    burst.forEach(cluster::finish);

    assertThat(count(burst, ErrorCode.OK)).isEqualTo(burst.size());
    assertThat(leader.writes.stream().map(Request::getMinIndex).toList()).isSorted();
  }

  @Test
  void slowDisksDoNotShrinkTheWindowForGood() {
    leader.delayMs = 2000;
    cluster.offer(WRITE, 5 * TIMEOUT_MS, 1);

    List<Result> writes = cluster.stream(WRITE, 1000, 1);

    assertThat(count(writes, ErrorCode.OK)).isEqualTo(writes.size());
  }

  @Test
  void refusalsForLoadBringNoStormOfRetries() {
    leader.script = request -> Replies.overloaded("full");
    List<Result> refused = cluster.offer(WRITE, 2000, 5);
    assertThat(leader.writes).hasSizeLessThan(600);

    leader.script = request -> Replies.ok(1);
    refused.forEach(cluster::finish);
    assertThat(count(refused, ErrorCode.OK)).isEqualTo(refused.size());
  }

  @Test
  void aWriteInDoubtStaysInDoubtAndKeepsItsIdThroughRefusalsForLoad() {
    Request marked = WRITE.toBuilder().setMinIndex(1).build();
    leader.script = request -> Replies.error(ErrorCode.OUTCOME_UNKNOWN, "");
    Result inDoubt = cluster.start(marked);
    leader.script =
        request -> request.getMinIndex() == 1 ? Replies.overloaded("full") : Replies.ok(1);
    leader.answersAtOnce = 1;

    cluster.offer(WRITE, TIMEOUT_MS + 100, 3);

    assertThat(inDoubt.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(leader.writes.stream().filter(write -> write.getMinIndex() == 1).distinct())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneCallersRefusedFloodAndRefusedBulkWritesDelayNoOtherWrite(boolean renames) {
    Request flood = WRITE.toBuilder().setCallerKeyId("flood").build();
    BatchOp rename = BatchOp.newBuilder().setRename(Rename.getDefaultInstance()).build();
    Batch.Builder ops =
        Batch.newBuilder()
            .addAllOps(
                renames
                    ? Collections.nCopies(Limits.BULK_KEYS / 2, rename)
                    : Collections.nCopies(Limits.BULK_KEYS, BatchOp.getDefaultInstance()));
    Request bulk = Request.newBuilder().setWrite(Write.newBuilder().setBatch(ops)).build();
    leader.script =
        request ->
            request.getCallerKeyId().isEmpty() && !request.getWrite().hasBatch()
                ? Replies.ok(1)
                : Replies.overloaded("full");

    for (int i = 0; i < 500; i++) {
      cluster.start(bulk);
      cluster.offer(flood, 1, 20);
      assertThat(cluster.call(WRITE).tookMs).isEqualTo(1);
    }
  }

  private static long count(List<Result> writes, ErrorCode code) {
    return writes.stream().filter(write -> write.code() == code).count();
  }
}
