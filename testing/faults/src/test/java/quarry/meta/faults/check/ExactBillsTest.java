package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Dispute.Finding;
import quarry.meta.faults.history.Period;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Ten bytes are held from 200 ms to 1,200 ms: 8,000 byte-ms in one period, and 2,000 in the next.
 */
class ExactBillsTest {
  private static final String ACCOUNT = Period.account(Story.BUCKET, "STANDARD");
  private static final Period FIRST = new Period(0, 1000, 1, 9, true, sums(8000));

  private final Story story = new Story();

  @BeforeEach
  void write() {
    story.put(2, Story.item("f/a", "e", 1));
    story.write(ErrorCode.OK, 12, 0, Step.delete("f/a"));
    story.logged(12, "f/a", null);
  }

  @Test
  void aBillMayPrecedeAPeriodAndItsFilling() throws IOException {
    bill(1000, true, 8000);
    read(second(false, 500));
    bill(2000, false, 8500);
    read(second(true, 2000));
    bill(2000, true, 10_000);
    assertThat(story.broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2000, true, 8500", // It hides that a period is incomplete.
    "2000, false, 8499",
    "2000, false, 8501",
    "1000, true, 8000" // It leaves out a closed period.
  })
  void aWrongBillIsFound(long untilMs, boolean exact, long byteMs) throws IOException {
    read(second(false, 500));
    bill(untilMs, exact, byteMs);
    assertThat(story.broken()).containsExactly("bills");
  }

  @Test
  void theArchiveMayGiveTheTrueSumOfAnIncompletePeriod() throws IOException {
    dispute(false, ACCOUNT, BigInteger.valueOf(2000));
    dispute(false, "other STANDARD", null);
    assertThat(story.broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, b STANDARD, 1999", "true, b STANDARD, 2000", "false, ,"})
  void theArchiveMayNotGiveAWrongSumOrFindAFault(
      boolean complete, @Nullable String account, @Nullable BigInteger byteMs) throws IOException {
    dispute(complete, account, byteMs);
    assertThat(story.broken()).containsExactly("bills");
  }

  @ParameterizedTest
  @CsvSource({"true, 2000, 0", "false, 1999, 0", "true, 1999, 1", "false, 2001, 1"})
  void anOldCopyMustGoOnToRightPeriods(boolean complete, long byteMs, int broken)
      throws IOException {
    List<Period> periods = List.of(FIRST, second(complete, byteMs));
    story.add(new Event.ClosedAgain(story.call(ErrorCode.OK, 20), periods));
    assertThat(story.broken()).isEqualTo(Collections.nCopies(broken, "bills"));
  }

  private void read(Period second) {
    story.add(new Event.Periods(story.call(ErrorCode.OK, 20), 0, List.of(FIRST, second)));
  }

  private void bill(long untilMs, boolean exact, long byteMs) {
    story.add(new Event.Bill(story.call(ErrorCode.OK, 0), 0, untilMs, exact, sums(byteMs)));
  }

  private void dispute(boolean complete, @Nullable String account, @Nullable BigInteger byteMs) {
    Finding finding = new Finding(1000, 2000, complete, account, byteMs);
    story.add(new Event.Dispute(story.call(ErrorCode.OK, 0), List.of(finding)));
  }

  private static Period second(boolean complete, long byteMs) {
    return new Period(1000, 2000, 10, 19, complete, sums(byteMs));
  }

  private static Map<String, BigInteger> sums(long byteMs) {
    return Map.of(ACCOUNT, BigInteger.valueOf(byteMs));
  }
}
