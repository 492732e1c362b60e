package quarry.meta.listenerstore.page;

import java.io.IOException;
import java.util.Arrays;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.protocol.rows.EntryReader;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.rows.Words;

/**
 * Packs ascending rows into pages. See {@link PageFormat}. Rows wait in a window until there are
 * enough to choose their groups and shapes.
 */
public final class RowPacker {
  /** The length of a delete's value. */
  public static final int DELETE = -1;

  private static final int WINDOW_ROWS = 1024;
  private static final int WINDOW_BYTES = 128 << 10;

  /** A page ends once its long tails add up to this, since they wait in memory. */
  public static final int MAX_OVERFLOW_BYTES = 128 << 10;

  /** Where pages go. */
  public interface Output {
    /** The next page is built here, at {@link #offset}. */
    byte[] buffer();

    int offset();

    /**
     * Takes the page that has been built.
     *
     * @param isHot whether it is worth the place of another page in the pool
     */
    void emit(boolean isHot) throws IOException;

    /** Writes the overflow pages of the page before. */
    default void emitOverflow(ByteWriter tails) throws IOException {
      for (int at = 0; at < tails.size(); at += PageFormat.OVERFLOW_BYTES) {
        int count = Math.min(PageFormat.OVERFLOW_BYTES, tails.size() - at);
        int start = offset() + PageFormat.CHECKSUM_BYTES;
        System.arraycopy(tails.array(), at, buffer(), start, count);
        Arrays.fill(buffer(), start + count, start + PageFormat.OVERFLOW_BYTES, (byte) 0);
        emit(false);
      }
    }
  }

  /** Told of each row, in order, once it lies in the page that is being built. */
  public interface Observer {
    /**
     * Takes the row's key.
     *
     * @param shared how many bytes it shares with the key before. Unless the row is its page's
     *     first, this may leave out those after the last folder that the two share
     * @param foldersEnd no {@link PageFormat#SLASH} follows this many of its bytes
     * @param row its number in the page
     */
    void placed(byte[] key, int at, int length, int shared, int foldersEnd, int row, int weight);
  }

  private final Output out;
  private final Observer observer;
  private final boolean isIndex;
  private final PageBuilder builder;
  private final ByteWriter overflow = new ByteWriter(0);
  private final ByteWriter shape = new ByteWriter(0);
  private final RecordHead head = new RecordHead();

  // The last key lies among the waiting bytes, even if no row waits.
  private int lastAt = Long.BYTES;
  private int lastLength;

  /** Where the name starts in the last key, if that is an object's. Otherwise 0. */
  private int nameOffset;

  // The window.
  private final ByteWriter waiting = new ByteWriter(0).fixed64(0);
  private final TextColumn keys;
  private final HeadNumbers numbers;
  private final TextColumn labels;
  private final TextColumn tails;
  private final byte[] states;
  private final boolean[] isRecord;
  private final Grouping grouping;
  private int count;

  /** The values of an index are never records, and its pages are hot. */
  public RowPacker(int pageRows, Output out, boolean isIndex, Observer observer) {
    int capacity = Math.min(WINDOW_ROWS, pageRows);
    this.out = out;
    this.isIndex = isIndex;
    this.observer = observer;
    builder = new PageBuilder(pageRows);
    keys = new TextColumn(capacity);
    numbers = new HeadNumbers(capacity);
    labels = new TextColumn(capacity);
    tails = new TextColumn(capacity);
    states = new byte[capacity];
    isRecord = new boolean[capacity];
    grouping = new Grouping(keys);
  }

  /** Adds a put, or a delete if the value's length is {@link #DELETE}. */
  public void add(byte[] key, int at, int keyLength, Prior prior, byte[] value, int valueLength)
      throws IOException {
    int row = beginRow(key, at, keyLength, keyLength);
    endRow(
        row,
        valueLength == DELETE ? 1 << PageFormat.DELETED : addValue(row, value, valueLength),
        prior);
  }

