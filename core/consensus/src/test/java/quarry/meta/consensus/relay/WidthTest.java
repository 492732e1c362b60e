package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.NodeInfo;

/** The log grows by 100 entries in each half second, and begins 10,000 ahead of the store. */
class WidthTest {
  private final Progress progress = new Progress();
  private final Width width = new Width(4, progress, 0);
  private long now;

  @ParameterizedTest
  @CsvSource({"0, true, 2", "110, true, 2", "130, true, 4", "0, false, 4"})
  void aBusyListenerThatGainsTooLittleFeedsTwo(int applied, boolean isBusy, int expected) {
    run(10, applied, isBusy);

    assertThat(width.get()).isEqualTo(expected);
  }

  @Test
  void aShortStallDoesNotNarrowIt() {
    run(3, 0, true);
    run(1, 400, true);
    run(3, 0, true);

    assertThat(width.get()).isEqualTo(4);
  }

  @Test
  void oneThatIsCurrentOrIsCopyingStaysWide() {
    progress.isCopying = true;
    run(10, 0, true);
    progress.isCopying = false;
    progress.applied = progress.committed;
    run(10, 100, true);

    assertThat(width.get()).isEqualTo(4);
  }

  @Test
  void itWidensOnlyOnceItsMachineHasTimeToSpare() {
    run(10, 0, true);
    progress.applied = progress.committed;
    run(10, 100, true);
    assertThat(width.get()).isEqualTo(2);

    run(1, 100, false);

    assertThat(width.get()).isEqualTo(4);
  }

  private void run(int halfSeconds, int appliedInEach, boolean isBusy) {
    for (int i = 0; i < halfSeconds; i++) {
      now += MILLISECONDS.toNanos(500);
      progress.committed += 100;
      progress.applied += appliedInEach;
      int before = width.get();
      assertThat(width.look(isBusy, now)).isEqualTo(width.get() < before);
    }
  }

  private static final class Progress implements LocalProgress {
    long committed = 10_000;
    long applied;
    boolean isCopying;

    @Override
    public NodeInfo.Role role() {
      return NodeInfo.Role.LISTENER;
    }

    @Override
    public long commitIndex() {
      return committed;
    }

    @Override
    public long appliedIndex() {
      return applied;
    }

    @Override
    public @Nullable History committedHistory() {
      return null;
    }

    @Override
    public boolean needsCheckpoint() {
      return isCopying;
    }
  }
}
