package quarry.meta.listenerstore.upgrade;

import static quarry.meta.listenerstore.page.PageFormat.MAX_INLINE_BYTES;
import static quarry.meta.listenerstore.page.PageFormat.MAX_KEY_BYTES;
import static quarry.meta.listenerstore.page.PageFormat.SIZE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.BODY_UNKNOWN;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.FORM_DELETE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.FORM_OVERFLOW;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.FORM_SHIFT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.INT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.LONG;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MAX_ENDING;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MAX_PIECE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MODEL_VALUE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.OFFSET_MASK;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.ORDER_SHIFT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.OVERFLOW_PAGES;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.PIECE_HEX;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.PIECE_LAST;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.ROWS;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SHARED_SHIFT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SHORT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SLOTS;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SLOT_BYTES;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SLOT_PRESENT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SPREAD;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.wordOffset;

import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.protocol.rows.Words;

/** Reads the rows of one old page at a time, in order. See {@link OldPageFormat}. */
final class OldPage {
  /** As many slots as fit a page. */
  static final int MAX_ROWS = (SIZE - SLOTS) / SLOT_BYTES - 1;

  /** The page's bytes. */
  final byte[] bytes = new byte[SIZE + Words.SLACK];

  /** The key that was last read. The end of a run is one byte longer than its last key. */
  final byte[] key = new byte[MAX_KEY_BYTES + 1 + Words.SLACK];

  int keyLength;

  /** Room for any value that lies in the page. */
  final byte[] value = new byte[MAX_INLINE_BYTES];

  private int rows;
  private int bodies;

  /** Where the value of the row last read starts. */
  private int valueAt;

  /** Starts to read it as a page of rows. */
  void openRows() {
    rows = (short) SHORT.get(bytes, ROWS) & 0xFFFF;
    bodies = SLOTS + (rows + 1) * SLOT_BYTES;
    if (rows == 0 || rows > MAX_ROWS) {
      throw new IndexOutOfBoundsException("a page claims " + rows + " rows");
    }
  }

  int rows() {
    return rows;
  }

  int overflowPages() {
    return (short) SHORT.get(bytes, OVERFLOW_PAGES) & 0xFFFF;
  }

  /** Reads the key of the row after the last one read. */
  void readKey(int row) {
    int slot = slot(row);
    int at = bodies + (slot & OFFSET_MASK);
    int length = slot >>> SHARED_SHIFT;
    key[length++] = (byte) ~(slot >>> ORDER_SHIFT);
    int ending = bytes[at++] & MAX_ENDING;
    int piece;
    do {
      piece = bytes[at++];
      int size = piece & MAX_PIECE;
      if ((piece & PIECE_HEX) == 0) {
        Words.copy(bytes, at, key, length, size);
        length += size;
      } else {
        Words.unpackDigits(bytes, at, key, length, 2 * size);
        length += 2 * size;
      }
      at += size;
    } while ((piece & PIECE_LAST) == 0);
    LONG.set(key, length, (long) LONG.get(bytes, SLOTS - ending));
    LONG.set(key, length + Long.BYTES, (long) LONG.get(bytes, SLOTS - ending + Long.BYTES));
    keyLength = length + ending;
    valueAt = at;
  }

  /** Of any row. */
  boolean isDelete(int row) {
    return form(row) == FORM_DELETE;
  }

  /** Of any row. */
  Prior prior(int row) {
    if ((slot(row) & SLOT_PRESENT) != 0) {
      return Prior.PRESENT;
    }
    return (flags(row) & BODY_UNKNOWN) == 0 ? Prior.ABSENT : Prior.UNKNOWN;
  }

  /** Whether the value of the row last read lies in overflow pages. */
  boolean overflows(int row) {
    return form(row) == FORM_OVERFLOW;
  }

  int overflowOffset() {
    return (int) INT.get(bytes, valueAt);
  }

  /** Of the part after the head. */
  int overflowLength() {
    return (int) INT.get(bytes, valueAt + Integer.BYTES);
  }

  /** Copies the first bytes of an overflowing value, which lie in the page. */
  void copyHead(byte[] into) {
    System.arraycopy(bytes, valueAt + 2 * Integer.BYTES, into, 0, OldPageFormat.HEAD_BYTES);
  }

  /**
   * Unpacks the row last read into {@link #value}, and returns its length. It must not overflow.
   */
  int readValue(int row) {
    int words = form(row);
    int at = valueAt;
    long first = words > 0 ? word(0, at) : 0;
    at += words > 0 ? wordBytes(at) : 0;
    long second = words > 1 ? word(1, at) : 0;
    at += words > 1 ? wordBytes(at) : 0;
    long last = words > 2 ? word(2, at) : 0;
    at += words > 2 ? wordBytes(at) : 0;
    long lastButOne = words > 3 ? word(3, at) : 0;
    at += words > 3 ? wordBytes(at) : 0;
    int between = bodyEnd(row) - at;
    int length = words * Long.BYTES + between;
    LONG.set(value, 0, first);
    LONG.set(value, Long.BYTES, second);
    System.arraycopy(bytes, at, value, Math.min(words, 2) * Long.BYTES, between);
    if (words > 2) {
      LONG.set(value, wordOffset(2, length), last);
    }
    if (words > 3) {
      LONG.set(value, wordOffset(3, length), lastButOne);
    }
    return length;
  }

  private long word(int word, int at) {
    long differing = SPREAD[bytes[at] & 0xFF];
    long model = (long) LONG.get(bytes, MODEL_VALUE + word * Long.BYTES);
    return (model & ~differing) | Long.expand((long) LONG.get(bytes, at + 1), differing);
  }

  private int wordBytes(int at) {
    return 1 + Integer.bitCount(bytes[at] & 0xFF);
  }

  private int form(int row) {
    return (flags(row) & ~BODY_UNKNOWN) >>> FORM_SHIFT;
  }

  private int flags(int row) {
    return bytes[bodies + (slot(row) & OFFSET_MASK)] & 0xFF;
  }

  private int bodyEnd(int row) {
    return bodies + (slot(row + 1) & OFFSET_MASK);
  }

  private int slot(int row) {
    return (int) INT.get(bytes, SLOTS + row * SLOT_BYTES);
  }
}
