package quarry.meta.listenerstore.page;

import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.protocol.rows.RowDecoder;
import quarry.meta.protocol.rows.Words;

/**
 * Encodes one text of each row for a {@link RowDecoder}. It lines a group's texts up at their
 * starts, and at their ends if their lengths differ, and looks at each position: the texts agree
 * there, or all have a hexadecimal digit, or neither.
 */
final class TextColumn {
  // What is known of a position.
  private static final int DIFFERS = 1;
  private static final int NOT_A_DIGIT = 2;

  /** The texts agree, but too briefly to pay for a piece, so it counts as differing. */
  private static final int AGREES_BRIEFLY = 4;

  private static final long NOTHING_TO_GAIN = (DIFFERS | NOT_A_DIGIT) * Words.ONES;

  /** A piece takes room in the shape, and time in every read. */
  private static final int MIN_SAVED_BYTES = 10;

  /** Beyond these, all is plain. So the longest key and tail still fit an empty page. */
  private static final int MAX_PIECES = 32;

  /** Where each row's text lies. Eight bytes before it and {@link Words#SLACK} after are read. */
  final int[] starts;

  final int[] ends;

  // Those of the group's texts, after any prefix.
  private final int[] groupStarts = new int[PageFormat.MAX_GROUP_ROWS];
  private final int[] groupEnds = new int[PageFormat.MAX_GROUP_ROWS];
  private int count;

  private final byte[] positions = new byte[PageFormat.MAX_KEY_BYTES + 2 * Words.SLACK];

  /** The shape's pieces, without the bytes that follow some of them. */
  private final ByteWriter pieces = new ByteWriter(MAX_PIECES);

  private int prefix;

  /** Of each text, in pieces other than the varying one. */
  private int fixedBytes;

  private int mostPlainBytes;

  TextColumn(int capacity) {
    starts = new int[capacity];
    ends = new int[capacity];
  }

  int length(int row) {
    return ends[row] - starts[row];
  }

  /**
   * Chooses and appends the shape of some rows' texts.
   *
   * @param included a bit for each row from the first
   * @param skipped how many of each text's first bytes are left out
   */
  void plan(byte[] bytes, int first, long included, int skipped, ByteWriter shape) {
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    count = 0;
    for (long left = included; left != 0; left &= left - 1) {
      int row = first + Long.numberOfTrailingZeros(left);
      groupStarts[count] = starts[row] + skipped;
      groupEnds[count++] = ends[row];
      shortest = Math.min(shortest, length(row) - skipped);
      longest = Math.max(longest, length(row) - skipped);
    }
    prefix = skipped;
    fixedBytes = 0;
    mostPlainBytes = longest;
    pieces.clear();
    if (count == 1 && longest < 2 * MIN_SAVED_BYTES) {
      addPiece(RowDecoder.PLAIN, bytes, 0, longest, shape);
    } else if (count > 0) {
      planStart(bytes, shortest, shortest == longest, shape);
      if (shortest < longest) {
        pieces.u8(RowDecoder.VARYING);
        planEnd(bytes, shortest - fixedBytes, shape.u8(RowDecoder.VARYING));
      }
    }
    shape.u8(RowDecoder.END);
  }

  /** The most that the planned shape leaves unpacked of any one text. */
  int mostPlainBytes() {
    return mostPlainBytes;
  }

