package quarry.meta.consensus.latency;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Follows the reads on which a leader decides writes, as they go to the disk and come back. Time in
 * a queue before that is left out, since an overload lengthens it too.
 */
public final class OldRecordWaits {
  /** The reads of one pool of threads. */
  public static final class Pool {
    private final AtomicLong begun = new AtomicLong();
    private final AtomicLong ended = new AtomicLong();
    private final Set<Long> unfinished = ConcurrentHashMap.newKeySet();

    // Core thread only.
    private final StallTimer oldestRead = new StallTimer();
    private long oldest;

    /** Returns what to pass to {@link #end}. Safe on any thread. */
    public long begin() {
      long read = begun.incrementAndGet();
      unfinished.add(read);
      return read;
    }

    /** Safe on any thread. */
    public void end(long read) {
      unfinished.remove(read);
      ended.incrementAndGet();
    }

    void showTo(LagTimer lag, long now) {
      long endedFirst = ended.get();
      lag.observe(begun.get(), endedFirst, now);
    }

    /** How long one read has been seen to be the oldest, however many others have ended. */
    long stalledNanos(long now) {
      long present = unfinished.stream().min(Long::compare).orElse(0L);
      if (present != oldest) {
        oldest = present;
        oldestRead.onProgress(now);
      }
      oldestRead.setOwed(present > 0, now);
      return oldestRead.stalledNanos(now);
    }
  }

  private final Pool ordinary = new Pool();
  private final Pool bulk = new Pool();

  public Pool ordinary() {
    return ordinary;
  }

  /** Each of these reads many rows at a low priority, so they count only when they hang. */
  public Pool bulk() {
    return bulk;
  }
}