  /**
   * Adds a row of a group that {@linkplain UnpackedGroup#holdsWholeRecords holds whole records}.
   */
  public void add(UnpackedGroup from, int fromRow, Prior prior) throws IOException {
    from.unpackRecords();
    int at = from.starts[fromRow];
    int row = beginRow(from.bytes(), at, from.keyLength(fromRow), from.ends[fromRow] - at);
    int labelEnd = lastAt + from.labelEnds[fromRow] - at;
    numbers.set(row, from, fromRow);
    labels.starts[row] = lastAt + lastLength;
    labels.ends[row] = labelEnd;
    tails.starts[row] = labelEnd;
    tails.ends[row] = waiting.size();
    endRow(row, from.group.isDelete(fromRow) ? 1 << PageFormat.DELETED : 0, prior);
  }

  /** Takes some bytes, of which the first are a key. Returns the row's number in the window. */
  private int beginRow(byte[] bytes, int at, int keyLength, int length) {
    int row = count;
    int shared = sharedWithLast(bytes, at, keyLength);
    boolean isNewBucket = shared < nameOffset;
    if (!isIndex && (isNewBucket || nameOffset == 0 || row == 0)) {
      nameOffset = nameOffsetOf(bytes, at, keyLength);
    }
    lastAt = waiting.size();
    lastLength = keyLength;
    waiting.raw(bytes, at, length);
    keys.starts[row] = lastAt;
    keys.ends[row] = lastAt + keyLength;
    isRecord[row] = nameOffset > 0;
    grouping.shared[row] = shared;
    // A listing sends a group's shape, which must say nothing of another bucket.
    grouping.isFirst[row] = isNewBucket;
    return row;
  }

  private void endRow(int row, int state, Prior prior) throws IOException {
    int wasPresent = prior == Prior.PRESENT ? 1 << PageFormat.WAS_PRESENT : 0;
    int wasUnknown = prior == Prior.UNKNOWN ? 1 << PageFormat.WAS_UNKNOWN : 0;
    states[row] = (byte) (state | wasPresent | wasUnknown);
    grouping.isFirst[row] |= row > 0 && isRecord[row] != isRecord[row - 1];
    if (++count == states.length || waiting.size() >= WINDOW_BYTES) {
      packWindow();
    }
  }

  /** Adds every row of a group, without encoding them again. None may overflow. */
  public void copy(UnpackedGroup rows) throws IOException {
    packWindow();
    Group group = rows.group;
    int kind = group.flags & (PageFormat.RECORDS | PageFormat.NO_SLASH_AFTER_PREFIX);
    int prefix = group.prefixLength;
    builder.setShape(
        group.key, 0, prefix, group.bytes, group.shapeAt, group.tailShapeAt, group.tablesAt, kind);
    for (int row = 0; row < group.rows(); ) {
      row = copyFrom(rows, row);
    }
  }

  /** Copies rows until the group, the builder's group or the page ends. Returns the next row. */
  private int copyFrom(UnpackedGroup rows, int first) throws IOException {
    Group group = rows.group;
    int end = group.rows();
    byte[] bytes = rows.bytes();
    int listedAt = group.listedStart(first);
    int tailsAt = group.tailStart(first);
    int listedBytes = group.listedStart(end) - listedAt;
    int tailBytes = group.tailStart(end) - tailsAt;
    System.arraycopy(group.bytes, listedAt, builder.listed, builder.listedEnd, listedBytes);
    System.arraycopy(group.bytes, tailsAt, builder.tails, builder.tailsEnd, tailBytes);
    int listedShift = builder.listedEnd - listedAt;
    int tailsShift = builder.tailsEnd - tailsAt;
    int shared = sharedWithLast(bytes, rows.starts[first], rows.keyLength(first));
    int limit = Math.min(end, first + builder.rowsLeftInGroup());
    int row = first;
    for (; row < limit; row++) {
      int listedEnd = group.listedStart(row + 1) + listedShift;
      int state = group.state(row);
      if (!builder.keep(listedEnd, group.tailStart(row + 1) + tailsShift, state, shared)) {
        break;
      }
      if (row > first) {
        // The observer needs no more than the folders that they share.
        shared = group.isOneFolder() ? group.prefixLength : rows.sharedWithLast(row);
      }
      int length = rows.keyLength(row);
      tell(
          bytes,
          rows.starts[row],
          length,
          shared,
          group.isOneFolder() ? group.prefixLength : length,
          state);
    }
    if (row == first) {
      endPage(shared);
    } else {
      emptyWindow(bytes, rows.starts[row - 1], rows.keyLength(row - 1));
    }
    return row;
  }

