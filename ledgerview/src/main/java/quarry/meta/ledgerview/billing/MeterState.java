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
    /** The meter needs the totals at some later index before it can go on. */
    LOST
  }

  /** The same after entries were missed. */
  public MeterState lost() {
    return new MeterState(length, Phase.LOST, open == null ? null : open.incomplete());
  }
}
