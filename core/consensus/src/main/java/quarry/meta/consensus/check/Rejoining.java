package quarry.meta.consensus.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps a listener that is not serving from starting to until it is close to current. Reads would
 * wait for its backlog, and take the processor that works it off. One that gets no closer serves
 * all the same, a little later. See journal/restarting-listeners.md.
 */
final class Rejoining {
  private static final long CLOSE_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(5);

  private final long maxLagNanos;
  private boolean isDelaying;
  private long delayingSince;

  Rejoining(long maxLagNanos) {
    this.maxLagNanos = maxLagNanos;
  }

  /** Whether a check whose entry has just been applied may open the gate. */
  boolean admits(long startedNanos, long answeredNanos, long now) {
    boolean isWithinLimit = now - startedNanos <= maxLagNanos;
    if (!isDelaying) {
      delayingSince = now;
    }
    isDelaying =
        isWithinLimit && now - answeredNanos > CLOSE_NANOS && now - delayingSince < MAX_DELAY_NANOS;
    return !isDelaying;
  }
}
