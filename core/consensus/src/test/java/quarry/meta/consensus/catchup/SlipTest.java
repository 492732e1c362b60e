package quarry.meta.consensus.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlipTest {
  private static final long LIMIT = 2000;

  private final Slip slip = new Slip();

  @Test
  void aStalledListenerPausesFromAQuarterOfItsLimitToThreeLimits() {
    for (long now = 5; now < 10_000; now += 10) {
      assertThat(slip.isSlipping(now, LIMIT, now)).isEqualTo(now > 500 && now < 6000);
    }
  }

  @Test
  void oneThatIsAlwaysALittleBehindPausesOnce() {
    for (long now = 0; now < 60_000; now += 10) {
      assertThat(slip.isSlipping(700 + now % 500, LIMIT, now)).isEqualTo(now < 5500);
    }
  }

  @Test
  void itPausesAgainNearItsLimitOrOnceItHasBeenCurrent() {
    slip.isSlipping(700, LIMIT, 0);
    assertThat(slip.isSlipping(700, LIMIT, 10_000)).isFalse();

    assertThat(slip.isSlipping(1600, LIMIT, 11_000)).isTrue();
    assertThat(slip.isSlipping(1600, LIMIT, 20_000)).isFalse();

    assertThat(slip.isSlipping(100, LIMIT, 21_000)).isFalse();
    assertThat(slip.isSlipping(700, LIMIT, 22_000)).isTrue();
  }
}
