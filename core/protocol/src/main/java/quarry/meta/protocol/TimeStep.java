package quarry.meta.protocol;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A move of the log's time that a running cluster with right clocks does not make. Backward it is a
 * reset. Forward it is a jump: the clocks were set ahead, or the cluster was down, or entries were
 * missed, and the log does not tell which.
 *
 * @param position where it begins, in any order that grows with the log
 */
public record TimeStep(long position, long fromMs, long toMs) {
  /** Voters' clocks that are this near count as agreeing. */
  public static final long TOLERANCE_MS = 5000;

  /** How long before a reset any jump is taken to have perhaps been the clocks' own. */
  public static final long DOUBT_MS = Duration.ofDays(31).toMillis();

  /** An ordinary restart takes no longer, so nobody is asked to confirm a jump of this length. */
  public static final long RESTART_MS = Duration.ofMinutes(3).toMillis();

  /** What an unset clock can gain in {@link #DOUBT_MS}, at 100 parts in a million. */
  private static final long MAX_DRIFT_MS = DOUBT_MS / 10_000;

  public boolean isReset() {
    return toMs < fromMs;
  }

  public boolean isJump() {
    return toMs - fromMs > TOLERANCE_MS;
  }

  /** Whether it is a jump that counts as an outage only if a clock or an operator vouches. */
  public boolean isLong() {
    return toMs - fromMs > RESTART_MS;
  }

  /** Whether it is a reset which shows that the clocks were wrong before it. */
  public boolean undoesWrongClocks() {
    return fromMs - toMs > TOLERANCE_MS;
  }

  /** This jump and a later one as a single one. */
  public TimeStep plus(TimeStep later) {
    return new TimeStep(position, later.fromMs - (toMs - fromMs), later.toMs);
  }

  /** For a reset: how far the clocks may still be ahead, as a jump. Null if it undid the jumps. */
  public @Nullable TimeStep leftOf(List<TimeStep> jumps) {
    long leftMs = jumps.stream().mapToLong(jump -> jump.toMs - jump.fromMs).sum() - (fromMs - toMs);
    // Nobody knows what is left of a drift, so that is in doubt but explains nothing.
    return Math.abs(leftMs) <= TOLERANCE_MS
        ? null
        : new TimeStep(position, toMs - Math.max(leftMs, 0), toMs);
  }

  /**
   * For a reset: whether the jumps may all be outages, and the clocks have drifted ahead. That is
   * so if a drift can be as large, and it fits neither one jump nor the latest together. Only jumps
   * from {@link #firstInDoubt} on count, since the time after an earlier one stays exact.
   */
  public boolean mayUndoDrift(List<TimeStep> jumps) {
    long first = firstInDoubt(jumps);
    long sumMs = 0;
    for (int i = jumps.size() - 1; i >= 0 && jumps.get(i).position >= first; i--) {
      long jumpMs = jumps.get(i).toMs - jumps.get(i).fromMs;
      sumMs += jumpMs;
      if (undoesMostOf(jumpMs) || undoesMostOf(sumMs)) {
        return false;
      }
    }
    return undoesWrongClocks() && fromMs - toMs <= MAX_DRIFT_MS;
  }

  /** A reset falls short of its jump if it comes late, or if the jump held an outage too. */
  private boolean undoesMostOf(long jumpMs) {
    return fromMs - toMs <= jumpMs + TOLERANCE_MS && 2 * (fromMs - toMs) >= jumpMs;
  }

  /**
   * For a reset: the first position at which the clocks may have been ahead. They were at the
   * latest by the jumps that add up to the reset, and may have been by an earlier one of any size:
   * the later ones may be outages, and a reset falls short by the time that passed before it was
   * made. If the jumps do not add up, the clocks crept ahead, since nobody knows when.
   *
   * @param jumps what the last reset that {@link #undoesWrongClocks} left, and those since
   * @return {@link Long#MIN_VALUE} for any position, and {@link Long#MAX_VALUE} for none
   */
  public long firstInDoubt(List<TimeStep> jumps) {
    if (!undoesWrongClocks()) {
      return Long.MAX_VALUE;
    }
    long unexplainedMs = fromMs - toMs - TOLERANCE_MS;
    long first = Long.MAX_VALUE;
    for (int i = jumps.size() - 1; i >= 0; i--) {
      TimeStep jump = jumps.get(i);
      if (unexplainedMs > 0 || jump.toMs >= toMs - DOUBT_MS) {
        first = Math.min(first, jump.position);
      }
      unexplainedMs -= jump.toMs - jump.fromMs;
    }
    return unexplainedMs > 0 ? Long.MIN_VALUE : first;
  }
}
