package quarry.meta.namespace.write;

import java.util.function.LongSupplier;
import quarry.meta.namespace.codec.Totals;

/**
 * How many versions a new leader skips. It cannot tell whether another log once went on from the
 * same state, as it did if a backup was restored twice or all voters went back to old disks. A
 * caller may still hold versions of that log, and its {@code ifVersion} must not match a new
 * record.
 */
public final class VersionGaps {
  /** Several times as many as a leader can give out, so time outruns any lost log. */
  private static final long VERSIONS_PER_MS = 2048;

  /**
   * Six days' worth. A wrong clock must not push versions past 2^53, where JSON's readers round.
   */
  private static final long MAX_TIMED_GAP = 1L << 40;

  /** A new leader's clock is often a little behind the old leader's. */
  private static final long CLOCK_SKEW_MS = 5000;

  /** Small, since every election takes such a gap for as long as the log's time is ahead. */
  private static final long MAX_UNTIMED_GAP = 1L << 32;

  /** Some hundreds of restores in a row stay below 2^53. */
  private static final long MAX_RESTORE_GAP = 1L << 44;

  private final long drawnGap;

  /** How many payloads the log had when this process first led, or -1 before that. */
  private long firstLedAt = -1;

  /**
   * Takes a gap that this process has drawn at random. Clocks can go back along with the disks, and
   * then measure the same time again. But a process cannot outlive its disk, so the first versions
   * that it gives out also skip this gap.
   */
  public VersionGaps(long drawnGap) {
    this.drawnGap = drawnGap;
  }

  /** Returns the totals that a leader goes on from. */
  Totals skip(Totals last, long nowMs, LongSupplier random) {
    if (firstLedAt < 0) {
      firstLedAt = last.payloads();
    }
    boolean isNewLog = last.payloads() == 0 && last.serial() == 0;
    long serial =
        last.serial()
            + (isNewLog ? 0 : gap(last, nowMs, random))
            + (last.payloads() == firstLedAt ? drawnGap : 0);
    return new Totals(last.payloads(), last.timeMs(), serial, last.objects(), last.digest());
  }

  private static long gap(Totals last, long nowMs, LongSupplier random) {
    if (last.payloads() == 0) {
      // A restored state has no time, and every restore of one backup loads the same serial.
      return Math.floorMod(random.getAsLong(), MAX_RESTORE_GAP);
    }
    long elapsedMs = nowMs - last.timeMs();
    if (elapsedMs < -CLOCK_SKEW_MS) {
      return Math.floorMod(random.getAsLong(), MAX_UNTIMED_GAP);
    } else if (elapsedMs > MAX_TIMED_GAP / VERSIONS_PER_MS) {
      return MAX_TIMED_GAP + Math.floorMod(random.getAsLong(), MAX_TIMED_GAP);
    }
    return Math.max(0, elapsedMs) * VERSIONS_PER_MS;
  }
}
