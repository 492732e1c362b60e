package quarry.meta.protocol.call;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps a queue of reads to what can be answered soon: as much as has lately left it in {@link
 * #MAX_WAIT_NANOS}. Any more is refused as it arrives, before it has cost a wait or the disk. Only
 * a lasting backlog shows how fast a queue moves, so a burst is let in. See
 * journal/reads-under-overload.md. Not thread-safe.
 */
public final class WaitLimit {
  /** Half of the work that the client library gives a node when no other has room. */
  public static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Refused callers pause, and what they send next is no burst. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int shortLength;
  private boolean isBacklogged;
  private long periodAt;
  private long served;
  private long limit = Long.MAX_VALUE;
  private long limitAt;

  /** A queue under this length takes anything, and the clock is not read for it. */
  public WaitLimit(int shortLength) {
    this.shortLength = shortLength;
  }

  /** Judges each arrival at a queue of this length. */
  public boolean admits(int length, LongSupplier nanoClock) {
    if (length < shortLength) {
      isBacklogged &= length >= shortLength / 2;
      return true;
    }
    long now = nanoClock.getAsLong();
    if (!isBacklogged || now - periodAt >= PERIOD_NANOS) {
      if (isBacklogged) {
        limit = served * MAX_WAIT_NANOS / (now - periodAt);
        limitAt = now;
      }
      isBacklogged = true;
      periodAt = now;
      served = 0;
    }
    return length < limit || now - limitAt > MEMORY_NANOS;
  }

  /** So many have left the queue. */
  public void onServed(int count) {
    served += count;
  }

  /** The queue has stood still for a reason that has passed. */
  void forget() {
    isBacklogged = false;
    limit = Long.MAX_VALUE;
  }
}
