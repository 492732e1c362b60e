package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.faults.check.Story.item;
import static quarry.meta.protocol.wire.ErrorCode.INTERNAL;
import static quarry.meta.protocol.wire.ErrorCode.NO_SUCH_KEY;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static quarry.meta.protocol.wire.ErrorCode.PRECONDITION_FAILED;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;

/** Histories with a planted violation of P1 or P7, and legal ones that look much like them. */
class WriteCheckersTest {
  private static final Item FIRST = item("f/a", "first", 1);
  private static final Item SECOND = item("f/a", "second", 2);

  private final Story story = new Story();

  @Test
  void anAcknowledgedWriteThatIsNotInTheLogIsLost() throws IOException {
    story.write(OK, 1, 1, Step.put(FIRST));
    assertThat(story.broken()).containsExactly("P1");
  }

  @Test
  void anAcknowledgedDeleteThatIsNotInTheLogIsLost() throws IOException {
    story.put(1, FIRST);
    story.write(OK, 2, 2, Step.delete("f/a"));
    assertThat(story.broken()).containsExactly("P1");
  }

  @Test
  void anIndexCannotBeUsedAgainByLaterWrites() throws IOException {
    story.put(5, FIRST);
    story.put(5, item("f/b", "later", 2));
    assertThat(story.broken()).containsExactly("P1");
  }

  @Test
  void answersBeyondTheLogCannotPassUnchecked() throws IOException {
    story.write(OK, 101, 1, Step.put(FIRST));
    assertThat(story.broken()).containsExactly("P1");
  }

  @Test
  void refusalsNeedReasons() throws IOException {
    story.write(PRECONDITION_FAILED, 1, 0, Step.put(FIRST).onlyIfAbsent());
    assertThat(story.broken()).containsExactly("P1");
  }

