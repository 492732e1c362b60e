package quarry.meta.requests;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteLimits;

/**
 * Writes on their way to the pipeline, which has its own limits. Bulk ones have room of their own,
 * since they may wait long. Safe on any thread.
 */
final class WriteInbox {
  /** Under a second and a half at the slower {@link BulkPace}. */
  private static final long MAX_BULK_KEYS = 131_072;

  /** A backlog is taken in parts of this many writes, which take about a millisecond to decide. */
  static final int WRITES_PER_PART = 1024;

  private static final class Part {
    final List<PendingWrite> writes = new ArrayList<>();
    long ordinaryBytes;

    void add(PendingWrite attempt) {
      writes.add(attempt);
      ordinaryBytes += attempt.isBulk() ? 0 : attempt.cost();
    }
  }

  private final long maxBytes;
  private final Runnable wake;
  private final AtomicLong bulkKeys = new AtomicLong();
  private final AtomicLong bulkBytes = new AtomicLong();

  // Guarded by this.
  private final Deque<Part> parts = new ArrayDeque<>();
  private long ordinaryBytes;
  private boolean isAwaited = true;

  /**
   * @param wake called for the first write, and for the first after each {@link #awaitWrite}
   */
  WriteInbox(WriteLimits limits, Runnable wake) {
    this.maxBytes = limits.waitingBytes();
    this.wake = wake;
  }

  /** Returns false if there is no room. A bulk write keeps its room until {@link #release}. */
  boolean offer(PendingWrite attempt) {
    boolean wasAwaited;
    synchronized (this) {
      if (!reserve(attempt)) {
        return false;
      }
      if (parts.isEmpty() || parts.getLast().writes.size() == WRITES_PER_PART) {
        parts.add(new Part());
      }
      parts.getLast().add(attempt);
      wasAwaited = isAwaited;
      isAwaited = false;
    }
    if (wasAwaited) {
      wake.run();
    }
    return true;
  }

  /** Takes the oldest writes, up to {@link #WRITES_PER_PART}. */
  synchronized List<PendingWrite> takePart() {
    Part part = parts.isEmpty() ? new Part() : parts.removeFirst();
    ordinaryBytes -= part.ordinaryBytes;
    return part.writes;
  }

  /** Asks to be woken by the next write, or returns false if one is here already. */
  synchronized boolean awaitWrite() {
    isAwaited = parts.isEmpty();
    return isAwaited;
  }

  void release(PendingWrite bulk) {
    bulkKeys.addAndGet(-bulk.weight());
    bulkBytes.addAndGet(-bulk.cost());
  }

  synchronized boolean isEmpty() {
    return parts.isEmpty() && bulkKeys.get() == 0;
  }

  private boolean reserve(PendingWrite attempt) {
    if (!attempt.isBulk()) {
      boolean fits = ordinaryBytes < maxBytes;
      ordinaryBytes += fits ? attempt.cost() : 0;
      return fits;
    }
    boolean fits = bulkKeys.get() < MAX_BULK_KEYS && bulkBytes.get() < maxBytes;
    if (fits) {
      bulkKeys.addAndGet(attempt.weight());
      bulkBytes.addAndGet(attempt.cost());
    }
    return fits;
  }
}
