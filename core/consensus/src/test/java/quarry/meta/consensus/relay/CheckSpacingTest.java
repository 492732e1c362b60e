package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckSpacingTest {
  private final CheckSpacing pace = new CheckSpacing(MILLISECONDS.toNanos(10));

  @Test
  void itShortensWhileThereIsTimeToSpareAndLengthensFasterWhenThereIsNone() {
    assertThat(after(0, 0)).isEqualTo(MILLISECONDS.toNanos(10));
    assertThat(after(20, 0.2)).isEqualTo(MILLISECONDS.toNanos(3));
    assertThat(after(1, 0.9)).isEqualTo(MILLISECONDS.toNanos(5));
    assertThat(after(20, 0.7)).isEqualTo(MILLISECONDS.toNanos(5));
    assertThat(after(20, 1)).isEqualTo(MILLISECONDS.toNanos(10));
  }

  @Test
  void aParentCanLengthenItButNotBeyondTheSettings() {
    after(20, 0);

    assertThat(pace.nanosBelow(0)).isEqualTo(MILLISECONDS.toNanos(3));
    assertThat(pace.nanosBelow(7)).isEqualTo(MILLISECONDS.toNanos(7));
    assertThat(pace.nanosBelow(99)).isEqualTo(MILLISECONDS.toNanos(10));
  }

  private long after(int seconds, double load) {
    for (int i = 0; i < seconds; i++) {
      pace.onLoad(load);
    }
    return pace.nanosBelow(0);
  }
}
