package quarry.meta.listenerstore.page;

import java.util.Arrays;
import quarry.meta.protocol.rows.RowDecoder;
import quarry.meta.protocol.rows.Words;

/**
 * All rows of one {@link Group} of a whole page, for a merge. A {@link RowDecoder} reads the shape
 * again for each row. This reads it once, and takes each piece through all rows. Each row's key,
 * label and tail then lie one after another.
 */
public final class UnpackedGroup {
  private static final int ROWS = PageFormat.MAX_GROUP_ROWS;

  public final Group group;

  // By row. The last two and the numbers are set by unpackRecords.
  final int[] starts = new int[ROWS];
  final int[] keyEnds = new int[ROWS];
  final int[] labelEnds = new int[ROWS];
  final int[] ends = new int[ROWS];
  final long[] numbers = new long[HeadNumbers.COLUMNS * ROWS];

  private byte[] bytes = {};
  private boolean hasRecords;

  // For each of the rows in hand: its number, where its next column is read, and where that goes.
  private final int[] inHand = new int[ROWS];
  private final int[] sources = new int[ROWS];
  private final int[] targets = new int[ROWS];

  /** Where the next column starts in the shape. */
  private int shapeAt;

  public UnpackedGroup(Group group) {
    this.group = group;
  }

  /** Holds the rows. {@link #unpackKeys} may replace it. */
  public byte[] bytes() {
    return bytes;
  }

  public int keyAt(int row) {
    return starts[row];
  }

  public int keyLength(int row) {
    return keyEnds[row] - starts[row];
  }

  /** Whether all of its keys are below a target. */
  public boolean endsBelow(byte[] target, int at, int length) {
    int last = group.rows() - 1;
    return Arrays.compareUnsigned(bytes, starts[last], keyEnds[last], target, at, at + length) < 0;
  }

  /** Returns how many bytes a row's key shares with that of the row before. */
  int sharedWithLast(int row) {
    return Arrays.mismatch(
        bytes, starts[row - 1], keyEnds[row - 1], bytes, starts[row], keyEnds[row]);
  }

  /** Starts on the group that is now open. */
  public void unpackKeys() {
    int rows = group.rows();
    int prefix = group.prefixLength;
    // A row takes no more than the prefix, the shapes, and two digits for each byte of its own.
    int shared = prefix + group.tablesAt - group.shapeAt + Words.SLACK;
    int before = group.listedStart(0) + group.tailStart(0);
    int room = rows * shared + 2 * (group.listedStart(rows) + group.tailStart(rows) - before);
    if (bytes.length < room) {
      bytes = new byte[room + room / 4];
    }
    for (int row = 0; row < rows; row++) {
      int source = group.listedStart(row);
      int start = row * shared + 2 * (source + group.tailStart(row) - before);
      System.arraycopy(group.key, 0, bytes, start, prefix);
      sources[row] = source;
      starts[row] = start;
      keyEnds[row] = start + prefix;
    }
    shapeAt = group.shapeAt;
    unpackTexts(rows, keyEnds);
    hasRecords = false;
  }

  /** Whether a {@link RowPacker} can take its rows without their values being loaded. */
  public boolean holdsWholeRecords() {
    return group.holdsRecords() && group.canBeCopied(false);
  }

  /** Goes on with the puts' values, unless it has already. */
  void unpackRecords() {
    if (hasRecords) {
      return;
    }
    hasRecords = true;
    int count = 0;
    for (int row = 0; row < group.rows(); row++) {
      labelEnds[row] = keyEnds[row];
      ends[row] = keyEnds[row];
      inHand[count] = row;
      sources[count] = sources[row];
      targets[count] = keyEnds[row];
      count += group.isDelete(row) ? 0 : 1;
    }
    unpackNumbers(count);
    unpackTexts(count, targets);
    for (int i = 0; i < count; i++) {
      labelEnds[inHand[i]] = targets[i];
      sources[i] = group.tailStart(inHand[i]);
    }
    unpackTexts(count, targets);
    for (int i = 0; i < count; i++) {
      ends[inHand[i]] = targets[i];
    }
  }

  private void unpackNumbers(int count) {
    byte[] in = group.bytes;
    int read = 0;
    for (int column = 0; column < HeadNumbers.COLUMNS; column++) {
      int widths = in[shapeAt] & 0xFF;
      long base = Words.first(Words.get(in, shapeAt + 1), widths >>> 4);
      long mask = Words.first(-1, widths & 15);
      for (int i = 0; i < count; i++) {
        numbers[HeadNumbers.COLUMNS * inHand[i] + column] =
            base + (Words.get(in, sources[i] + read) & mask);
      }
      shapeAt += 1 + (widths >>> 4);
      read += widths & 15;
    }
    for (int i = 0; i < count; i++) {
      sources[i] += read;
    }
  }

  /** Unpacks the next column of the rows in hand, and moves their sources and targets past it. */
  private void unpackTexts(int count, int[] to) {
    byte[] in = group.bytes;
    byte[] out = bytes;
    int[] from = sources;
    int shape = shapeAt;
    int read = 0;
    int written = 0;
    for (int piece; (piece = in[shape++] & 0xFF) != RowDecoder.END; ) {
      int length = piece & RowDecoder.MAX_PIECE;
      if (piece >= RowDecoder.DIGITS) {
        for (int done = 0; done < length; done += Long.BYTES) {
          for (int i = 0; i < count; i++) {
            long packed = Words.get(in, from[i] + read + (done >> 1));
            Words.set(out, to[i] + written + done, digits(packed));
          }
        }
        read += (length + 1) >> 1;
      } else if (piece >= RowDecoder.PLAIN) {
        for (int done = 0; done < length; done += Long.BYTES) {
          for (int i = 0; i < count; i++) {
            Words.set(out, to[i] + written + done, Words.get(in, from[i] + read + done));
          }
        }
        read += length;
      } else if (piece >= RowDecoder.SAME) {
        for (int done = 0; done < length; done += Long.BYTES) {
          long word = Words.get(in, shape + done);
          for (int i = 0; i < count; i++) {
            Words.set(out, to[i] + written + done, word);
          }
        }
        shape += length;
      } else {
        unpackVarying(count, read, to, written);
        continue;
      }
      written += length;
    }
    for (int i = 0; i < count; i++) {
      from[i] += read;
      to[i] += written;
    }
    shapeAt = shape;
  }

  private void unpackVarying(int count, int read, int[] to, int written) {
    byte[] in = group.bytes;
    for (int i = 0; i < count; i++) {
      int at = sources[i] + read;
      int length = RowDecoder.varyingLength(in, at);
      int header = in[at] < 0 ? 2 : 1;
      System.arraycopy(in, at + header, bytes, to[i] + written, length);
      sources[i] += header + length;
      to[i] += length;
    }
  }

  /** Returns the eight digits of a word's first four bytes, by instructions that clients lack. */
  private static long digits(long packed) {
    long nibbles = 0x0F * Words.ONES;
    long x = Long.reverseBytes(Long.expand(Integer.reverseBytes((int) packed), nibbles));
    long letters = ((x + 6 * Words.ONES) >>> 4) & Words.ONES;
    return x + '0' * Words.ONES + letters * ('a' - '9' - 1);
  }
}
