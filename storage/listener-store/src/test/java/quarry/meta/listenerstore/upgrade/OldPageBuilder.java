package quarry.meta.listenerstore.upgrade;

import static quarry.meta.listenerstore.page.PageFormat.SIZE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.FORM_OVERFLOW;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.FORM_SHIFT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.INT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.LONG;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MAX_ENDING;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MAX_PIECE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MAX_WORDS;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MODEL_ENDING;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.MODEL_VALUE;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.ORDER_SHIFT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.OVERFLOW_PAGES;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.PIECE_HEX;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.PIECE_LAST;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.ROWS;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SHARED_SHIFT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SHORT;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SLOTS;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SLOT_BYTES;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.SPREAD;
import static quarry.meta.listenerstore.upgrade.OldPageFormat.wordOffset;

import java.util.Arrays;
import quarry.meta.listenerstore.page.PageFormat;

/** Packs ascending puts into one old page after another. See {@link OldPageFormat}. */
final class OldPageBuilder {
  /** Fewer digits would not pay for the two pieces that they add. */
  private static final int MIN_HEX_DIGITS = 6;

  /** So that a new kind of name takes over the model ending within a page or so. */
  private static final int MAX_VOTES = 32;

  private static final int ENDING_BYTES = SLOTS - MODEL_ENDING;
  private static final byte[] DIGITS = new byte[256];

  static {
    Arrays.fill(DIGITS, (byte) -1);
    for (int i = 0; i < 16; i++) {
      DIGITS[Character.forDigit(i, 16)] = (byte) i;
    }
  }

  private final int maxRows;
  private final byte[] header = new byte[SLOTS];
  private final int[] slots = new int[SIZE / SLOT_BYTES];

  /** With room for a row that turns out not to fit. */
  private final byte[] bodies = new byte[2 * SIZE];

  private int rows;
  private int used;
  private boolean hasModelValue;

  /** How most recent keys end, by majority vote. It becomes the next page's model. */
  private final byte[] usualEnding = new byte[ENDING_BYTES];

  private int votes;

  /** Where the last piece of the key that is being written starts. */
  private int lastPiece;

  OldPageBuilder(int maxRows) {
    this.maxRows = maxRows;
  }

  boolean isEmpty() {
    return rows == 0;
  }

  /**
   * Adds a row, or returns false if the page is full. An empty page takes any row.
   *
   * @param shared how many bytes the key shares with the one before
   * @param valueLength at most {@link PageFormat#MAX_INLINE_BYTES}
   */
  boolean add(byte[] key, int keyLength, int shared, byte[] value, int valueLength) {
    int at = writeKey(key, keyLength, shared);
    return keep(writeValue(value, valueLength, at));
  }

  /** As {@link #add}, for a value whose tail lies at an offset in the pages after this one. */
  boolean addOverflow(
      byte[] key, int keyLength, int shared, byte[] value, int valueLength, int offset) {
    int at = writeKey(key, keyLength, shared);
    setForm(FORM_OVERFLOW);
    INT.set(bodies, at, offset);
    INT.set(bodies, at + Integer.BYTES, valueLength - OldPageFormat.HEAD_BYTES);
    at += 2 * Integer.BYTES;
    System.arraycopy(value, 0, bodies, at, OldPageFormat.HEAD_BYTES);
    return keep(at + OldPageFormat.HEAD_BYTES);
  }

  /** Writes the page, all but its checksum, and starts the next. */
  void finish(byte[] out, int offset, int overflowPages) {
    SHORT.set(header, ROWS, (short) rows);
    SHORT.set(header, OVERFLOW_PAGES, (short) overflowPages);
    System.arraycopy(header, 0, out, offset, SLOTS);
    slots[rows] = used;
    int at = offset + SLOTS;
    for (int i = 0; i <= rows; i++, at += SLOT_BYTES) {
      INT.set(out, at, slots[i]);
    }
    System.arraycopy(bodies, 0, out, at, used);
    Arrays.fill(out, at + used, offset + SIZE, (byte) 0);
    rows = 0;
    used = 0;
    hasModelValue = false;
  }

  private boolean keep(int end) {
    if (rows == maxRows || SLOTS + (rows + 2) * SLOT_BYTES + end > SIZE) {
      return false;
    }
    rows++;
    used = end;
    return true;
  }

  private void setForm(int form) {
    bodies[used] |= (byte) (form << FORM_SHIFT);
  }

