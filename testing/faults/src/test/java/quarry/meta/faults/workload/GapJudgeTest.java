package quarry.meta.faults.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class GapJudgeTest {
  @Test
  void aNodeThatServedThroughoutCouldBeAskedWhateverBefellItLongBefore() {
    assertThat(couldBeAsked(_ -> true, _ -> true)).isTrue();
    assertThat(couldBeAsked(_ -> true, second -> second != 10)).isTrue();
  }

  @Test
  void anOutageThatWasSeenOrMayHaveBeenMissedExcusesTheArchiver() {
    assertThat(couldBeAsked(_ -> true, second -> second != 35)).isFalse();
    assertThat(couldBeAsked(_ -> true, second -> second != 70)).isFalse();
    assertThat(couldBeAsked(second -> second < 60 || second > 70, _ -> true)).isFalse();
  }

  /** The archive stops at index 50 in the fiftieth second, and has a gap from there by the 80th. */
  private static boolean couldBeAsked(IntPredicate looks, IntPredicate serves) {
    GapJudge judge = new GapJudge();
    for (int second = 0; second <= 80; second++) {
      if (looks.test(second)) {
        judge.onLook(1000L * second, second < 80 ? Math.min(second, 50) : 80, serves.test(second));
      }
    }
    return judge.couldBeAskedAfter(50);
  }
}
