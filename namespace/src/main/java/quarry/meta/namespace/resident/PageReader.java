package quarry.meta.namespace.resident;

import java.util.Arrays;

/** Walks a private copy of one page. Not thread-safe. */
final class PageReader {
  private static final ThreadLocal<PageReader> LOCAL = ThreadLocal.withInitial(PageReader::new);

  final byte[] page = new byte[PageFormat.PAGE_BYTES];

  /** The current entry's key, unless the reader is at the end. */
  final byte[] key = new byte[PageFormat.MAX_KEY_BYTES];

  private boolean borrowed;
  private int index;
  private long slot;

  /** Returns this thread's reader, or a new one if that is in use. */
  static PageReader borrow() {
    PageReader local = LOCAL.get();
    PageReader reader = local.borrowed ? new PageReader() : local;
    reader.borrowed = true;
    return reader;
  }

  void giveBack() {
    borrowed = false;
  }

  void first() {
    moveTo(0);
  }

  void next() {
    moveTo(index + 1);
  }

  /** Moves to the entry at which a search of the same page for {@code target} stopped. */
  void moveTo(PageSearch search, byte[] target) {
    if (search.index < count()) {
      System.arraycopy(target, 0, key, 0, PageFormat.shared(slotAt(search.index)));
    }
    moveTo(search.index);
  }

  boolean atEnd() {
    return index >= count();
  }

  /** Returns the size that the entries would have in a rewritten page. */
  int usedBytes() {
    int bytes = 0;
    for (int i = 0; i < count(); i++) {
      bytes += PageFormat.SLOT_BYTES + PageFormat.bodyLength(slotAt(i));
    }
    return bytes;
  }

  /** In a branch: returns the key of the entry that points at a child. */
  byte[] keyOf(int child) {
    first();
    while ((int) PageFormat.INT.get(page, valueOffset()) != child) {
      next();
    }
    return copyKey();
  }

  int keyLength() {
    return PageFormat.shared(slot) + PageFormat.suffixLength(slot);
  }

  byte[] copyKey() {
    return Arrays.copyOf(key, keyLength());
  }

  /** Compares the current key with another. The end is above every key. */
  int compareKey(byte[] other) {
    return atEnd() ? 1 : Arrays.compareUnsigned(key, 0, keyLength(), other, 0, other.length);
  }

  int valueOffset() {
    return PageFormat.valueOffset(slot);
  }

  int valueLength() {
    return PageFormat.valueLength(slot);
  }

  private void moveTo(int at) {
    index = at;
    if (!atEnd()) {
      slot = slotAt(at);
      System.arraycopy(
          page,
          PageFormat.suffixOffset(slot),
          key,
          PageFormat.shared(slot),
          PageFormat.suffixLength(slot));
    }
  }

  private int count() {
    return (int) PageFormat.INT.get(page, PageFormat.COUNT);
  }

  private long slotAt(int at) {
    return (long) PageFormat.LONG.get(page, PageFormat.slotOffset(at));
  }
}