  private int writeKey(byte[] key, int length, int sharedWithLast) {
    vote(key, length);
    if (rows == 0) {
      System.arraycopy(usualEnding, 0, header, MODEL_ENDING, ENDING_BYTES);
    }
    int shared = rows == 0 ? 0 : sharedWithLast;
    slots[rows] = shared << SHARED_SHIFT | (~key[shared] & 0xFF) << ORDER_SHIFT | used;
    int ending = Math.min(sharedEnding(key, length), length - shared - 1);
    bodies[used] = (byte) ending;
    int at = writePieces(key, shared + 1, length - ending, used + 1);
    bodies[lastPiece] |= (byte) PIECE_LAST;
    return at;
  }

  private void vote(byte[] key, int length) {
    if (length < ENDING_BYTES) {
      return;
    }
    int last = (int) INT.get(key, length - Integer.BYTES);
    if (last == (int) INT.get(usualEnding, ENDING_BYTES - Integer.BYTES)) {
      votes = Math.min(votes + 1, MAX_VOTES);
    } else if (--votes < 0) {
      votes = 0;
      System.arraycopy(key, length - ENDING_BYTES, usualEnding, 0, ENDING_BYTES);
    }
  }

  private int sharedEnding(byte[] key, int length) {
    if (length < ENDING_BYTES) {
      return 0;
    }
    long last = (long) LONG.get(key, length - 8) ^ (long) LONG.get(header, SLOTS - 8);
    long before = (long) LONG.get(key, length - 16) ^ (long) LONG.get(header, SLOTS - 16);
    int bits =
        last != 0 ? Long.numberOfLeadingZeros(last) : Long.SIZE + Long.numberOfLeadingZeros(before);
    return Math.min(bits / Byte.SIZE, MAX_ENDING);
  }

  private int writePieces(byte[] key, int from, int to, int start) {
    int at = start;
    int plainFrom = from;
    for (int i = from; i <= to - MIN_HEX_DIGITS; ) {
      int end = i;
      while (end < to && DIGITS[key[end] & 0xFF] >= 0) {
        end++;
      }
      if (end - i >= MIN_HEX_DIGITS) {
        int hexFrom = i + (end - i) % 2;
        at = writeHex(key, hexFrom, end, writePlain(key, plainFrom, hexFrom, at));
        plainFrom = end;
      }
      i = end + 1;
    }
    at = writePlain(key, plainFrom, to, at);
    if (at == start) {
      lastPiece = at;
      bodies[at++] = 0;
    }
    return at;
  }

  private int writePlain(byte[] key, int from, int to, int at) {
    for (int length; from < to; from += length, at += length) {
      length = Math.min(MAX_PIECE, to - from);
      lastPiece = at;
      bodies[at++] = (byte) length;
      System.arraycopy(key, from, bodies, at, length);
    }
    return at;
  }

  private int writeHex(byte[] key, int from, int to, int at) {
    while (from < to) {
      int pairs = Math.min(MAX_PIECE, (to - from) / 2);
      lastPiece = at;
      bodies[at++] = (byte) (PIECE_HEX | pairs);
      for (int end = at + pairs; at < end; from += 2) {
        bodies[at++] = (byte) (DIGITS[key[from] & 0xFF] << 4 | DIGITS[key[from + 1] & 0xFF]);
      }
    }
    return at;
  }

  private int writeValue(byte[] value, int length, int start) {
    int most = Math.min(MAX_WORDS, length / Long.BYTES);
    if (!hasModelValue && most > 0) {
      hasModelValue = true;
      for (int word = 0; word < most; word++) {
        long model = (long) LONG.get(value, wordOffset(word, length));
        LONG.set(header, MODEL_VALUE + word * Long.BYTES, model);
      }
    }
    // Keeps the number of words that leaves the value shortest.
    int words = 0;
    int wordsEnd = start;
    for (int word = 0, at = start; word < most; word++) {
      at = writeWord((long) LONG.get(value, wordOffset(word, length)), word, at);
      if (at - wordsEnd < (word + 1 - words) * Long.BYTES) {
        words = word + 1;
        wordsEnd = at;
      }
    }
    setForm(words);
    int between = length - words * Long.BYTES;
    System.arraycopy(value, Math.min(words, 2) * Long.BYTES, bodies, wordsEnd, between);
    return wordsEnd + between;
  }

  private int writeWord(long bytes, int word, int at) {
    long differing = bytes ^ (long) LONG.get(header, MODEL_VALUE + word * Long.BYTES);
    long low = 0x7F7F7F7F7F7F7F7FL;
    long nonZero = (((differing & low) + low) | differing) & ~low;
    int mask = (int) (((nonZero >>> 7) * 0x0102040810204080L) >>> 56);
    bodies[at] = (byte) mask;
    LONG.set(bodies, at + 1, Long.compress(bytes, SPREAD[mask]));
    return at + 1 + Integer.bitCount(mask);
  }
}
