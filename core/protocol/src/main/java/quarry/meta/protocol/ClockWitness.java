package quarry.meta.protocol;

/**
 * What one voter's monotonic clock says that the voters' time should be.
 *
 * @param newest its newest reference, which is wrong if the leader's clock has just leapt
 * @param usualOffsetMs how far the median of its recent references is ahead of that one. The median
 *     is wrong if its own clock has just leapt
 * @param smallSteps those of its own wall clock
 */
public record ClockWitness(ClockReference newest, long usualOffsetMs, SmallSteps smallSteps) {
  /** How far a time, less the open steps, is ahead of the nearer of those two. */
  public long stepMs(long millis, long nanos) {
    long byNewest = millis - newest.millisAt(nanos);
    long byUsual = byNewest - usualOffsetMs;
    return Math.abs(byNewest) <= Math.abs(byUsual) ? byNewest : byUsual;
  }
}
