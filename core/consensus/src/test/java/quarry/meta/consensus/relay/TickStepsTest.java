package quarry.meta.consensus.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class TickStepsTest {
  private final Tick tick = new Tick();

  @Test
  void eachStepEndsAtALowerLoadThanItBegins() {
    assertThat(DoubleStream.of(0.3, 0.4, 0.3, 0.9, 1, 0.9, 0.7, 0.2).mapToLong(this::millisAfter))
        .containsExactly(0L, 1L, 1L, 1L, 2L, 2L, 1L, 0L);
  }

  private long millisAfter(double load) {
    tick.onLoad(load);
    return tick.nanos() / 1_000_000;
  }
}