  /** Writes the last page. There must have been a row. */
  public void finish() throws IOException {
    packWindow();
    endPage(PageFormat.MAX_KEY_BYTES + 1);
  }

  public boolean hasWaitingRows() {
    return count > 0;
  }

  public byte[] lastKey() {
    return Arrays.copyOfRange(waiting.array(), lastAt, lastAt + lastLength);
  }

  private int sharedWithLast(byte[] key, int at, int length) {
    byte[] last = waiting.array();
    int shared = Arrays.mismatch(last, lastAt, lastAt + lastLength, key, at, at + length);
    if (shared < 0
        || shared == length
        || (shared < lastLength
            && Byte.compareUnsigned(key[at + shared], last[lastAt + shared]) < 0)) {
      throw new IllegalArgumentException("the keys of a run must ascend");
    }
    return shared;
  }

  /** Leaves only the last key among the waiting bytes. */
  private void emptyWindow(byte[] key, int at, int length) {
    count = 0;
    lastAt = Long.BYTES;
    lastLength = length;
    waiting.truncate(lastAt).raw(key, at, length);
  }

  private static int nameOffsetOf(byte[] key, int at, int length) {
    for (int i = 1; key[at] == Keys.OBJECT && i < length; i++) {
      if (key[at + i] == 0) {
        return i + 1;
      }
    }
    return 0;
  }

  /** Returns the row's state so far. */
  private int addValue(int row, byte[] value, int length) {
    int start = waiting.size();
    int end = waiting.raw(value, 0, length).size();
    int headBytes = isRecord[row] ? head.read(value, 0, length) : RecordHead.MALFORMED;
    isRecord[row] = headBytes > 0 && headBytes - head.labelAt <= EntryReader.MAX_LABEL_BYTES;
    if (isRecord[row]) {
      numbers.set(row, head);
      labels.starts[row] = start + head.labelAt;
      start += headBytes;
      labels.ends[row] = start;
    }
    tails.starts[row] = start;
    tails.ends[row] = end;
    return end - start > PageFormat.MAX_INLINE_BYTES ? 1 << PageFormat.OVERFLOWS : 0;
  }

  private void packWindow() throws IOException {
    if (count == 0) {
      return;
    }
    byte[] bytes = waiting.room(Words.SLACK);
    for (int first = 0, end; first < count; first = end) {
      end = grouping.endOf(first, count);
      packGroup(bytes, first, end, grouping.prefixOf(first, end));
    }
    emptyWindow(bytes, lastAt, lastLength);
  }

  private void packGroup(byte[] bytes, int first, int end, int prefix) throws IOException {
    boolean isOneFolder = true;
    for (int row = first; row < end && isOneFolder; row++) {
      int from = keys.starts[row] + prefix;
      isOneFolder = Words.indexOf(bytes, from, keys.ends[row], PageFormat.SLASH) < 0;
    }
    plan(bytes, first, end, prefix, isOneFolder ? PageFormat.NO_SLASH_AFTER_PREFIX : 0);
    if (end - first > 1 && isSmallerApart(bytes, first, end)) {
      for (int row = first; row < end; row++) {
        packGroup(bytes, row, row + 1, prefix);
      }
      return;
    }
    for (int row = first; row < end; row++) {
      int shared = grouping.shared[row];
      while (overflow.size() >= MAX_OVERFLOW_BYTES || !packRow(bytes, row)) {
        endPage(shared);
      }
      int length = keys.length(row);
      tell(bytes, keys.starts[row], length, shared, isOneFolder ? prefix : length, states[row]);
    }
  }

