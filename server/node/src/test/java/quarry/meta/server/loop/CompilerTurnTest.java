package quarry.meta.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.meta.server.loop.CompilerTurn.Times;

class CompilerTurnTest {
  private static final long SECOND = 1_000_000_000;

  private CompilerTurn turn = new CompilerTurn(false, 2, 0);
  private long now;
  private long ran;
  private long firstWaited;

  /** Two loops run for a share of each second, and the first waits for its core for another. */
  private boolean isOverAfter(int seconds, double running, double waiting) {
    for (int second = 0; second < seconds; second++) {
      now += SECOND;
      ran += (long) (running * SECOND);
      firstWaited += (long) (waiting * SECOND);
      turn.observe(Map.of(7, new Times(ran, firstWaited), 8, new Times(ran, 0)), now);
    }
    return turn.isOver();
  }

  @Test
  void aListenerThatIsIdleForLongStillCompilesQuicklyWhenItsLoadArrives() {
    assertThat(isOverAfter(3600, 0.05, 0)).isFalse();
    assertThat(isOverAfter(1, 0.3, 0.3)).as("the load began within this second").isFalse();
    assertThat(isOverAfter(120, 0.5, 0.5)).isFalse();
  }

  @Test
  void theCompilerGivesWayForGoodOnceEveryLoopKeepsUpWithALoad() {
    assertThat(isOverAfter(5, 0.5, 0.45)).isFalse();
    assertThat(isOverAfter(2, 0.5, 0.2)).isTrue();
    assertThat(isOverAfter(5, 0.5, 0.5)).isTrue();
  }

  @Test
  void theLoopsOfAReopenedNodeAreNotComparedWithThoseBefore() {
    isOverAfter(2, 0.5, 0);
    turn.observe(Map.of(9, new Times(ran + SECOND / 2, 0)), now + SECOND);
    assertThat(turn.isOver()).isFalse();
  }

  @Test
  void aVotersTurnLastsAMinuteWhateverItsLoopsDo() {
    turn = new CompilerTurn(true, 1, 0);
    assertThat(isOverAfter(59, 0.5, 0)).isFalse();
    assertThat(isOverAfter(1, 0, 0)).isTrue();
  }

  @Test
  void aListenerWithOneCoreGivesNoTurn() {
    assertThat(new CompilerTurn(false, 1, 0).isOver()).isTrue();
  }

  @Test
  void readsTheKernelsTimes() {
    assertThat(Times.parse("5100 230 17\n")).isEqualTo(new Times(5100, 230));
    assertThat(Times.parse("")).isEqualTo(new Times(0, 0));
  }
}
