package quarry.meta.consensus.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RejoiningTest {
  private final Rejoining rejoining = new Rejoining(MILLISECONDS.toNanos(2000));

  @Test
  void aListenerThatIsCatchingUpServesOnceItIsClose() {
    assertThat(admits(10_000, 1, 1900)).isFalse();
    assertThat(admits(11_000, 1, 101)).isFalse();
    assertThat(admits(11_100, 1, 100)).isTrue();
  }

  @Test
  void distanceAloneDelaysNoListener() {
    assertThat(admits(10_000, 900, 5)).isTrue();
  }

  @Test
  void oneThatGetsNoCloserServesFiveSecondsAfterItCameWithinTheLimit() {
    admits(10_000, 1, 3000);
    assertThat(admits(20_000, 1, 500)).isFalse();
    assertThat(admits(24_999, 1, 500)).isFalse();
    assertThat(admits(25_000, 1, 500)).isTrue();

    assertThat(admits(90_000, 1, 500)).isFalse();
  }

  private boolean admits(long nowMs, long answerMs, long applyMs) {
    long now = MILLISECONDS.toNanos(nowMs);
    long answered = now - MILLISECONDS.toNanos(applyMs);
    return rejoining.admits(answered - MILLISECONDS.toNanos(answerMs), answered, now);
  }
}