  /**
   * Returns about how many bytes a shape of its own would save a row, by packing the hexadecimal
   * digits that the planned shape leaves plain.
   */
  int savedAlone(byte[] bytes, int row) {
    int saved = 0;
    int stretches = 0;
    int from = starts[row] + prefix;
    for (int i = 0; i < pieces.size(); i++) {
      int piece = pieces.array()[i] & 0xFF;
      boolean varies = piece == RowDecoder.VARYING;
      int to = from + (varies ? length(row) - prefix - fixedBytes : piece & RowDecoder.MAX_PIECE);
      if (varies || (piece & ~RowDecoder.MAX_PIECE) == RowDecoder.PLAIN) {
        for (int at = from; at < to && stretches < MAX_PIECES / 2; at += Long.BYTES) {
          int start = at;
          while (at + Long.BYTES <= to && digitsIn(Words.get(bytes, at)) == Words.TOPS) {
            at += Long.BYTES;
          }
          if (at - start >= 2 * MIN_SAVED_BYTES) {
            saved += (at - start) / 2;
            stretches++;
          }
        }
      }
      from = to;
    }
    return saved;
  }

  /** Writes what the planned shape leaves to a row. Returns where that ends. */
  int write(byte[] bytes, int row, byte[] out, int start) {
    byte[] planned = pieces.array();
    int from = starts[row] + prefix;
    int at = start;
    for (int i = 0; i < pieces.size(); i++) {
      int piece = planned[i] & 0xFF;
      int length = piece & RowDecoder.MAX_PIECE;
      if (piece >= RowDecoder.DIGITS) {
        packDigits(bytes, from, out, at, length);
        at += (length + 1) >> 1;
      } else if (piece >= RowDecoder.PLAIN) {
        Words.copy(bytes, from, out, at, length);
        at += length;
      } else if (piece == RowDecoder.VARYING) {
        length = length(row) - prefix - fixedBytes;
        if (length > Byte.MAX_VALUE) {
          out[at++] = (byte) (length | 0x80);
        }
        out[at++] = (byte) (length > Byte.MAX_VALUE ? length >>> 7 : length);
        System.arraycopy(bytes, from, out, at, length);
        at += length;
      }
      from += length;
    }
    return at;
  }

  private void planStart(byte[] bytes, int most, boolean isWhole, ByteWriter shape) {
    int length = 0;
    for (long word = 0; length < most && (isWhole || word != NOTHING_TO_GAIN); ) {
      word = survey(bytes, groupStarts, length);
      Words.set(positions, length, word);
      length = Math.min(most, length + Long.BYTES);
    }
    int done = addPieces(bytes, groupStarts[0], 0, length, true, shape);
    if (isWhole) {
      addRest(bytes, groupStarts[0], done, length, shape);
    }
  }

  private void planEnd(byte[] bytes, int most, ByteWriter shape) {
    int end = positions.length - Long.BYTES;
    int length = 0;
    for (long word = 0; length < most && word != NOTHING_TO_GAIN; ) {
      word = survey(bytes, groupEnds, -length - Long.BYTES);
      Words.set(positions, end - length - Long.BYTES, word);
      length = Math.min(most, length + Long.BYTES);
    }
    int done = addPieces(bytes, groupEnds[0] - end, end - length, end, false, shape);
    if (done > end - length) {
      addRest(bytes, groupEnds[0] - end, done, end, shape);
    }
  }

  /** Returns what is known of eight positions. */
  private long survey(byte[] bytes, int[] anchors, int offset) {
    long model = Words.get(bytes, anchors[0] + offset);
    long differing = 0;
    long digits = digitsIn(model);
    int i = 1;
    for (; i < count && digits != 0; i++) {
      long word = Words.get(bytes, anchors[i] + offset);
      differing |= word ^ model;
      digits &= digitsIn(word);
    }
    for (; i < count && Words.nonZero(differing) != Words.TOPS; i++) {
      differing |= Words.get(bytes, anchors[i] + offset) ^ model;
    }
    return Words.nonZero(differing) >>> 7 | (digits ^ Words.TOPS) >>> 6;
  }

