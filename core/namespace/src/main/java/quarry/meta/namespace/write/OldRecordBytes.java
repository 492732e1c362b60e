package quarry.meta.namespace.write;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the stored records that unfinished writes have read. A request's size says nothing of
 * them: a short batch can rename a thousand large records, or ask for them back. Any thread.
 */
final class OldRecordBytes {
  private final long limit;
  private final AtomicLong bytes = new AtomicLong();

  OldRecordBytes(long limit) {
    this.limit = limit;
  }

  void add(long count) {
    // A new key has no old record, and reading threads contend for the counter.
    if (count != 0) {
      bytes.addAndGet(count);
    }
  }

  boolean isFull() {
    return isFullWithout(0);
  }

  /** Whether others have filled it. A write that waited for its own bytes would wait for ever. */
  boolean isFullWithout(long own) {
    return bytes.get() - own >= limit;
  }
}
