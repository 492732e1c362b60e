package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutingGainTest {
  private static final int READS = 50_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final RoutingGain gain = new RoutingGain(0);
  private long now;

  /** Returns the share of the reads, which come at random times, that would be routed. */
  private double read(int owners, double memoryShare, int perSecond) {
    int routed = 0;
    for (int i = 0; i < READS; i++) {
      now += (long) (random.nextExponential() * 1e9 / perSecond);
      gain.onRead(owners, memoryShare, now);
      routed += gain.pays() ? 1 : 0;
    }
    return (double) routed / READS;
  }

  @ParameterizedTest
  @CsvSource({"7", "10", "20", "24"})
  void listenersThatCacheAnEighthAreRoutedToAtEveryRate(int owners) {
    for (int perSecond = 100; perSecond < 1_000_000; perSecond *= 2) {
      assertThat(read(owners, 0.125, perSecond)).isGreaterThan(0.99);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 0.9, 1667", "24, 0.9, 25000", "24, 0.75, 25000", "20, 0.5, 3000"})
  void readsThatWouldLoseTheirSharedPacketsForFewPagesAreNotRouted(
      int owners, double memoryShare, int perSecond) {
    assertThat(read(owners, memoryShare, perSecond)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100", "200000"})
  void readsThatTravelAloneAnywayOrFillEveryPacketAreRoutedForLess(int perSecond) {
    assertThat(read(20, 0.7, perSecond)).isGreaterThan(0.99);
  }

  @Test
  void nearTheBalanceTheVerdictStaysAsItWas() {
    assertThat(read(20, 0.3, 3000)).isZero();
    read(20, 0.125, 3000);
    assertThat(read(20, 0.3, 3000)).isOne();
    read(20, 0.9, 3000);
    assertThat(read(20, 0.3, 3000)).isZero();
  }
}
