package quarry.meta.namespace.resident;

import java.util.Arrays;
import quarry.meta.namespace.store.Row;

/** Walks a private copy of one page. Not thread-safe. */
final class PageReader {
  private static final ThreadLocal<PageReader> LOCAL = ThreadLocal.withInitial(PageReader::new);

  final byte[] page = new byte[Pages.PAGE_BYTES];

  /** The current entry's key, unless the reader is at the end. */
  final byte[] key = new byte[Entries.MAX_KEY_BYTES];

  private boolean borrowed;
  private int position;
  private int header;

  /** Whether the last {@link #seek} stopped at its very target. */
  private boolean exact;

  /** How much the last entry that a seek passed has in common with its target. */
  private int matched;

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

  /** Copies a page; see {@link Pages#read}. Then call {@link #first} or {@link #seek}. */
  boolean load(Pages pages, int number, long generation) {
    return pages.read(number, generation, page);
  }

  void first() {
    moveTo(0);
  }

  void next() {
    moveTo(position + Entries.size(header));
  }

  boolean atEnd() {
    return header == Entries.END;
  }

  /** Returns the size of all entries. */
  int usedBytes() {
    int at = 0;
    while (headerAt(at) != Entries.END) {
      at += Entries.size(headerAt(at));
    }
    return at;
  }

  /** Seeks to a change, and returns about how many bytes it would add. */
  int growthFrom(Row change) {
    boolean present = seek(change.key());
    if (change.value() == null) {
      return present ? -valueLength() : 0;
    }
    int valueLength = Entries.storedLength(change.value());
    return present
        ? valueLength - valueLength()
        : Entries.HEADER_BYTES + change.key().length - matched + valueLength;
  }

  /** Moves to the first entry at or after {@code target}, and returns whether it equals it. */
  boolean seek(byte[] target) {
    // An entry that shares more than `matched` with its predecessor is still below the target, and
    // one that shares less is above it.
    matched = 0;
    int at = 0;
    exact = false;
    for (int next; (next = headerAt(at)) != Entries.END; at += Entries.size(next)) {
      int shared = Entries.shared(next);
      if (shared < matched) {
        break;
      }
      if (shared == matched) {
        int more =
            matchIfBelow(at + Entries.HEADER_BYTES, Entries.suffixLength(next), target, matched);
        if (more < 0) {
          break;
        }
        matched += more;
      }
    }
    if (headerAt(at) != Entries.END) {
      System.arraycopy(target, 0, key, 0, Entries.shared(headerAt(at)));
    }
    moveTo(at);
    return exact;
  }

  /** In a branch: returns the child that may hold {@code target}, and moves to the entry after. */
  int childFor(byte[] target) {
    if (seek(target)) {
      next();
    }
    return (int) Entries.INT.get(page, position - Integer.BYTES);
  }

  /** In a branch: returns the key of the entry that points at a child. */
  byte[] keyOf(int child) {
    first();
    while ((int) Entries.INT.get(page, valueOffset()) != child) {
      next();
    }
    return copyKey();
  }

  int keyLength() {
    return Entries.shared(header) + Entries.suffixLength(header);
  }

  byte[] copyKey() {
    return Arrays.copyOf(key, keyLength());
  }

  /** Compares the current key with another. The end is above every key. */
  int compareKey(byte[] other) {
    return atEnd() ? 1 : Arrays.compareUnsigned(key, 0, keyLength(), other, 0, other.length);
  }

  int valueOffset() {
    return position + Entries.HEADER_BYTES + Entries.suffixLength(header);
  }

  int valueLength() {
    return Entries.valueLength(header);
  }

  /** Returns how many bytes of a suffix match the target's rest, or -1 unless it sorts below. */
  private int matchIfBelow(int suffix, int length, byte[] target, int from) {
    // Nearly always the first byte decides, which is much cheaper than a general comparison.
    if (length > 0 && from < target.length && page[suffix] != target[from]) {
      return Byte.compareUnsigned(page[suffix], target[from]) < 0 ? 0 : -1;
    }
    int same = Arrays.mismatch(page, suffix, suffix + length, target, from, target.length);
    exact = same < 0;
    if (exact || from + same == target.length) {
      return -1;
    }
    boolean below =
        same == length || Byte.compareUnsigned(page[suffix + same], target[from + same]) < 0;
    return below ? same : -1;
  }

  private void moveTo(int at) {
    position = at;
    header = headerAt(at);
    if (!atEnd()) {
      System.arraycopy(
          page,
          at + Entries.HEADER_BYTES,
          key,
          Entries.shared(header),
          Entries.suffixLength(header));
    }
  }

  private int headerAt(int at) {
    return (int) Entries.INT.get(page, at);
  }
}
