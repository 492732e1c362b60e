package quarry.meta.ledgerview.billing;

/**
 * Entries that the meter had to skip, with all that it takes to measure them later.
 *
 * @param meter as it stood before the first of them, or after the last if it {@link #isBackward}
 * @param lastIndex of the last of them. It names the gap
 * @param firstNumber of the period that was open when they were skipped
 * @param resets how many resets of the log's time had been recorded by then
 */
public record Gap(PeriodStore.Stored meter, long lastIndex, long firstNumber, int resets) {
  /** The entries after this one are wanted. */
  public long index() {
    return meter.version().index();
  }

  /**
   * Whether the entries up to the meter's own index are wanted instead, as after an adoption. No
   * totals are known from before those, so they must be worked back from the meter's.
   */
  public boolean isBackward() {
    return meter.state().phase() == MeterState.Phase.RESUMED && index() == lastIndex;
  }

  /** What is left of it for a meter that has got further. */
  Gap from(PeriodStore.Stored later) {
    return new Gap(later, lastIndex, firstNumber, resets);
  }
}
