package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.wire.Pin;

/**
 * Learns the last reset of the log's time that release 0.2.0 made, and has the store judge the
 * meter's gaps by it, until the meter has passed every entry of that release.
 */
final class OldResets {
  private static final long UNTOLD = Long.MAX_VALUE;

  private final PeriodStore store;
  private boolean areJudged;
  private @Nullable TimeReset last;

  /** No node of 0.2.0 logged a later entry. */
  private long toldAtIndex = UNTOLD;

  OldResets(PeriodStore store) {
    this.store = store;
    this.areJudged = !store.mayLackOldResets();
  }

  void hear(Pin pin, long index, boolean isInGap) {
    if (!areJudged && pin.hasOldReset()) {
      last = TimeReset.ofOld(pin.getOldReset()).orElse(null);
      toldAtIndex = Math.min(toldAtIndex, index);
      store.judgeOldResets(last, isInGap, false);
    }
  }

  /** Only while the meter is in no gap. */
  void committedAt(long index) {
    if (!areJudged && index >= toldAtIndex) {
      store.judgeOldResets(last, false, true);
      areJudged = true;
    }
  }
}
