package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static quarry.meta.protocol.wire.ErrorCode.PRECONDITION_FAILED;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Retry.Answer;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Step;

class SameAnswersTest {
  private static final Answer FIRST = new Answer(OK, 5, 2, List.of(Story.item("f/a", "e", 1)));

  private final Story story = new Story();

  static List<Answer> lies() {
    return List.of(
        new Answer(PRECONDITION_FAILED, 5, 2, null),
        new Answer(OK, 6, 2, null),
        new Answer(OK, 5, 3, null),
        new Answer(OK, 5, 2, List.of()));
  }

  @Test
  void aRetryMayLeaveOutWhatWasDisplaced() throws IOException {
    story.add(new Event.Retry("id", 1, 2, FIRST, FIRST));
    story.add(new Event.Retry("id", 1, 3, FIRST, new Answer(OK, 5, 2, null)));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aResentPutMayGiveItsOwnDataANewVersion() throws IOException {
    story.put(5, Story.item("f/a", "mine", 1));
    resend(Step.put(Story.item("f/a", "mine", 0)), 6);
    story.logged(6, "f/a", Story.item("f/a", "mine", 2));
    assertThat(story.broken()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aResendMayNotUndoALaterPut(boolean isPut) throws IOException {
    story.put(5, Story.item("f/a", "later", 1));
    resend(isPut ? Step.put(Story.item("f/a", "mine", 0)) : Step.delete("f/a"), 6);
    story.logged(6, "f/a", isPut ? Story.item("f/a", "mine", 2) : null);
    assertThat(story.broken()).containsExactly("P7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aResendMayNotSucceedWhileOtherDataStays(boolean isPut) throws IOException {
    story.put(5, Story.item("f/a", "later", 1));
    resend(isPut ? Step.put(Story.item("f/a", "mine", 0)) : Step.delete("f/a"), 6);
    assertThat(story.broken()).containsExactly("retries");
  }

  @Test
  void aLostAttemptMayTakeEffectBeforeTheResendThatSucceeds() throws IOException {
    story.client = "s3-1";
    story.put(4, Story.item("f/b", "other", 1));
    story.concurrent = true;
    story.write(OUTCOME_UNKNOWN, 6, 0, Step.put(Story.item("f/a", "mine", 0)));
    story.concurrent = false;
    resend(Step.put(Story.item("f/a", "mine", 0)), 6);
    story.logged(5, "f/a", Story.item("f/a", "mine", 2));
    story.logged(6, "f/a", Story.item("f/a", "mine", 3));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aLostAttemptMayNotTakeEffectAfterIt() throws IOException {
    story.client = "s3-1";
    story.write(OUTCOME_UNKNOWN, 5, 0, Step.delete("f/a"));
    resend(Step.delete("f/a"), 5);
    story.put(6, Story.item("f/a", "later", 1));
    story.logged(7, "f/a", null);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void aResendMayNotGetTheFirstAttemptsIndex() throws IOException {
    story.put(5, Story.item("f/a", "mine", 1));
    story.put(6, Story.item("f/a", "later", 2));
    resend(Step.put(Story.item("f/a", "mine", 0)), 5);
    assertThat(story.broken()).containsExactly("retries");
  }

  @Test
  void aResendMayNotBeLostWithTheEndOfTheLog() throws IOException {
    resend(Step.put(Story.item("f/a", "mine", 0)), 101);
    assertThat(story.broken()).containsExactly("P1");
  }

  @Test
  void aLaterReadMayNotMissAResend() throws IOException {
    story.write(OUTCOME_UNKNOWN, 5, 0, Step.put(Story.item("f/a", "mine", 0)));
    resend(Step.put(Story.item("f/a", "mine", 0)), 5);
    story.logged(5, "f/a", Story.item("f/a", "mine", 1));
    story.stat(Freshness.DEFAULT, 4, "f/a");
    assertThat(story.broken()).containsExactly("P2");
  }

  private void resend(Step step, long index) {
    story.add(new Event.Resend(story.call(OK, index), Story.BUCKET, List.of(step), story.by));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void anyOtherDifferenceIsFound(Answer again) throws IOException {
    story.add(new Event.Retry("id", 1, 2, FIRST, again));
    assertThat(story.broken()).containsExactly("retries");
  }
}
