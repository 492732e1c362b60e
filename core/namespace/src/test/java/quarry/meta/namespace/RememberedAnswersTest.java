package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putIfAbsent;
import static quarry.meta.namespace.Requests.utf8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** Attempts that share an idempotency key take effect once, and all get the first answer. */
class RememberedAnswersTest {
  private static final Request LOCK = keyed("lock", putIfAbsent("k", "mine"));

  private final TestNode node = TestNode.with();

  @Test
  void aRepeatedDeleteSparesALaterObject() {
    Reply first = node.write(keyed("id", delete("k")));
    node.write(put("k", "later"));

    assertThat(node.write(keyed("id", delete("k")))).isEqualTo(first);
    assertThat(node.stat("k").getEtag()).isEqualTo("later");
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void aRefusalStandsThoughTheConditionHoldsLater() {
    node.write(put("k", "theirs"));
    Reply first = node.write(LOCK);
    node.write(delete("k"));

    assertThat(first.getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.write(LOCK)).isEqualTo(first);
  }

  @Test
  void anAttemptThatFoundNoStoredAnswerSeesOneThatWasAppliedMeanwhile() {
    // Attempts that lock no row in common, so that the second can pass the first.
    CompletableFuture<Reply> slow = node.submit(keyed("id", put("a", "e")));
    List<Runnable> hasFoundNothing = node.readAndHold();
    node.write(keyed("id", put("b", "e")));
    hasFoundNothing.forEach(Runnable::run);
    node.settle();

    assertThat(slow.join().getCause()).isEqualTo(Cause.IDEMPOTENCY_KEY_REUSED);
    assertThat(node.read(Requests.stat("a")).getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
  }

  @Test
  void attemptsInOneEntryGetOneAnswer() {
    CompletableFuture<Reply> first = node.submit(LOCK);

    assertThat(node.write(LOCK)).isEqualTo(first.join()).returns(ErrorCode.OK, Reply::getError);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRetrySucceedsWhetherOrNotTheFirstAttemptOutlivedItsLeader(int survivors) {
    CompletableFuture<Reply> first = node.submit(LOCK);
    node.finishReads();
    long index = node.log.size() + 1L;
    node.crashAndLead(survivors);

    assertThat(first.join().getError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    Reply retry = node.write(LOCK);
    assertThat(retry)
        .returns(ErrorCode.OK, Reply::getError)
        .returns(survivors == 1 ? index : node.log.size(), Reply::getIndex);
    assertThat(LongStream.rangeClosed(index, node.log.size()))
        .as("the entries that change anything")
        .filteredOn(at -> !LoggedChanges.of(node.log.get((int) (at - 1)).bytes()).isEmpty())
        .containsExactly(retry.getIndex());
  }

  @Test
  void eachCredentialHasItsOwnKeys() {
    node.write(LOCK.toBuilder().setCaller("ann").build());

    assertThat(node.write(LOCK.toBuilder().setCaller("bob").build()).getError())
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 450, 869, 899, 900, 1799, 4000})
  void anAnswerLastsFromFifteenToThirtyMinutesAndThenLeavesNothing(int secondsAfterTheFirst) {
    node.write(keyed("first", put("other", "e")));
    pass(Duration.ofSeconds(secondsAfterTheFirst));
    Request.Builder lock = LOCK.toBuilder();
    lock.getIdempotencyBuilder().setKey(utf8(BirthTokens.format(node.birthToken()) + ":lock"));
    Reply first = node.write(lock.build());
    assertThat(first.getError()).isEqualTo(ErrorCode.OK);

    pass(Duration.ofMinutes(15));
    assertThat(node.write(lock.build())).isEqualTo(first);

    pass(Duration.ofMinutes(15));
    assertThat(hasStoredAnswers()).isFalse();
    Settings atRest = node.namespace.settings();
    pass(Duration.ofMinutes(1));
    assertThat(node.namespace.settings()).isSameAs(atRest);
    assertThat(node.write(lock.build()).getCause()).isEqualTo(Cause.EXPIRED_BIRTH_TOKEN);
  }

  @Test
  void wrongDatesEndNoAnswerAndElectionsKeepNoneForEver() {
    Reply first = node.write(LOCK);
    for (int minute = 1; minute <= 30; minute++) {
      assertThat(node.write(LOCK)).isEqualTo(first);
      node.wallMillis += Duration.ofDays(1).toMillis();
      node.flushAndRestart();
      pass(Duration.ofMinutes(1));
    }

    assertThat(hasStoredAnswers()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 29})
  void leadersThatLastOnlySecondsAgeTheAnswersButNeverTooFast(int seconds) {
    node.write(LOCK);
    Duration age = Duration.ZERO;
    while (hasStoredAnswers() && age.toHours() < 2) {
      node.crashAndLead(0);
      pass(Duration.ofSeconds(seconds));
      age = age.plusSeconds(seconds);
    }

    assertThat(age).isBetween(Duration.ofMinutes(30), Duration.ofHours(1));
  }

  @Test
  void aFullDiskTakesEveryDeleteOfAnObjectButOnlySoManyWritesThatFreeNothing() {
    node.write(put("k", "e"));
    node.spaceProblem = "the disk is full";
    List<Cause> causes = new ArrayList<>();
    for (int i = 0; i <= 100_000; i++) {
      node.pipeline.submit(keyed("id" + i, delete("absent")), r -> causes.add(r.getCause()));
      if (i % 1000 == 0) {
        node.settle();
      }
    }

    assertThat(causes.indexOf(Cause.NO_SPACE)).isEqualTo(100_000);
    assertThat(node.write(keyed("id0", delete("absent"))).getError()).isEqualTo(ErrorCode.OK);
    assertThat(node.write(keyed("real", delete("k"))).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aRetryMayOrderItsMetadataAndSettingsAnotherWay() {
    List<Function<String, Write.Builder>> writes =
        List.of(RememberedAnswersTest::batchWithMetadata, RememberedAnswersTest::withSettings);
    for (Function<String, Write.Builder> write : writes) {
      for (String firstOrder : List.of("abc", "cab")) {
        String key = firstOrder + writes.indexOf(write);
        Reply first = node.write(keyed(key, write.apply(firstOrder)));

        assertThat(List.of("abc", "cab", "bca"))
            .allSatisfy(
                order -> assertThat(node.write(keyed(key, write.apply(order)))).isEqualTo(first));
        assertThat(node.write(keyed(key, write.apply("dab"))).getCause())
            .isEqualTo(Cause.IDEMPOTENCY_KEY_REUSED);
      }
    }
  }

  private static Write.Builder batchWithMetadata(String names) {
    Put.Builder put = Requests.putOf("k", "e");
    names
        .chars()
        .forEach(
            name ->
                put.getRecordBuilder().addUserMetadataBuilder().setName(Character.toString(name)));
    return Requests.write().setBatch(Batch.newBuilder().addOps(BatchOp.newBuilder().setPut(put)));
  }

  private static Write.Builder withSettings(String names) {
    UpdateBucket.Builder update = UpdateBucket.newBuilder();
    names.chars().forEach(name -> update.putSettings(Character.toString(name), utf8("v")));
    return Requests.write().setUpdateBucket(update);
  }

  private static Request keyed(String key, Write.Builder write) {
    return Requests.request(write).toBuilder()
        .setIdempotency(IdempotencyKeys.chosen(Requests.datedKey(key), write.build()))
        .build();
  }

  private void pass(Duration time) {
    for (long second = 0; second < time.toSeconds(); second++) {
      node.nanos += Duration.ofSeconds(1).toNanos();
      node.wallMillis += 1000;
      node.pipeline.tick();
      node.settle();
    }
  }

  private boolean hasStoredAnswers() {
    try (StoreCursor rows =
        node.store.view().cursor(RowKind.ANSWER.first(), RowKind.ANSWER.end())) {
      return rows.next();
    }
  }
}
