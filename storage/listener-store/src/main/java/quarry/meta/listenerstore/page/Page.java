package quarry.meta.listenerstore.page;

import static java.util.Objects.requireNonNull;
import static quarry.meta.listenerstore.page.PageFormat.BODY_UNKNOWN;
import static quarry.meta.listenerstore.page.PageFormat.FORM_DELETE;
import static quarry.meta.listenerstore.page.PageFormat.FORM_OVERFLOW;
import static quarry.meta.listenerstore.page.PageFormat.FORM_SHIFT;
import static quarry.meta.listenerstore.page.PageFormat.INT;
import static quarry.meta.listenerstore.page.PageFormat.LONG;
import static quarry.meta.listenerstore.page.PageFormat.MAX_ENDING;
import static quarry.meta.listenerstore.page.PageFormat.MAX_INLINE_BYTES;
import static quarry.meta.listenerstore.page.PageFormat.MAX_KEY_BYTES;
import static quarry.meta.listenerstore.page.PageFormat.MAX_PIECE;
import static quarry.meta.listenerstore.page.PageFormat.MODEL_VALUE;
import static quarry.meta.listenerstore.page.PageFormat.OFFSET_MASK;
import static quarry.meta.listenerstore.page.PageFormat.ORDER_SHIFT;
import static quarry.meta.listenerstore.page.PageFormat.OVERFLOW_PAGES;
import static quarry.meta.listenerstore.page.PageFormat.PIECE_HEX;
import static quarry.meta.listenerstore.page.PageFormat.PIECE_LAST;
import static quarry.meta.listenerstore.page.PageFormat.ROWS;
import static quarry.meta.listenerstore.page.PageFormat.SHARED_SHIFT;
import static quarry.meta.listenerstore.page.PageFormat.SHORT;
import static quarry.meta.listenerstore.page.PageFormat.SIZE;
import static quarry.meta.listenerstore.page.PageFormat.SLOTS;
import static quarry.meta.listenerstore.page.PageFormat.SLOT_BYTES;
import static quarry.meta.listenerstore.page.PageFormat.SLOT_PRESENT;
import static quarry.meta.listenerstore.page.PageFormat.SPREAD;
import static quarry.meta.listenerstore.page.PageFormat.wordOffset;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row.Prior;

/**
 * Reads one page at a time, on one thread. It works on its own array, so a malformed page can only
 * throw {@link IndexOutOfBoundsException}. A lookup copies just the parts that it reads from the
 * pool, and checks after each that the pool still held the page.
 */
