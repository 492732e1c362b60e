package quarry.meta.listenerstore.upgrade;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import quarry.meta.listenerstore.page.PageFormat;

/**
 * The layout of an old page of rows. Its size, checksum and overflow pages are as in {@link
 * PageFormat}.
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
 * <p>The words are a value's first, second, last and last but one.
 */
final class OldPageFormat {
  /**
   * What an overflowing value keeps in its row: all that a listing shows, unless its etag is very
   * long.
   */
  static final int HEAD_BYTES = 64;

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

  static final VarHandle SHORT = view(short[].class);
  static final VarHandle INT = view(int[].class);
  static final VarHandle LONG = view(long[].class);

  /** For each mask of bytes, the word in which those bytes are all ones. */
  static final long[] SPREAD =
      IntStream.range(0, 256)
          .mapToLong(mask -> Long.expand(mask, 0x0101010101010101L) * 0xFF)
          .toArray();

  private OldPageFormat() {}

  /** Returns where one of the words of a value of this length starts. */
  static int wordOffset(int word, int length) {
    return word < 2 ? word * Long.BYTES : length - (word - 1) * Long.BYTES;
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
