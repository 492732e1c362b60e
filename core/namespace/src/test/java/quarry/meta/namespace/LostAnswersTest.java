package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.utf8;
import static quarry.meta.protocol.wire.SdkAttempt.FIRST_ATTEMPT;
import static quarry.meta.protocol.wire.SdkAttempt.LATER_ATTEMPT;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SdkAttempt;
import quarry.meta.protocol.wire.Write;

/** Retries that reach a cluster which has their first attempt's effect, but not its answer. */
class LostAnswersTest {
  private static final String JOURNAL = "journal/bugs/sdk-retry-is-a-new-write.md";
  private static final Request KEYED =
      Requests.request(put("k", "mine")).toBuilder()
          .setIdempotency(IdempotencyKeys.chosen(utf8("id"), put("k", "mine").build()))
          .build();

  private final TestNode node = TestNode.with("k");

  static Stream<Write.Builder> writes() {
    return Stream.of(put("k", "mine"), delete("k"));
  }

  @ParameterizedTest
  @MethodSource("writes")
  void anSdksRetryAfterARestoreSparesALaterPut(Write.Builder write) {
    send("id", write, FIRST_ATTEMPT);
    node.write(put("k", "later"));
    restore();
    pass(Duration.ofMinutes(14));

    assertThat(send("id", write, LATER_ATTEMPT).getCause()).isEqualTo(Cause.REPEATED);
    pass(Duration.ofMinutes(2));
    assertThat(send("id", write, FIRST_ATTEMPT).getCause()).isEqualTo(Cause.REPEATED);
    assertThat(send("id", write, LATER_ATTEMPT).getCause()).isEqualTo(Cause.REPEATED);
    assertThat(node.stat("k").getEtag()).isEqualTo("later");
    assertThat(send("new call", write, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void anSdksRetryAfterARestoreSparesALaterBucket() {
    restore();
    node.write(delete("k"));
    node.write(delete("other"));

    assertThat(send("id", Requests.deleteBucket(), LATER_ATTEMPT).getCause())
        .isEqualTo(Cause.REPEATED);
    assertThat(node.write(put("k", "later")).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void anSdksRetryAfterARestoreNeitherRevivesAKeyNorFailsItsOwnCondition() {
    restore();

    assertThat(send("id", put("deleted", "e"), LATER_ATTEMPT).getCause()).isEqualTo(Cause.REPEATED);
    assertThat(send("id", Requests.putIfAbsent("k", "etag"), LATER_ATTEMPT).getCause())
        .isEqualTo(Cause.REPEATED);
  }

  @Test
  void anUnknownRetryIsAppliedIfItsDataIsInPlaceOrNoAnswerCanBeMissing() {
    assertThat(send("a", put("k", "a"), LATER_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
    restore();
    assertThat(send("a", put("k", "a"), LATER_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
    pass(Duration.ofMinutes(15));
    assertThat(send("c", put("k", "c"), LATER_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
  void aRetryWithAChosenKeyAfterARestoreSparesALaterPut() {
    assertLaterPutSurvives(this::restore);
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
  void aRetryWhoseAnswerHasExpiredSparesALaterPut() {
    assertLaterPutSurvives(() -> pass(Duration.ofMinutes(31)));
  }

  private void assertLaterPutSurvives(Runnable forget) {
    node.write(KEYED);
    node.write(put("k", "later"));
    forget.run();
    node.write(KEYED);

    assertThat(node.stat("k").getEtag()).isEqualTo("later");
  }

  private Reply send(String id, Write.Builder write, SdkAttempt number) {
    return node.write(
        Requests.request(write).toBuilder()
            .setIdempotency(IdempotencyKeys.ofInvocation(id, number, write.build(), ""))
            .build());
  }

  private void restore() {
    ObjectRecord held = node.stat("k").toBuilder().setKey(utf8("k")).build();
    node.restore(
        loader -> {
          loader.add(BucketRecord.newBuilder().setName(Requests.BUCKET).build());
          loader.add(utf8(Requests.BUCKET), held);
        });
    node.write(put("other", "starts the log"));
  }

  private void pass(Duration time) {
    for (long second = 0; second < time.toSeconds(); second++) {
      node.nanos += Duration.ofSeconds(1).toNanos();
      node.wallMillis += 1000;
      node.pipeline.tick();
      node.settle();
    }
  }
}
