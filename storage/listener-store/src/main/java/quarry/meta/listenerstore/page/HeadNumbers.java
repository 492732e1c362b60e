package quarry.meta.listenerstore.page;

import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.rows.RowDecoder;
import quarry.meta.protocol.rows.Words;

/**
 * Encodes the numbers of each row's {@link RecordHead} for a {@link RowDecoder}, each as its
 * distance from the least of its column in the group.
 */
final class HeadNumbers {
  /** The flags, the version, the time and the size. */
  static final int COLUMNS = 4;

  private final long[] values;
  private final long[] bases = new long[COLUMNS];
  private final int[] widths = new int[COLUMNS];

  HeadNumbers(int capacity) {
    values = new long[COLUMNS * capacity];
  }

  void set(int row, RecordHead head) {
    values[COLUMNS * row] = head.flags;
    values[COLUMNS * row + 1] = head.version;
    values[COLUMNS * row + 2] = head.modifiedMs;
    values[COLUMNS * row + 3] = head.size;
  }

  void set(int row, UnpackedGroup from, int fromRow) {
    for (int column = 0; column < COLUMNS; column++) {
      values[COLUMNS * row + column] = from.numbers[COLUMNS * fromRow + column];
    }
  }

  /** See {@link TextColumn#plan}. */
  void plan(int first, long included, ByteWriter shape) {
    byte[] out = shape.room(COLUMNS * (1 + Long.BYTES));
    int at = shape.size();
    for (int column = 0; column < COLUMNS; column++) {
      long most = included == 0 ? 0 : Long.MIN_VALUE;
      long least = included == 0 ? 0 : Long.MAX_VALUE;
      for (long left = included; left != 0; left &= left - 1) {
        long value = values[COLUMNS * (first + Long.numberOfTrailingZeros(left)) + column];
        least = Math.min(least, value);
        most = Math.max(most, value);
      }
      bases[column] = least;
      widths[column] = widthOf(most - least);
      out[at] = (byte) (widthOf(least) << 4 | widths[column]);
      Words.set(out, at + 1, least);
      at += 1 + widthOf(least);
    }
    shape.advance(at - shape.size());
  }

  /** See {@link TextColumn#write}. */
  int write(int row, byte[] out, int start) {
    int at = start;
    for (int column = 0; column < COLUMNS; column++) {
      Words.set(out, at, values[COLUMNS * row + column] - bases[column]);
      at += widths[column];
    }
    return at;
  }

  private static int widthOf(long value) {
    return Long.BYTES - (Long.numberOfLeadingZeros(value) >>> 3);
  }
}
