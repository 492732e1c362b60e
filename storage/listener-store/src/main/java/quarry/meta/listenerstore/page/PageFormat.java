package quarry.meta.listenerstore.page;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The layout of a page. Numbers are little-endian. Every page starts with a CRC-32C of the rest,
 * mixed with its run's id and its number, so that a page in the wrong place fails too.
 *
 * <pre>
 * a page of rows   checksum (4), rows (2), overflow pages that follow (2), model value (32),
 *                  model ending (16), a slot (4) for each row and one more, the rows' bodies
 * a slot           bytes shared with the key before (11 bits), 255 less the key's next byte (8),
 *                  whether the key exists in older runs (1), where the body starts (12)
 * a body           whether that is unknown (1 bit), the value's form (3), bytes of the model ending
 *                  that end the key (4); the rest of the key in pieces; the value
 * a piece          whether it is the last (1 bit), whether it is hexadecimal (1), a length (6);
 *                  that many bytes, each of which holds two digits if it is hexadecimal
 * a value          forms 0 to 4: that many words, each as a mask of the bytes that differ from the
 *                  model's and then those bytes; then the bytes in between
 *                  form 5: the offset (4) and length (4) of its tail in the overflow pages, and its
 *                  head (64). Form 6: a delete
 * </pre>
 *
 * <p>The words are a value's first, second, last and last but one. The top 19 bits of the slots
 * order the rows against a key that is being searched for, so a search reads few bodies.
 */
public final class PageFormat {
  public static final int SIZE = 4096;
  public static final int CHECKSUM_BYTES = 4;

  /** Twice the longest object's. One less than a slot can share, since a run's end is one more. */
  public static final int MAX_KEY_BYTES = 2046;

  /** Longer values would leave much of a page empty, so they go to overflow pages. */
  public static final int MAX_INLINE_BYTES = 1024;

  /** What such a value keeps in its row: all that a listing shows, unless its etag is very long. */
  public static final int HEAD_BYTES = 64;

  /** Of an overflow page, after its checksum. */
  public static final int OVERFLOW_BYTES = SIZE - CHECKSUM_BYTES;

  /** Half of what one page's overflow can hold. */
  public static final int MAX_VALUE_BYTES = 128_000_000;

  static final int ROWS = 4;
  static final int OVERFLOW_PAGES = 6;
  static final int MODEL_VALUE = 8;
  static final int MODEL_ENDING = 40;
  static final int SLOTS = 56;
  static final int SLOT_BYTES = 4;

  static final int SHARED_SHIFT = 21;
  static final int ORDER_SHIFT = 13;
  static final int SLOT_PRESENT = 1 << 12;
  static final int OFFSET_MASK = SLOT_PRESENT - 1;

  static final int BODY_UNKNOWN = 0x80;
  static final int FORM_SHIFT = 4;
  static final int MAX_ENDING = 15;
  static final int MAX_WORDS = 4;
  static final int FORM_OVERFLOW = 5;
  static final int FORM_DELETE = 6;

  static final int PIECE_LAST = 0x80;
  static final int PIECE_HEX = 0x40;
  static final int MAX_PIECE = 0x3F;

  public static final VarHandle SHORT = view(short[].class);
  public static final VarHandle INT = view(int[].class);
  public static final VarHandle LONG = view(long[].class);

  /** For each mask of bytes, the word in which those bytes are all ones. */
  static final long[] SPREAD =
      IntStream.range(0, 256)
          .mapToLong(mask -> Long.expand(mask, 0x0101010101010101L) * 0xFF)
          .toArray();

  private PageFormat() {}

  /** Writes the checksum of the page at {@code offset}. */
  public static void seal(byte[] bytes, int offset, long runId, int number) {
    INT.set(bytes, offset, checksum(bytes, offset, runId, number));
  }

  public static boolean isIntact(byte[] bytes, int offset, long runId, int number) {
    return (int) INT.get(bytes, offset) == checksum(bytes, offset, runId, number);
  }

  /** Returns where one of the words of a value of this length starts. */
  static int wordOffset(int word, int length) {
    return word < 2 ? word * Long.BYTES : length - (word - 1) * Long.BYTES;
  }

  private static int checksum(byte[] bytes, int offset, long runId, int number) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset + CHECKSUM_BYTES, SIZE - CHECKSUM_BYTES);
    return (int) crc.getValue() ^ (Long.hashCode(runId) + number);
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