  /**
   * One shape packs only the digits that line up in all rows. Where long ones do not, as in
   * encrypted paths, a shape for each row takes less than the planned one.
   */
  private boolean isSmallerApart(byte[] bytes, int first, int end) {
    int cost = Grouping.GROUP_BYTES + shape.size();
    if ((keys.mostPlainBytes() + tails.mostPlainBytes()) / 2 <= cost) {
      return false;
    }
    int saved = 0;
    for (int row = first; row < end; row++) {
      boolean hasTail =
          bit(states[row], PageFormat.DELETED) + bit(states[row], PageFormat.OVERFLOWS) == 0;
      saved += keys.savedAlone(bytes, row) + (hasTail ? tails.savedAlone(bytes, row) : 0);
    }
    return saved > cost * (end - first);
  }

  private void plan(byte[] bytes, int first, int end, int prefix, int kind) {
    long puts = 0;
    long inline = 0;
    for (int row = first; row < end; row++) {
      long isPut = 1L - bit(states[row], PageFormat.DELETED);
      puts |= isPut << (row - first);
      inline |= (isPut - bit(states[row], PageFormat.OVERFLOWS)) << (row - first);
    }
    keys.plan(bytes, first, -1L >>> (Long.SIZE - (end - first)), prefix, shape.clear());
    if (isRecord[first]) {
      kind |= PageFormat.RECORDS;
      numbers.plan(first, puts, shape);
      labels.plan(bytes, first, puts, 0, shape);
    }
    int listed = shape.size();
    tails.plan(bytes, first, inline, 0, shape);
    builder.setShape(
        bytes, keys.starts[first], prefix, shape.array(), 0, listed, shape.size(), kind);
  }

  private boolean packRow(byte[] bytes, int row) {
    byte[] listed = builder.listed;
    int state = states[row];
    int listedEnd = keys.write(bytes, row, listed, builder.listedEnd);
    int tailsEnd = builder.tailsEnd;
    boolean overflows = bit(state, PageFormat.OVERFLOWS) != 0;
    if (bit(state, PageFormat.DELETED) == 0) {
      if (isRecord[row]) {
        listedEnd = labels.write(bytes, row, listed, numbers.write(row, listed, listedEnd));
      }
      if (overflows) {
        Words.set(builder.tails, tailsEnd, (long) tails.length(row) << 32 | overflow.size());
        tailsEnd += Long.BYTES;
      } else {
        tailsEnd = tails.write(bytes, row, builder.tails, tailsEnd);
      }
    }
    boolean fits = builder.keep(listedEnd, tailsEnd, state, grouping.shared[row]);
    if (fits && overflows) {
      overflow.raw(bytes, tails.starts[row], tails.length(row));
    }
    return fits;
  }

  private void tell(byte[] key, int at, int length, int shared, int foldersEnd, int state) {
    int weight = 1 - bit(state, PageFormat.DELETED) - bit(state, PageFormat.WAS_PRESENT);
    observer.placed(key, at, length, shared, foldersEnd, builder.pageRows() - 1, weight);
  }

  private void endPage(int sharedWithNext) throws IOException {
    if (builder.pageRows() == 0) {
      throw new IllegalStateException("a row does not fit an empty page");
    }
    int overflowPages = Math.ceilDiv(overflow.size(), PageFormat.OVERFLOW_BYTES);
    builder.finish(out.buffer(), out.offset(), overflowPages, sharedWithNext);
    out.emit(isIndex);
    out.emitOverflow(overflow);
    overflow.clear();
  }

  private static int bit(int state, int number) {
    return (state >>> number) & 1;
  }
}
