package quarry.meta.protocol;

import static quarry.meta.protocol.TimeStep.TOLERANCE_MS;

/**
 * How far one machine's wall clock has lately moved against its monotonic clock, in steps that may
 * each have gone unlogged. A time daemon's slew moves both clocks, so it adds nothing.
 */
public record SmallSteps(long forwardMs, long backMs) {
  public static final SmallSteps NONE = new SmallSteps(0, 0);

  private static final long MAX_MS = 2 * TOLERANCE_MS;

  /** Takes a step of any size, and forgets so much of both sums. */
  public SmallSteps plus(long stepMs, long forgottenMs) {
    long smallMs = Math.abs(stepMs) <= MAX_MS ? stepMs : 0;
    return smallMs == 0 && forgottenMs == 0
        ? this
        : new SmallSteps(
            bounded(forwardMs + smallMs - forgottenMs), bounded(backMs - smallMs - forgottenMs));
  }

  private static long bounded(long sumMs) {
    return Math.max(0, Math.min(sumMs, MAX_MS));
  }
}
