package quarry.meta.namespace.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The store's rows at one moment. Any number of threads may read it at once. */
public interface StoreView extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  /** Returns each key's value, or null. Cheaper than one by one if most of them are absent. */
  default byte[] @Nullable [] getAll(List<byte[]> keys) {
    return keys.stream().map(this::get).toArray(byte[][]::new);
  }

  /**
   * Reads the keys at once, so that one's wait for the disk holds up no other. Returns when the
   * receiver has been told of each, in any order, on this thread.
   */
  default void getEach(List<byte[]> keys, RowReceiver receiver) {
    for (int i = 0; i < keys.size(); i++) {
      receiver.onDeclined(i);
    }
  }

  /** Returns a cursor placed before the first row from {@code from} and below {@code to}. */
  StoreCursor cursor(byte[] from, byte[] to);

  /**
   * The same, but even in a lasting view it may jump over ranges that the store has counted as
   * empty. Audits and backups must see every row for themselves, and do not use it.
   */
  default StoreCursor listingCursor(byte[] from, byte[] to) {
    return cursor(from, to);
  }

  /**
   * Estimates how much lies from {@code from} and below {@code to}, in any unit that is roughly
   * proportional to rows. A store on disk answers from its indexes, without reading the rows.
   */
  default long weigh(byte[] from, byte[] to) {
    long rows = 0;
    try (StoreCursor cursor = cursor(from, to)) {
      while (cursor.next()) {
        rows++;
      }
    }
    return rows;
  }

  /** Whether the store asks for this lasting view to be closed, to free the disk that it holds. */
  default boolean isExpired() {
    return false;
  }

  /**
   * Whether the store asks the reader of this ordinary view to move to a newer one, because views
   * this old would keep more than one flushed write buffer in the heap.
   */
  default boolean isOutdated() {
    return false;
  }

  /** Called after every cursor has been closed. */
  @Override
  void close();
}
