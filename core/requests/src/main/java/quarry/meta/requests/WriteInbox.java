package quarry.meta.requests;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.namespace.write.PendingWrite;

/**
 * Writes on their way to the pipeline, which has its own limits. Bulk ones have room of their own,
 * since they may wait long. Safe on any thread.
 */
final class WriteInbox {
  private static final long MAX_ORDINARY_BYTES = 32 << 20;
  private static final long MAX_BULK_BYTES = 32 << 20;

  /** Under a second and a half at the slower {@link BulkPace}. */
  private static final long MAX_BULK_KEYS = 131_072;

  private final Runnable onFirst;
  private final AtomicLong bulkKeys = new AtomicLong();
  private final AtomicLong bulkBytes = new AtomicLong();

  // Guarded by this.
  private List<PendingWrite> arrived = new ArrayList<>();
  private long ordinaryBytes;

  /**
   * @param onFirst called when a write arrives and none was there to take
   */
  WriteInbox(Runnable onFirst) {
    this.onFirst = onFirst;
  }

  /** Returns false if there is no room. A bulk write keeps its room until {@link #release}. */
  boolean offer(PendingWrite attempt) {
    boolean isFirst;
    synchronized (this) {
      if (!reserve(attempt)) {
        return false;
      }
      isFirst = arrived.isEmpty();
      arrived.add(attempt);
    }
    if (isFirst) {
      onFirst.run();
    }
    return true;
  }

  synchronized List<PendingWrite> takeAll() {
    List<PendingWrite> taken = arrived;
    arrived = new ArrayList<>(taken.size());
    ordinaryBytes = 0;
    return taken;
  }

  void release(PendingWrite bulk) {
    bulkKeys.addAndGet(-bulk.weight());
    bulkBytes.addAndGet(-bulk.bytes());
  }

  synchronized boolean isEmpty() {
    return arrived.isEmpty() && bulkKeys.get() == 0;
  }

  private boolean reserve(PendingWrite attempt) {
    if (!attempt.isBulk()) {
      boolean fits = ordinaryBytes < MAX_ORDINARY_BYTES;
      ordinaryBytes += fits ? attempt.bytes() : 0;
      return fits;
    }
    boolean fits = bulkKeys.get() < MAX_BULK_KEYS && bulkBytes.get() < MAX_BULK_BYTES;
    if (fits) {
      bulkKeys.addAndGet(attempt.weight());
      bulkBytes.addAndGet(attempt.bytes());
    }
    return fits;
  }
}
