package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.ACCESS_DENIED;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static quarry.meta.protocol.wire.ErrorCode.PRECONDITION_FAILED;
import static quarry.meta.protocol.wire.ErrorCode.SESSION_EXPIRED;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;

class WriteRoutingTest {
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  private static final Request BOUNDED_WRITE =
      WRITE.toBuilder().setDecideBy(LeaderTime.getDefaultInstance()).build();

  private final ScriptedCluster cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("l1")));
  private final Node first = cluster.node("v1");
  private final Node second = cluster.node("v2");

  @BeforeEach
  void findTheLeader() {
    assertThat(cluster.call(WRITE).from).isEqualTo("v1");
    first.writes.clear();
  }

  @Test
  void writesResumeAfterAnOutageThatOutlastedTheirTimeLimit() {
    var working = first.script;
    first.delayMs = 30;
    first.script = request -> Replies.unavailable("not ready to take writes");
    for (int ms = 0; ms < 2 * ScriptedCluster.TIMEOUT_MS; ms++) {
      cluster.start(WRITE);
      cluster.run(1);
    }
    first.script = working;

    List<Result> later = cluster.stream(WRITE, 8000, 1);

    assertThat(later.stream().filter(write -> write.code() != OK || write.tookMs > 300).count())
        .isZero();
  }

  @Test
  void aSessionIsUsedOnlyInTheHistoryThatOpenedIt() {
    cluster.historyId = 7;
    assertThat(cluster.call(WRITE.toBuilder().setHistoryId(7).build()).code()).isEqualTo(OK);

    cluster.historyId = 8;
    Result other = cluster.call(WRITE.toBuilder().setHistoryId(8).build());
    cluster.call(WRITE);

    assertThat(other.code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
    assertThat(first.writes).extracting(Request::getHistoryId).containsExactly(7L, 7L);
    assertThat(first.writes)
        .as("not the session from before any history had an id")
        .allMatch(write -> write.getWriteId().getSession() == 2);
  }

  @Test
  void retriesPassTheWritesThatWaitForRoomInTheSession() {
    first.script = request -> null;
    List<Result> writes =
        Stream.generate(() -> cluster.start(WRITE)).limit(Limits.UNSETTLED_WRITES).toList();
    cluster.run(5);
    assertThat(first.writes).hasSizeLessThan(writes.size());

    cluster.elect("v2");
    writes.forEach(cluster::finish);

    assertThat(writes.stream().map(Result::code).distinct()).containsExactly(OK);
    assertThat(second.writes.size()).isEqualTo(writes.size());
  }

  @Test
  void readsAndWritesTakeTurnsOnAFullConnection() {
    Request read = Request.newBuilder().setStat(Stat.getDefaultInstance()).build();
    List.of("v2", "v3", "l1").forEach(name -> cluster.node(name).kill());
    assertThat(cluster.call(read).from).isEqualTo("v1");
    first.reads.clear();
    first.full = true;
    first.script =
        request -> {
          first.full = true;
          return Replies.ok(1);
        };
    for (int i = 0; i < 100; i++) {
      cluster.start(WRITE);
      cluster.start(read);
    }

    for (int i = 0; i < 40; i++) {
      first.full = i % 2 == 0;
      cluster.run(1);
    }

    assertThat(first.reads).hasSize(10);
    assertThat(first.writes).hasSize(10);
  }

  @Test
  void aWriteThatEndsWhileItsConnectionIsFullIsNeverSent() {
    first.full = true;
    Result late = cluster.call(WRITE);
    Result next = cluster.start(WRITE);
    cluster.run(100);

    first.full = false;

    assertThat(late.code()).isEqualTo(UNAVAILABLE);
    assertThat(String.valueOf(late.reply)).contains("faster than the connection");
    assertThat(cluster.finish(next).code()).isEqualTo(OK);
    assertThat(first.writes).hasSize(1);
  }

  @Test
  void aFullConnectionThatStaysSilentIsClosedThoughItOwesNothing() {
    cluster.run(10);
    List<Network.Events> stuck = List.copyOf(first.connections);
    first.full = true;
    first.paused = true;

    cluster.call(WRITE);

    assertThat(first.connections).doesNotContainAnyElementsOf(stuck);
  }

  @Test
  void aWriteThatMetAnotherHistoryDoesNotTieTheClientToIt() {
    Request write = WRITE.toBuilder().setHistoryId(7).build();
    cluster.historyId = 8;
    assertThat(cluster.call(write).code()).isEqualTo(ErrorCode.WRONG_CLUSTER);

    cluster.historyId = 7;

    assertThat(cluster.call(write).code()).isEqualTo(OK);
  }

  @Test
  void aConnectionThatReachedAnotherNodeIsNotKept() {
    cluster.reached.put("v2", "v3");
    second.kill();
    second.dead = false;
    cluster.elect("v2");
    Result write = cluster.start(WRITE);
    cluster.run(1000);
    assertThat(write.reply).isNull();

    cluster.reached.clear();

    assertThat(cluster.finish(write).code()).isEqualTo(OK);
    assertThat(second.writes).hasSize(1);
  }

  @Test
  void writeLostWithItsLeaderGoesToTheNextUnderTheSameId() {
    Result write = startAndLose();
    cluster.run(300);
    cluster.elect("v2");
    assertThat(cluster.finish(write).code()).isEqualTo(OK);
    assertThat(write.tookMs).isLessThan(330);
    assertThat(second.writes).isEqualTo(first.writes);
  }

  @Test
  void writeLeavesAPausedLeaderSoonAfterTheElection() {
    first.paused = true;
    Result write = cluster.start(WRITE);
    cluster.run(300);
    cluster.elect("v2");
    assertThat(cluster.finish(write).from).isEqualTo("v2");
    assertThat(write.tookMs).isLessThan(330);
  }

  @Test
  void deposedLeaderThatStillNamesItselfIsNotBelieved() {
    first.staleDirectory = cluster.directory();
    first.script = request -> null;
    cluster.elect("v2");
    assertThat(cluster.stream(WRITE, 3000, 1)).allMatch(write -> write.from.equals("v2"));
    assertThat(first.writes).hasSizeLessThan(60);
  }

  @Test
  void redirectIsFollowedAtOnce() {
    cluster.elect("v3");
    Result write = cluster.call(WRITE);
    assertThat(write.from).isEqualTo("v3");
    assertThat(write.tookMs).isLessThan(5);
  }

  @Test
  void writeThatWasOnlyEverRefusedIsUnavailable() {
    first.script = request -> Replies.unavailable("overloaded");
    Result write = cluster.call(WRITE);
    assertThat(write.code()).isEqualTo(UNAVAILABLE);
    assertThat(first.writes).hasSizeBetween(2, 100);
  }

  @Test
  void unansweredWriteIsUnknown() {
    first.script = request -> null;
    assertThat(cluster.call(WRITE).code()).isEqualTo(OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "NOT_LEADER", "SESSION_EXPIRED", "ACCESS_DENIED", "INTERNAL"})
  void afterALostAttemptNoRefusalIsReportedAsCertain(ErrorCode refusal) {
    Result write = startAndLose();
    second.script = request -> Replies.error(refusal, "no");
    cluster.elect("v2");
    assertThat(cluster.finish(write).code()).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(second.writes).containsOnly(first.writes.get(0));
  }

  @Test
  void afterAnUnknownOutcomeARetryLearnsTheDecision() {
    first.script =
        request ->
            Replies.error(first.writes.size() == 1 ? OUTCOME_UNKNOWN : PRECONDITION_FAILED, "");
    assertThat(cluster.call(WRITE).code()).isEqualTo(PRECONDITION_FAILED);
    assertThat(first.writes).containsOnly(first.writes.get(0));
  }

  @Test
  void expiredSessionIsReplacedUnseenIfNothingIsInDoubt() {
    expireFirstSessionAt(first);
    assertThat(cluster.stream(WRITE, 1, 10)).allMatch(write -> write.code() == OK);
    assertThat(first.writes.stream().map(Request::getWriteId).filter(id -> id.getSession() == 2))
        .extracting(WriteId::getSequence)
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
  }

  @Test
  void sequenceIsNotSettledWhileItMayBeSentAgain() {
    first.script = request -> request.getWriteId().getSequence() == 2 ? null : Replies.ok(5);
    Result slow = cluster.start(WRITE);
    cluster.stream(WRITE, 5, 1);
    assertThat(first.writes).allMatch(write -> write.getWriteId().getSettledBelow() == 2);

    cluster.finish(slow);
    cluster.call(WRITE);
    assertThat(first.writes.get(6).getWriteId().getSettledBelow()).isEqualTo(8);
  }

  @Test
  void clientThatMayNotOpenASessionIsToldWhy() {
    ScriptedCluster strict = new ScriptedCluster(0, RoutingOptions.of(List.of("v1")));
    strict.sessionDenial = Replies.error(ACCESS_DENIED, "read-only");
    assertThat(strict.call(WRITE).code()).isEqualTo(ACCESS_DENIED);
  }

  @Test
  void adminChangeIsNotRepeatedAfterALostAttempt() {
    first.script = request -> null;
    Result change =
        cluster.start(
            Request.newBuilder().setAdmin(Admin.newBuilder().setTransferLeader("")).build());
    first.kill();
    cluster.elect("v2");
    assertThat(cluster.finish(change).code()).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(second.writes).isEmpty();
  }

  @Test
  void adminChangeCarriesTheLeadersPassAndIsNotHeldOnceItIsLost() {
    LeaderTime pass = LeaderTime.newBuilder().setClock(7).setNanos(9).build();
    Reply late =
        Replies.unavailable("late").toBuilder()
            .setCause(Cause.TOO_LATE)
            .setLeaderTime(pass)
            .build();
    first.script =
        request -> request.hasDecideBy() && !request.getDecideBy().equals(pass) ? late : null;
    Result change =
        cluster.start(
            Request.newBuilder().setAdmin(Admin.newBuilder().setRemoveVoter("v3")).build());
    cluster.run(20);

    assertThat(first.writes)
        .extracting(Request::getDecideBy)
        .containsExactly(LeaderTime.getDefaultInstance(), pass);
    first.kill();
    cluster.run(20);
    assertThat(change.code()).isEqualTo(OUTCOME_UNKNOWN);
  }

  @Test
  void eachAdminChangeCarriesItsOwnPassOnce() {
    first.script =
        request ->
            request.getDecideBy().getClock() != 0
                ? Replies.unavailable("busy")
                : Replies.unavailable("late").toBuilder()
                    .setCause(Cause.TOO_LATE)
                    .setLeaderTime(
                        LeaderTime.newBuilder().setClock(7).setNanos(first.writes.size()))
                    .build();
    for (String id : List.of("v2", "v3")) {
      cluster.start(Request.newBuilder().setAdmin(Admin.newBuilder().setRemoveVoter(id)).build());
    }
    cluster.run(500);

    assertThat(first.writes.stream().map(Request::getDecideBy).filter(pass -> pass.getClock() != 0))
        .hasSizeGreaterThan(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void anAdminChangeThatWaitsForItsTurnAsksOftenButDoesNotSpin() {
    first.script =
        request ->
            Replies.unavailable("late").toBuilder()
                .setCause(Cause.TOO_LATE)
                .setLeaderTime(LeaderTime.newBuilder().setClock(7).setNanos(first.writes.size()))
                .build();
    first.writes.clear();
    Result change =
        cluster.start(
            Request.newBuilder().setAdmin(Admin.newBuilder().setRemoveVoter("v3")).build());
    cluster.run(500);

    assertThat(first.writes).hasSizeBetween(10, 25);
    assertThat(cluster.finish(change).code()).isEqualTo(UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/timeout-hides-the-leaders-reason.md",
      withExceptions = AssertionError.class)
  void anAdminChangeThatRunsOutOfTimeAfterANewPassStillGivesTheLeadersReason() {
    first.writes.clear();
    first.script =
        request ->
            first.writes.size() == 2
                ? Replies.unavailable("upgrade these nodes first")
                : tooLate(LeaderTime.newBuilder().setClock(7).build());

    Result change =
        cluster.call(Request.newBuilder().setAdmin(Admin.newBuilder().setUpgrade(3)).build());

    assertThat(Objects.requireNonNull(change.reply).getMessage())
        .contains("upgrade these nodes first");
  }

  @Test
  void closingTellsSentWritesFromUnsentOnes() {
    Result sent = startAndLose();
    cluster.run(5);
    Result unsent = cluster.start(WRITE);
    cluster.dispatcher.close();
    assertThat(sent.code()).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(unsent.code()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void closingFreesTheSession() {
    cluster.dispatcher.close();

    assertThat(cluster.closedSessions).containsExactly(1L);
  }

  /** The former leader's refusals come slowly, and the new leader's first. */
  @Test
  void pipelinedWritesThatAFormerLeaderRefusedAreNotInDoubt() {
    expireFirstSessionAt(second);
    first.answersAtOnce = 1;
    cluster.elect("v2");

    assertThat(cluster.stream(WRITE, 1, 200)).allMatch(write -> write.code() == OK);
    assertThat(second.writes.stream().filter(write -> write.getWriteId().getSession() == 2))
        .hasSize(200);
  }

  @ParameterizedTest
  @EnumSource(names = {"OK", "OUTCOME_UNKNOWN"})
  void aFormerLeadersLateAnswerIsHeededBeforeANewSessionIsTried(ErrorCode late) {
    expireFirstSessionAt(second);
    first.script = request -> Replies.error(late, "");
    first.answersAtOnce = 0;
    Result write = cluster.start(WRITE);
    cluster.elect("v2");
    cluster.run(1000);
    first.answersAtOnce = 100;

    assertThat(cluster.finish(write).code()).isEqualTo(late);
    assertThat(second.writes).containsOnly(first.writes.get(0));
  }

  @ParameterizedTest
  @CsvSource({"true, INVALID_ARGUMENT", "false, OUTCOME_UNKNOWN"})
  void onlyALoggedRefusalSettlesAWriteInDoubt(boolean isLogged, ErrorCode told) {
    first.script = request -> null;
    Result write = cluster.start(WRITE);
    first.kill();
    second.script =
        request ->
            Reply.newBuilder().setError(ErrorCode.INVALID_ARGUMENT).setDecided(isLogged).build();
    cluster.elect("v2");

    assertThat(cluster.finish(write).code()).isEqualTo(told);
  }

  @Test
  void aBoundLiesBeforeTheDeadlineOnTheLeadersClock() {
    LeaderTime reading = LeaderTime.newBuilder().setClock(7).setNanos(1_000_000_000_000L).build();
    first.script =
        request -> request.getDecideBy().getClock() == 7 ? Replies.ok(5) : tooLate(reading);

    Result write = cluster.call(BOUNDED_WRITE);

    assertThat(write.code()).isEqualTo(OK);
    assertThat(write.tookMs).isEqualTo(2);
    // Of the 4,999 ms that were left: less a tenth, and a second.
    assertThat(first.writes.get(1).getDecideBy().getNanos() - reading.getNanos())
        .isEqualTo(3_499_100_000L);
  }

  @Test
  void aLongerWaitForTheOutcomeGivesNoLaterBound() {
    Call write =
        new Call(BOUNDED_WRITE, 8_000_000_000L) {
          @Override
          protected void complete(Reply reply, String address) {}
        };
    write.deadline = write.timeoutNanos;

    assertThat(new LeaderClock().boundFor(write).getNanos()).isEqualTo(3_500_000_000L);
  }

  @Test
  void aBoundedWriteThatIsAlwaysLateIsUnavailable() {
    first.script = request -> tooLate(LeaderTime.newBuilder().setClock(7).build());
    first.answersEveryMs = 500;

    assertThat(cluster.call(BOUNDED_WRITE).code()).isEqualTo(UNAVAILABLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"SESSION_EXPIRED", "ACCESS_DENIED", "INTERNAL"})
  void aBoundedWriteIsNotCalledUnknownBeforeItsDeadline(ErrorCode refusal) {
    first.script = request -> null;
    Result write = cluster.start(BOUNDED_WRITE);
    first.kill();
    second.script = request -> Replies.error(refusal, "no");
    cluster.elect("v2");

    assertThat(cluster.finish(write).code()).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(write.tookMs).isGreaterThanOrEqualTo(ScriptedCluster.TIMEOUT_MS);
  }

  private static Reply tooLate(LeaderTime reading) {
    return Replies.unavailable("").toBuilder()
        .setCause(Cause.TOO_LATE)
        .setLeaderTime(reading)
        .build();
  }

  private static void expireFirstSessionAt(Node node) {
    node.script =
        request ->
            request.getWriteId().getSession() == 1
                ? Replies.error(SESSION_EXPIRED, "")
                : Replies.ok(5);
  }

  private Result startAndLose() {
    first.script = request -> null;
    Result write = cluster.start(WRITE);
    first.kill();
    return write;
  }
}
