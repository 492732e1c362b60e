package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UrgentLoadTest {
  @Test
  void theShareIsOfTheTimeSinceTheLastReading() {
    UrgentLoad load = new UrgentLoad();
    load.niceShare(CpuTicks.parse("cpu  900 900 100 5000 0 0 0 0 0 0"));

    assertThat(load.niceShare(CpuTicks.parse("cpu  930 925 110 5015 0 0 10 10 7 7")))
        .isEqualTo(0.25);
    assertThat(load.niceShare(CpuTicks.parse("cpu  930 925 110 5015 0 0 10 10 7 7"))).isZero();
  }
}
