package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.meta.consensus.wire.Feeding;

class PaceTest {
  private final Pace pace = new Pace(MILLISECONDS.toNanos(10));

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

    assertThat(below(0)).isEqualTo(MILLISECONDS.toNanos(3));
    assertThat(below(7_000)).isEqualTo(MILLISECONDS.toNanos(7));
    assertThat(below(-1)).isEqualTo(MILLISECONDS.toNanos(10));
  }

  private long after(int seconds, double load) {
    for (int i = 0; i < seconds; i++) {
      pace.onLoad(load);
    }
    return pace.ownNanos();
  }

  private long below(int parentMicros) {
    return pace.nanosBelow(Feeding.newBuilder().setPaceMicros(parentMicros).build());
  }
}
