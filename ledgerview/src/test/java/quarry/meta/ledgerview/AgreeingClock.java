package quarry.meta.ledgerview;

import java.util.List;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.protocol.ClockDoubt;

/** Agrees with any time, for stories that write a whole log before a mirror reads it. */
record AgreeingClock(long millis) implements OutsideClock {
  AgreeingClock() {
    this(Long.MAX_VALUE);
  }

  @Override
  public WitnessedTime compare(WitnessedTime known, long lastIndex, long lastEntryMs) {
    return known.agreedAt(lastEntryMs);
  }

  @Override
  public WitnessedTime afterSteps(WitnessedTime known, List<ClockDoubt> doubts) {
    return known;
  }
}
