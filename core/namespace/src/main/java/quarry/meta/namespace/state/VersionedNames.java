package quarry.meta.namespace.state;

import java.util.concurrent.atomic.AtomicIntegerArray;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/**
 * Tells, without a lookup, that a bucket has no delete markers. The invariant: a bucket that keeps
 * versions in any published view has its name's bit set. A false match costs only a second read, so
 * no bit is ever cleared. Written by the apply thread, and read by any.
 */
public final class VersionedNames {
  private static final int BITS = 1 << 19;

  private final AtomicIntegerArray words = new AtomicIntegerArray(BITS / Integer.SIZE);
  private volatile boolean isEmpty = true;

  VersionedNames(StoreView rows) {
    RowKind kind = RowKind.VERSIONED_MARK;
    try (StoreCursor marks = rows.cursor(kind.first(), kind.end())) {
      while (marks.next()) {
        addMark(marks.copyKey());
      }
    }
  }

  /** Takes the stored key of a bucket's mark. */
  void addMark(byte[] row) {
    int bit = bitOf(row, 1, row.length - 1);
    words.accumulateAndGet(bit / Integer.SIZE, 1 << bit, (word, mask) -> word | mask);
    isEmpty = false;
  }

  /** Takes the place of a bucket's name in an array. */
  public boolean mayInclude(byte[] bytes, int from, int length) {
    if (isEmpty) {
      return false;
    }
    int bit = bitOf(bytes, from, length);
    return (words.get(bit / Integer.SIZE) & 1 << bit) != 0;
  }

  private static int bitOf(byte[] bytes, int from, int length) {
    return (int) RowKey.hash(bytes, from, length) & (BITS - 1);
  }
}