  /**
   * Adds the pieces that pay among some positions, with plain ones between them. Returns where the
   * last one ends.
   *
   * @param model where position 0 would be in the first text
   * @param isFirstNeeded false if the varying piece can take what lies before the first
   */
  private int addPieces(
      byte[] bytes, int model, int from, int to, boolean isFirstNeeded, ByteWriter shape) {
    for (int at = from, end; count <= MIN_SAVED_BYTES && at < to; at = end) {
      end = endOfStretch(at, to, DIFFERS);
      if ((positions[at] & DIFFERS) == 0 && (end - at) * (count - 1) < MIN_SAVED_BYTES) {
        markBrief(at, end);
      }
    }
    int done = from;
    for (int at = from, end; at < to && pieces.size() < MAX_PIECES; at = end) {
      boolean isSame = (positions[at] & DIFFERS) == 0;
      end = endOfStretch(at, to, isSame ? DIFFERS : DIFFERS | NOT_A_DIGIT);
      if (isSame
          || ((positions[at] & NOT_A_DIGIT) == 0 && (end - at) / 2 * count >= MIN_SAVED_BYTES)) {
        if (isFirstNeeded || done > from) {
          addRest(bytes, model, done, at, shape);
        }
        addPiece(isSame ? RowDecoder.SAME : RowDecoder.DIGITS, bytes, model + at, end - at, shape);
        done = end;
      }
    }
    return done;
  }

  /**
   * Adds what lies between the pieces that pay. That takes a piece anyway, so if the texts agree in
   * all of it, as in a UUID's hyphen, no row need hold it.
   */
  private void addRest(byte[] bytes, int model, int from, int to, ByteWriter shape) {
    if (from < to) {
      boolean agrees =
          count > 1
              && (positions[from] & AGREES_BRIEFLY) != 0
              && endOfStretch(from, to, AGREES_BRIEFLY) == to;
      addPiece(agrees ? RowDecoder.SAME : RowDecoder.PLAIN, bytes, model + from, to - from, shape);
    }
  }

  private void markBrief(int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long marks =
          Words.first((DIFFERS | AGREES_BRIEFLY) * Words.ONES, Math.min(Long.BYTES, to - at));
      Words.set(positions, at, Words.get(positions, at) | marks);
    }
  }

  private int endOfStretch(int from, int to, int mask) {
    long first = positions[from] * Words.ONES;
    for (int at = from; at < to; at += Long.BYTES) {
      long unlike = (Words.get(positions, at) ^ first) & (mask * Words.ONES);
      if (unlike != 0) {
        return Math.min(to, at + (Long.numberOfTrailingZeros(unlike) >>> 3));
      }
    }
    return to;
  }

  private void addPiece(int kind, byte[] bytes, int at, int length, ByteWriter shape) {
    for (int done = 0; done < length; done += RowDecoder.MAX_PIECE) {
      int part = Math.min(RowDecoder.MAX_PIECE, length - done);
      pieces.u8(kind | part);
      shape.u8(kind | part);
      if (kind == RowDecoder.SAME) {
        shape.raw(bytes, at + done, part);
      }
    }
    fixedBytes += length;
    mostPlainBytes -= kind == RowDecoder.PLAIN ? 0 : length;
  }

  /** Returns the highest bit of each byte that is a lower-case hexadecimal digit. */
  private static long digitsIn(long word) {
    long low = word & ~Words.TOPS;
    return (Words.within(low, '0', '9') | Words.within(low, 'a', 'f')) & ~word & Words.TOPS;
  }

  private static void packDigits(byte[] from, int at, byte[] to, int toAt, int digits) {
    int done = 0;
    do {
      long low = pack(Words.get(from, at + done));
      long high = pack(Words.get(from, at + done + Long.BYTES));
      Words.set(to, toAt + (done >> 1), low | high << Integer.SIZE);
      done += 2 * Long.BYTES;
    } while (done < digits);
  }

  private static long pack(long digits) {
    long nibbles = 0x0F * Words.ONES;
    long x = ((digits & nibbles) + 9 * ((digits >>> 6) & Words.ONES)) & nibbles;
    return Long.compress(x << 4 | x >>> 8, 0x00FF00FF00FF00FFL);
  }
}
