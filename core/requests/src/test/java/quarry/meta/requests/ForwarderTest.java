package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

class ForwarderTest {
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.getDefaultInstance()).build();

  private final List<Consumer<Reply>> forwarded = new ArrayList<>();
  private final List<Duration> timeouts = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final List<Long> histories = new ArrayList<>();
  private long historyId;
  private final Forwarder forwarder =
      new Forwarder(
          call -> call.finish(Replies.unavailable("judged by the node")),
          () -> historyId,
          (request, timeout, _, done) -> {
            histories.add(request.getHistoryId());
            timeouts.add(timeout);
            forwarded.add(done);
          });

  @Test
  void aWriteWithTimeLeftIsAwaitedForAWholeTimeoutMore() {
    for (int spent : List.of(0, 2, 5)) {
      var nanos = LeaderTime.newBuilder().setNanos(Duration.ofSeconds(spent).toNanos());
      forwarder.handle(Call.of(WRITE.toBuilder().setDecideBy(nanos).build(), replies::add));
    }

    assertThat(timeouts).containsExactly(Duration.ofSeconds(5), Duration.ofSeconds(7));
    assertThat(replies).extracting(Reply::getError).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void theClientCountsAWritesTimeFromItsArrival() {
    List<Request> sent = new ArrayList<>();
    var age = LeaderTime.newBuilder().setClock(7).setNanos(1);
    new Forwarder(_ -> {}, () -> 0, (request, _, _, _) -> sent.add(request))
        .handle(Call.of(WRITE.toBuilder().setDecideBy(age).build(), replies::add));

    assertThat(sent).extracting(request -> request.getDecideBy().getClock()).containsExactly(6L);
  }

  @Test
  void anOperatorsRequestGetsOnlyTheTimeThatIsLeftAndCarriesNoAge() {
    List<Request> sent = new ArrayList<>();
    Forwarder.Client client =
        (request, timeout, _, _) -> {
          sent.add(request);
          timeouts.add(timeout);
        };
    for (int spent : List.of(0, 2, 5)) {
      var age = LeaderTime.newBuilder().setClock(7).setNanos(Duration.ofSeconds(spent).toNanos());
      Request admin =
          Request.newBuilder().setAdmin(Admin.getDefaultInstance()).setDecideBy(age).build();
      new Forwarder(_ -> {}, () -> 0, client).handle(Call.of(admin, replies::add));
    }

    assertThat(timeouts).containsExactly(Duration.ofSeconds(5), Duration.ofSeconds(3));
    assertThat(sent)
        .extracting(Request::getDecideBy)
        .containsOnly(LeaderTime.newBuilder().setClock(7).build());
    assertThat(replies).extracting(Reply::getError).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aWriteIsForwardedOnlyWithRoomForItsPreviousRecords() {
    Budget budget = new Budget(BudgetLimits.of(64 << 20, 64));
    HandSocket socket = new HandSocket();
    for (int deletes : List.of(300, 300, 1, 1000)) {
      Request.Builder write = Request.newBuilder();
      write
          .getWriteBuilder()
          .setReturnPrevious(true)
          .getBatchBuilder()
          .addAllOps(Collections.nCopies(deletes, BatchOp.getDefaultInstance()));
      forwarder.handle(new HandCall(write.build(), budget.open("caller", socket), replies::add));
    }
    assertThat(forwarded).as("the first, and the single one").hasSize(2);
    assertThat(replies).as("none is refused for its size").isEmpty();

    forwarded.get(1).accept(Replies.ok(1));
    for (int batch : List.of(0, 2, 3)) {
      socket.runTasks();
      assertThat(forwarded).as("one batch at a time").hasSize(Math.max(2, batch + 1));
      forwarded.get(batch).accept(Replies.ok(1));
    }
    assertThat(replies).hasSize(4).allMatch(reply -> reply.getError() == ErrorCode.OK);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aStopWaitsForForwardedWritesAndRefusesNewOnes() {
    forwarder.handle(Call.of(WRITE, replies::add));
    var stopped = forwarder.stop();
    forwarder.handle(Call.of(WRITE, replies::add));

    assertThat(stopped).isNotDone();
    assertThat(forwarded).hasSize(1);
    forwarded.getFirst().accept(Replies.ok(1));
    assertThat(stopped).isDone();
    assertThat(replies)
        .extracting(Reply::getError)
        .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.OK);
  }

  @Test
  void aChangeThatNamesNoHistoryIsMeantForTheNodes() {
    historyId = 7;
    forwarder.handle(Call.of(WRITE, replies::add));
    forwarder.handle(
        Call.of(Request.newBuilder().setAdmin(Admin.getDefaultInstance()).build(), replies::add));
    forwarder.handle(Call.of(WRITE.toBuilder().setHistoryId(7).build(), replies::add));
    forwarded.forEach(done -> done.accept(HistoryGuard.OTHER));

    assertThat(histories).containsExactly(7L, 7L, 7L);
    assertThat(replies)
        .extracting(Reply::getError)
        .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE, ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void aWriteThatNamesAnotherHistoryIsNotForwarded() {
    historyId = 7;
    forwarder.handle(Call.of(WRITE.toBuilder().setHistoryId(8).build(), replies::add));

    assertThat(forwarded).isEmpty();
    assertThat(replies).extracting(Reply::getMessage).containsExactly("judged by the node");
  }

  @Test
  void itFollowsTheNodeToAnotherHistoryOnlyUntilAWriteHasSucceeded() {
    for (Reply reply : List.of(HistoryGuard.OTHER, Replies.ok(1), HistoryGuard.OTHER)) {
      historyId++;
      forwarder.handle(Call.of(WRITE, replies::add));
      forwarded.getLast().accept(reply);
    }

    assertThat(histories).containsExactly(1L, 2L, 2L);
  }

  @Test
  void aSessionOfAnEarlierHistoryTakesNoWriteThatNamesTheNodesNewOne() {
    historyId = 7;
    forwarder.handle(Call.of(WRITE, replies::add));
    forwarded.getFirst().accept(Replies.ok(1));
    historyId = 8;

    forwarder.handle(Call.of(WRITE.toBuilder().setHistoryId(8).build(), replies::add));

    assertThat(forwarded).hasSize(1);
    assertThat(replies.getFirst().getHistoryId()).isEqualTo(7);
    assertThat(replies.getLast().getError()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(replies.getLast().getMessage()).contains("another history");
  }
}
