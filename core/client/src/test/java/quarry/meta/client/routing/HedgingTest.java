package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgingTest {
  @ParameterizedTest
  @CsvSource({"10, 10, 15", "8, 12, 18", "2, 18, 30", "1, 1, 4"})
  void theSteadierReadsAreTheSoonerOneIsHedged(int quickMs, int slowMs, double hedgeMs) {
    Hedging hedging = new Hedging(true, 0);
    for (int i = 0; i < 10_000; i++) {
      hedging.onAnswered(MILLISECONDS.toNanos(quickMs));
      hedging.onAnswered(MILLISECONDS.toNanos(slowMs));
    }

    assertThat(hedging.hedgeAfterNanos() / 1e6).isCloseTo(hedgeMs, within(0.2));
  }
}
