package quarry.meta.namespace.resident;

import java.util.Arrays;
import java.util.List;
import quarry.meta.namespace.store.Row;

/** Writes ascending entries over one page, and on into new ones if they do not fit. */
final class PageWriter {
  /** A page may be filled to the brim. */
  static final int FULL = Pages.PAGE_BYTES - Entries.HEADER_BYTES;

  private final Pages pages;
  private final byte[] page = new byte[Pages.PAGE_BYTES];
  private final byte[] lastKey = new byte[Entries.MAX_KEY_BYTES];
  private List<Row> forParent = List.of();
  private long generation;
  private boolean isBranch;
  private int fillBytes;
  private int number;
  private int size;
  private int count;
  private int lastKeyLength;

  PageWriter(Pages pages) {
    this.pages = pages;
  }

  /**
   * @param fillBytes a page ends before the entry that would take it past this size
   * @param forParent receives a pointer to each page after the first
   */
  void start(int number, boolean isBranch, long generation, int fillBytes, List<Row> forParent) {
    this.number = number;
    this.isBranch = isBranch;
    this.generation = generation;
    this.fillBytes = fillBytes;
    this.forParent = forParent;
    clear();
  }

  void add(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength)
      throws Pages.FullException {
    int shared = Arrays.mismatch(lastKey, 0, lastKeyLength, key, 0, keyLength);
    int least = isBranch ? 2 : 1;
    if (count >= least
        && size + Entries.HEADER_BYTES + keyLength - shared + valueLength > fillBytes) {
      finish();
      number = pages.allocate();
      // Between leaves, the shortest key that parts them will do.
      forParent.add(Entries.pointer(Arrays.copyOf(key, isBranch ? keyLength : shared + 1), number));
      clear();
    }
    if (count == 0) {
      append(key, 0, isBranch ? 0 : keyLength, value, valueOffset, valueLength);
    } else {
      append(key, shared, keyLength, value, valueOffset, valueLength);
    }
  }

  boolean isEmpty() {
    return count == 0;
  }

  void finish() {
    Entries.INT.set(page, size, Entries.END);
    pages.write(number, generation, page, size + Entries.HEADER_BYTES);
  }

  private void append(
      byte[] key, int shared, int keyLength, byte[] value, int valueOffset, int valueLength) {
    int suffixLength = keyLength - shared;
    Entries.INT.set(page, size, Entries.header(shared, suffixLength, valueLength));
    size += Entries.HEADER_BYTES;
    System.arraycopy(key, shared, page, size, suffixLength);
    System.arraycopy(value, valueOffset, page, size + suffixLength, valueLength);
    System.arraycopy(key, shared, lastKey, shared, suffixLength);
    size += suffixLength + valueLength;
    lastKeyLength = keyLength;
    count++;
  }

  private void clear() {
    size = 0;
    count = 0;
    lastKeyLength = 0;
  }
}