public final class Page {
  /** The pool reused the frame of a page that was only partly copied. The lookup starts again. */
  public static final class EvictedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private EvictedException() {
      super(null, null, false, false);
    }
  }

  /** Words are read and written whole, up to this far past their useful bytes. */
  private static final int SLACK = 16;

  /** The header and the slots of a typical page: six cache lines with the frame's own header. */
  static final int USUAL_HEAD_BYTES = 368;

  /** As many slots as fit a page. */
  static final int MAX_ROWS = (SIZE - SLOTS) / SLOT_BYTES - 1;

  /** The page's bytes. */
  public final byte[] bytes = new byte[SIZE + SLACK];

  /** The key that was last read. The end of a run is one byte longer than its last key. */
  public final byte[] key = new byte[MAX_KEY_BYTES + 1 + SLACK];

  public int keyLength;

  /** Room for any value that lies in the page. */
  public final byte[] value = new byte[MAX_INLINE_BYTES];

  /** Whether the last {@link #search} found the very key. */
  public boolean exact;

  private int rows;
  private int bodies;

  /** Where the value of the row last read starts. */
  private int valueAt;

  /** Whether the rest of the page still lies in a frame of the pool. */
  private boolean lazy;

  private @Nullable PagePool pool;

  private long frame;
  private long stamp;

  /** Declares that {@link #bytes} holds the whole page. */
  public void setWhole() {
    lazy = false;
  }

  void setLazy(PagePool pool, long frame, long stamp) {
    // Storing a reference costs the collector a fence, and it is nearly always the same.
    if (!pool.equals(this.pool)) {
      this.pool = pool;
    }
    this.lazy = true;
    this.frame = frame;
    this.stamp = stamp;
  }

  /** Makes sure that some of {@link #bytes} are here. */
  public void need(int from, int to) {
    if (lazy && !requireNonNull(pool).copy(frame, stamp, bytes, from, to)) {
      throw new EvictedException();
    }
  }

  /** Copies the bodies from a row on, so that they can be read whatever the pool does. */
  public void keepFrom(int row) {
    need(bodies + (slot(row) & OFFSET_MASK), SIZE);
    lazy = false;
  }

  /** Starts to read it as a page of rows. */
  public void openRows() {
    need(0, USUAL_HEAD_BYTES);
    rows = (short) SHORT.get(bytes, ROWS) & 0xFFFF;
    bodies = SLOTS + (rows + 1) * SLOT_BYTES;
    if (rows == 0 || rows > MAX_ROWS) {
      throw new IndexOutOfBoundsException("a page claims " + rows + " rows");
    }
    if (bodies > USUAL_HEAD_BYTES) {
      need(USUAL_HEAD_BYTES, bodies);
    }
  }

  public int rows() {
    return rows;
  }

  public int overflowPages() {
    return (short) SHORT.get(bytes, OVERFLOW_PAGES) & 0xFFFF;
  }

  /** Returns the first row at or after a target, or {@link #rows}. Its key can be read next. */
  public int search(byte[] target) {
    exact = false;
    return target.length == 0 ? 0 : search(0, 0, target);
  }

  /** As {@link #search(byte[])}, for a target above the key that was last read, of this row. */
  public int searchAfter(int row, byte[] target) {
    exact = false;
    return search(row + 1, Arrays.mismatch(key, 0, keyLength, target, 0, target.length), target);
  }

  /** The row before {@code from} is below the target, and shares {@code matched} bytes with it. */
  private int search(int from, int matched, byte[] target) {
    for (int row = from; ; row++) {
      int wanted = matched << Byte.SIZE | (~target[matched] & 0xFF);
      int order;
      while ((order = slot(row) >>> ORDER_SHIFT) > wanted) {
        row++;
      }
      if (order < wanted || row >= rows) {
        return Math.min(row, rows);
      }
      readKey(row);
      int same = Arrays.mismatch(key, matched, keyLength, target, matched, target.length);
      if (same < 0) {
        exact = true;
        return row;
      }
      matched += same;
      if (matched == target.length
          || (matched < keyLength && Byte.compareUnsigned(key[matched], target[matched]) > 0)) {
        return row;
      }
    }
  }

  /** Reads the key of the row after the last one read, or of one that a search returned. */
  public void readKey(int row) {
    int slot = slot(row);
    int at = bodies + (slot & OFFSET_MASK);
    need(at, bodyEnd(row));
    int length = slot >>> SHARED_SHIFT;
    key[length++] = (byte) ~(slot >>> ORDER_SHIFT);
    int ending = bytes[at++] & MAX_ENDING;
    int piece;
    do {
      piece = bytes[at++];
      int size = piece & MAX_PIECE;
      if ((piece & PIECE_HEX) == 0) {
        for (int i = 0; i < size; i += Long.BYTES) {
          LONG.set(key, length + i, (long) LONG.get(bytes, at + i));
        }
        length += size;
      } else {
        for (int i = 0; i < size; i += Integer.BYTES) {
          LONG.set(key, length + 2 * i, digits((int) INT.get(bytes, at + i)));
        }
        length += 2 * size;
      }
      at += size;
    } while ((piece & PIECE_LAST) == 0);
    LONG.set(key, length, (long) LONG.get(bytes, SLOTS - ending));
    LONG.set(key, length + Long.BYTES, (long) LONG.get(bytes, SLOTS - ending + Long.BYTES));
    keyLength = length + ending;
    valueAt = at;
  }

  /** Makes any row's value ready to read, without its key. */
  public void skipKey(int row) {
    int at = bodies + (slot(row) & OFFSET_MASK);
    need(at++, bodyEnd(row));
    int piece;
    do {
      piece = bytes[at];
      at += 1 + (piece & MAX_PIECE);
    } while ((piece & PIECE_LAST) == 0);
    valueAt = at;
  }

  /** Of the row last read, or of any row of a whole page. */
  public boolean isDelete(int row) {
    return form(row) == FORM_DELETE;
  }

  /** Of the row last read, or of any row of a whole page. */
  public Prior prior(int row) {
    if ((slot(row) & SLOT_PRESENT) != 0) {
      return Prior.PRESENT;
    }
    return (flags(row) & BODY_UNKNOWN) == 0 ? Prior.ABSENT : Prior.UNKNOWN;
  }

  /** Whether the value of the row last read lies in overflow pages. */
  public boolean overflows(int row) {
    return form(row) == FORM_OVERFLOW;
  }

  public int overflowOffset() {
    return (int) INT.get(bytes, valueAt);
  }

  /** Of the part after the head. */
  public int overflowLength() {
    return (int) INT.get(bytes, valueAt + Integer.BYTES);
  }

  /** Copies the first bytes of an overflowing value, which lie in the page. */
  public void copyHead(byte[] into) {
    System.arraycopy(bytes, valueAt + 2 * Integer.BYTES, into, 0, PageFormat.HEAD_BYTES);
  }

  /**
   * Unpacks the row last read into {@link #value}, and returns its length. It must not overflow.
   */
  public int readValue(int row) {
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

  /** Spreads four bytes into eight lower-case hexadecimal digits. */
  private static long digits(int packed) {
    long x = packed & 0xFFFFFFFFL;
    x = (x | x << 16) & 0x0000FFFF0000FFFFL;
    x = (x | x << 8) & 0x00FF00FF00FF00FFL;
    x = (x >>> 4 | x << 8) & 0x0F0F0F0F0F0F0F0FL;
    long letters = ((x + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
    return x + 0x3030303030303030L + letters * ('a' - '9' - 1);
  }
}
