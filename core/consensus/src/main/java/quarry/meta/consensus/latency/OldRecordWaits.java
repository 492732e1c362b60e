package quarry.meta.consensus.latency;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the reads on which a leader decides writes, as they go to the disk and come back. Time in
 * a queue before that is left out, since an overload lengthens it too. Safe on any thread.
 */
public final class OldRecordWaits {
  private final AtomicLong begun = new AtomicLong();
  private final AtomicLong ended = new AtomicLong();

  public void begin() {
    begun.incrementAndGet();
  }

  public void end() {
    ended.incrementAndGet();
  }

  void showTo(LagTimer lag, long now) {
    long endedFirst = ended.get();
    lag.observe(begun.get(), endedFirst, now);
  }
}
