package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UrgentLoadTest {
  private static final CpuTicks EARLIER = CpuTicks.parse("cpu0 900 900 100 5000 0 0 0 0 0 0");
  private static final CpuTicks LATER = CpuTicks.parse("cpu0 930 925 110 5015 0 0 10 10 7 7");

  private final UrgentLoad load = new UrgentLoad();

  @Test
  void theShareIsOfTheTimeSinceTheLastReading() {
    load.sample(EARLIER, 0, OptionalDouble.empty());
    assertThat(load.sample(LATER, 0, OptionalDouble.empty())).isEqualTo(0.5);
    assertThat(load.sample(LATER, 0, OptionalDouble.empty())).isZero();
  }

  @Test
  void theLoopsWorkIsUrgentWhateverTheirPriority() {
    load.sample(EARLIER, 500, OptionalDouble.empty());

    assertThat(load.sample(LATER, 525, OptionalDouble.empty())).isEqualTo(0.75);
  }

  @Test
  void aContainerIsJudgedByItsQuota() {
    load.sample(EARLIER, 0, OptionalDouble.of(0));
    assertThat(load.sample(LATER, 0, OptionalDouble.of(1))).isEqualTo(0.75);
  }

  @Test
  void coresThatTheProcessMayNotUseDoNotCount() {
    Stream<String> lines =
        Stream.of(
            "cpu  120 3 0 177 0 0 0 0 0 0",
            "cpu0 10 1 0 89 0 0 0 0 0 0",
            "cpu1 100 0 0 0 0 0 0 0 0 0",
            "cpu70 10 2 0 88 0 0 0 0 0 0",
            "intr 5 0 0");
    assertThat(CpuTicks.sum(lines, BigInteger.ONE.setBit(70)))
        .isEqualTo(new CpuTicks(200, 3, 177, 0));
  }
}
