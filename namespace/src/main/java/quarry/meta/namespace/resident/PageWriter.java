package quarry.meta.namespace.resident;

import java.util.Arrays;
import java.util.List;
import quarry.meta.namespace.store.Row;

/**
 * Writes ascending entries over one page, and on into new ones if they do not fit. A page ends a
 * little early if a shorter key parts it from the next there, as between two directories. That
 * gives branches more children, and the tree fewer levels.
 */
final class PageWriter {
  /** A page may be filled to the brim. */
  static final int FULL = PageFormat.CAPACITY;

  /** How much of its fill a page may give up for a shorter parting key. */
  private static final int EARLY_END_PERCENT = 30;

  private final Pages pages;
  private final PageReader moved = new PageReader();
  private final byte[] page = new byte[PageFormat.PAGE_BYTES];
  private final byte[] lastKey = new byte[PageFormat.MAX_KEY_BYTES];
  private List<Row> forParent = List.of();
  private boolean isBranch;
  private int fillBytes;
  private int number;
  private int bodies;
  private int count;
  private int lastKeyLength;

  PageWriter(Pages pages) {
    this.pages = pages;
  }

  /**
   * @param fillBytes a page ends before the entry that would take it past this size
   * @param forParent receives a pointer to each page after the first
   */
  void start(int number, boolean isBranch, int fillBytes, List<Row> forParent) {
    this.number = number;
    this.isBranch = isBranch;
    this.fillBytes = fillBytes;
    this.forParent = forParent;
    clear();
  }

  void add(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength)
      throws Pages.FullException {
    int shared = sharedWithLast(key, keyLength);
    int bytes = PageFormat.SLOT_BYTES + keyLength - shared + valueLength;
    if (count < leastCount() || size() + bytes <= fillBytes) {
      append(key, keyLength, shared, value, valueOffset, valueLength);
      return;
    }
    int end = bestEnd(partingLength(shared, keyLength));
    if (end == count) {
      turnPage(key, partingLength(shared, keyLength));
    } else {
      moveToNewPage(end);
    }
    add(key, keyLength, value, valueOffset, valueLength);
  }

  boolean isEmpty() {
    return count == 0;
  }

  void finish() {
    PageFormat.INT.set(page, PageFormat.COUNT, count);
    PageFormat.INT.set(page, PageFormat.BODIES, bodies);
    pages.write(number, page);
  }

  private int sharedWithLast(byte[] key, int keyLength) {
    return count == 0 ? 0 : Arrays.mismatch(lastKey, 0, lastKeyLength, key, 0, keyLength);
  }

  private int leastCount() {
    return isBranch ? 2 : 1;
  }

  /** Between leaves, the shortest key that parts them will do. */
  private int partingLength(int shared, int keyLength) {
    return isBranch ? keyLength : shared + 1;
  }

  /** Returns how many entries to keep, given the parting key's length if all are kept. */
  private int bestEnd(int lengthAtEnd) {
    int best = count;
    int shortest = lengthAtEnd;
    int spare = size() - fillBytes * (100 - EARLY_END_PERCENT) / 100;
    for (int end = count - 1; end >= leastCount(); end--) {
      long slot = (long) PageFormat.LONG.get(page, PageFormat.slotOffset(end));
      spare -= PageFormat.SLOT_BYTES + PageFormat.bodyLength(slot);
      if (spare < 0) {
        break;
      }
      int shared = PageFormat.shared(slot);
      int length = partingLength(shared, shared + PageFormat.suffixLength(slot));
      if (length < shortest) {
        shortest = length;
        best = end;
      }
    }
    return best;
  }

  private void moveToNewPage(int from) throws Pages.FullException {
    PageFormat.INT.set(page, PageFormat.COUNT, count);
    System.arraycopy(page, 0, moved.page, 0, page.length);
    moved.first();
    for (int i = 0; i < from; i++) {
      moved.next();
    }
    long first = (long) PageFormat.LONG.get(page, PageFormat.slotOffset(from));
    count = from;
    bodies = PageFormat.suffixOffset(first) + PageFormat.bodyLength(first);
    turnPage(moved.key, partingLength(PageFormat.shared(first), moved.keyLength()));
    for (; !moved.atEnd(); moved.next()) {
      int length = moved.keyLength();
      int shared = sharedWithLast(moved.key, length);
      append(moved.key, length, shared, moved.page, moved.valueOffset(), moved.valueLength());
    }
  }

  private void turnPage(byte[] nextKey, int partingLength) throws Pages.FullException {
    finish();
    number = pages.allocate();
    forParent.add(PageFormat.pointer(Arrays.copyOf(nextKey, partingLength), number));
    clear();
  }

  private int size() {
    return count * PageFormat.SLOT_BYTES + PageFormat.PAGE_BYTES - bodies;
  }

  private void append(
      byte[] key, int length, int shared, byte[] value, int valueOffset, int valueLength) {
    int keyLength = count == 0 && isBranch ? 0 : length;
    int suffixLength = keyLength - shared;
    bodies -= suffixLength + valueLength;
    int nextByte = PageFormat.byteAt(key, keyLength, shared);
    long slot = PageFormat.slot(shared, nextByte, bodies, suffixLength, valueLength);
    PageFormat.LONG.set(page, PageFormat.slotOffset(count), slot);
    System.arraycopy(key, shared, page, bodies, suffixLength);
    System.arraycopy(value, valueOffset, page, bodies + suffixLength, valueLength);
    System.arraycopy(key, shared, lastKey, shared, suffixLength);
    lastKeyLength = keyLength;
    count++;
  }

  private void clear() {
    bodies = PageFormat.PAGE_BYTES;
    count = 0;
    lastKeyLength = 0;
  }
}