  @Test
  void twoPutsIfAbsentCannotBothSucceed() throws IOException {
    story.concurrent = true;
    story.write(OK, 1, 1, Step.put(FIRST).onlyIfAbsent());
    story.write(OK, 1, 2, Step.put(SECOND).onlyIfAbsent());
    story.logged(1, "f/a", FIRST);
    story.logged(1, "f/a", SECOND);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void writesThatShareAnEntryMayTakeAnyOrder() throws IOException {
    story.concurrent = true;
    story.write(OK, 1, 3, Step.delete("f/a"));
    story.write(OK, 1, 4, Step.delete("f/a"));
    story.write(PRECONDITION_FAILED, 1, 0, Step.put(SECOND).onlyIfAbsent());
    story.write(NO_SUCH_KEY, 1, 0, Step.rename("f/a", "f/b"));
    story.put(1, FIRST);
    story.logged(1, "f/a", null);
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void halfOfBatchIsCaught() throws IOException {
    story.write(OK, 1, 1, Step.put(FIRST), Step.put(item("f/b", "other", 1)));
    story.logged(1, "f/a", FIRST);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void renameThatLeavesItsSourceIsCaught() throws IOException {
    story.put(1, FIRST);
    story.write(OK, 2, 2, Step.rename("f/a", "f/b"));
    story.logged(2, "f/b", FIRST.at("f/b", 2));
    assertThat(story.broken()).containsExactly("P7");
  }

  @ParameterizedTest
  @CsvSource({
    "ann, f/b, , true",
    "bob, f/b, , false",
    ", f/b, , false",
    "ann, , , false",
    "ann, f/c, , false",
    "ann, f/b, f/a, false"
  })
  void aRenameNamesItsAuthorAndOnItsDeleteItsTarget(
      String author, String onDelete, String onPut, boolean isRight) throws IOException {
    story.by = "ann";
    story.put(1, FIRST);
    story.write(OK, 2, 2, Step.rename("f/a", "f/b"));
    story.logged(2, "f/a", null, author, onDelete);
    story.logged(2, "f/b", FIRST.at("f/b", 2), author, onPut);
    assertThat(story.broken()).isEqualTo(isRight ? List.of() : List.of("P7"));
  }

  @Test
  void aPlainDeleteCannotPassForAMove() throws IOException {
    story.by = "ann";
    story.put(1, FIRST);
    story.write(OK, 2, 2, Step.delete("f/a"));
    story.logged(2, "f/a", null, "ann", "f/b");
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void unknownWritesMayHappenLateOrNever() throws IOException {
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.rename("f/a", "f/b"));
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.put(SECOND));
    story.put(1, FIRST);
    story.logged(9, "f/a", null);
    story.logged(9, "f/b", FIRST.at("f/b", 7));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void anUnknownWriteCannotHappenBeforeItIsSent() throws IOException {
    story.logged(1, "f/a", FIRST);
    story.put(2, item("f/b", "other", 2));
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.put(FIRST));
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void anUnknownDeleteCannotHappenTwice() throws IOException {
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.delete("f/a"));
    story.put(1, FIRST);
    story.logged(2, "f/a", null);
    story.put(3, SECOND);
    assertThat(story.broken()).isEmpty();
    story.logged(4, "f/a", null);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void anUnknownDeleteIsNotSpentOnWhatSomeBatchDid() throws IOException {
    Item other = item("f/b", "other", 5);
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.delete("f/a"));
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.delete("f/a"), Step.put(other));
    story.put(1, FIRST);
    story.logged(2, "f/a", null);
    story.logged(2, "f/b", other);
    story.put(3, SECOND);
    story.logged(4, "f/a", null);
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void retryThatTakesEffectAgainIsCaught() throws IOException {
    story.logged(1, "f/a", FIRST);
    story.put(2, FIRST.at("f/a", 2));
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void retryThatIsRefusedBecauseOfItselfIsCaught() throws IOException {
    story.logged(1, "f/a", FIRST);
    story.write(PRECONDITION_FAILED, 2, 0, Step.put(FIRST).onlyIfAbsent());
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void unavailableMeansThatItNeverHappens() throws IOException {
    story.write(UNAVAILABLE, 0, 0, Step.put(FIRST));
    story.logged(1, "f/a", FIRST);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void anErrorMustSayWhetherTheWriteHappened() throws IOException {
    story.write(INTERNAL, 0, 0, Step.put(FIRST));
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void aWriteThatGot504CannotLandAfterALaterWrite() throws IOException {
    story.got504(Step.put(FIRST));
    story.put(1, SECOND);
    story.logged(2, "f/a", FIRST.at("f/a", 3));
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void ofTwoUnknownDeletesTheOneThatGot504ExplainsTheEarlierChange() throws IOException {
    story.put(1, FIRST);
    story.write(OUTCOME_UNKNOWN, 0, 0, Step.delete("f/a"));
    story.got504(Step.delete("f/a"));
    story.logged(2, "f/a", null);
    story.put(3, SECOND);
    story.logged(4, "f/a", null);
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void butNoDeleteThatGot504ExplainsTheLaterOne() throws IOException {
    story.put(1, FIRST);
    story.got504(Step.delete("f/a"));
    story.got504(Step.delete("f/a"));
    story.logged(2, "f/a", null);
    story.put(3, SECOND);
    story.logged(4, "f/a", null);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void aWriteThatGot504MayLandAfterOneThatOverlappedIt() throws IOException {
    story.concurrent = true;
    story.got504(Step.put(FIRST));
    story.put(1, SECOND);
    story.logged(2, "f/a", FIRST.at("f/a", 3));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aWriteWithAnotherVersionCannotSucceed() throws IOException {
    story.put(1, FIRST);
    story.write(OK, 2, 2, Step.put(SECOND).onlyIfVersion(7));
    story.logged(2, "f/a", SECOND);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void aDisplacedRecordCannotBeLeftOut() throws IOException {
    story.put(1, FIRST);
    story.displacing(2, 2, Step.put(SECOND));
    story.logged(2, "f/a", SECOND);
    assertThat(story.broken()).containsExactly("P7");
  }

  @Test
  void ofTwoDeletesOnlyOneDisplacesTheRecord() throws IOException {
    story.put(1, FIRST);
    story.concurrent = true;
    story.write(OK, 2, 2, Step.delete("f/a"));
    story.displacing(2, 3, Step.delete("f/a"), FIRST);
    story.logged(2, "f/a", null);
    assertThat(story.broken()).isEmpty();

    story.displacing(2, 4, Step.delete("f/a"), FIRST);
    assertThat(story.broken()).containsExactly("P1");
  }
}
