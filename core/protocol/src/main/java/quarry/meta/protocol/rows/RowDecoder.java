package quarry.meta.protocol.rows;

/**
 * Reads a row of a group. The group's shape holds what its rows have in common, and each row holds
 * the rest. Both list the same columns in the same order, and a column is a text or a number.
 *
 * <pre>
 *            in the shape                                in the row
 * a number   a byte with two widths of 0 to 8: the       what it adds to the base
 *            base's above the row's. Then the base
 * a text     pieces, and then END. A piece is a byte
 *            with its kind above a length of six bits:
 *              SAME, and then that many bytes            nothing
 *              PLAIN                                     that many bytes
 *              DIGITS                                    that many hexadecimal digits, two to a byte
 *              VARYING, with no length                   a varint, and that many bytes
 * </pre>
 *
 * <p>Numbers are little-endian. Arrays need {@link Words#SLACK}. Malformed bytes can only give
 * nonsense or an {@link IndexOutOfBoundsException}.
 */
public final class RowDecoder {
  public static final int END = 0;
  public static final int VARYING = 1;
  public static final int SAME = 0x40;
  public static final int PLAIN = 0x80;
  public static final int DIGITS = 0xC0;
  public static final int MAX_PIECE = 0x3F;

  /** Where the next column starts in the shape. */
  public int shapeAt;

  /** Where the next column starts in the row. */
  public int rowAt;

  /** Writes the next column, a text, at a position. Returns where it ends. */
  public int text(byte[] in, byte[] out, int start) {
    int shape = shapeAt;
    int row = rowAt;
    int at = start;
    for (int piece; (piece = in[shape++] & 0xFF) != END; ) {
      int length = piece & MAX_PIECE;
      if (piece >= DIGITS) {
        Words.unpackDigits(in, row, out, at, length);
        row += (length + 1) >> 1;
      } else if (piece >= PLAIN) {
        Words.copy(in, row, out, at, length);
        row += length;
      } else if (piece >= SAME) {
        Words.copy(in, shape, out, at, length);
        shape += length;
      } else {
        length = varyingLength(in, row);
        row += in[row] < 0 ? 2 : 1;
        System.arraycopy(in, row, out, at, length);
        row += length;
      }
      at += length;
    }
    shapeAt = shape;
    rowAt = row;
    return at;
  }

  /**
   * Returns the order of the next column, a text, against some bytes that need no slack. It stops
   * at the first difference, and does not move on.
   */
  public int compareText(byte[] in, byte[] other, int from, int to) {
    int shape = shapeAt;
    int row = rowAt;
    int at = from;
    for (int piece; (piece = in[shape++] & 0xFF) != END; ) {
      int length = piece & MAX_PIECE;
      int source = row;
      if (piece >= PLAIN) {
        row += piece >= DIGITS ? (length + 1) >> 1 : length;
      } else if (piece >= SAME) {
        source = shape;
        shape += length;
      } else {
        length = varyingLength(in, row);
        source = row + (in[row] < 0 ? 2 : 1);
        row = source + length;
      }
      for (int end = Math.min(to, at + length), next; at < end; at = next) {
        long ours = Words.get(in, source);
        ours = piece >= DIGITS ? Words.digits(ours) : ours;
        source += piece >= DIGITS ? Integer.BYTES : Long.BYTES;
        next = Math.min(end, at + Long.BYTES);
        long differing = Words.first(ours ^ Words.getNearEnd(other, at), next - at);
        if (differing != 0) {
          int shift = Long.numberOfTrailingZeros(differing) & -Byte.SIZE;
          return ((int) (ours >>> shift) & 0xFF) - ((int) ((ours ^ differing) >>> shift) & 0xFF);
        }
        length -= next - at;
      }
      if (length > 0) {
        return 1;
      }
    }
    return at - to;
  }

  /** Returns the next column, a number. */
  public long number(byte[] in) {
    int widths = in[shapeAt] & 0xFF;
    long base = Words.first(Words.get(in, shapeAt + 1), widths >>> 4);
    long added = Words.first(Words.get(in, rowAt), widths & 15);
    shapeAt += 1 + (widths >>> 4);
    rowAt += widths & 15;
    return base + added;
  }

  /**
   * Reads the length of a {@link #VARYING} piece, which takes two bytes if the first is negative.
   */
  public static int varyingLength(byte[] in, int at) {
    return in[at] >= 0 ? in[at] : (in[at] & 0x7F) | (in[at + 1] & 0xFF) << 7;
  }
}
