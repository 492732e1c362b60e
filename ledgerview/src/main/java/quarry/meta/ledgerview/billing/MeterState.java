package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.Nullable;

/**
 * What the meter knows besides its accounts.
 *
 * @param open null until it has met an entry
 */
public record MeterState(PeriodLength length, Phase phase, @Nullable OpenPeriod open) {
  /** How far the accounts can be trusted. */
  public enum Phase {
    /** They hold from the open period's time until the next entry's. */
    MEASURING,
    /** They are right at the meter's index, but what was held before the next entry is unknown. */
    RESUMED,
    /**
     * The meter needs totals before it can go on. If it was damaged, it stands at the open period's
     * first entry, and that period is complete if the totals from before this entry would do. At 0
     * it has not seen its log yet.
     */
    LOST
  }

  /** The same after entries were missed. */
  public MeterState lost() {
    return new MeterState(length, Phase.LOST, open == null ? null : open.incomplete());
  }
}
