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
  private final byte[] lastKey = new byte[PageFormat.MAX_KEY_BYTES + 1];
  private int lastLength;

  /** Where the name starts in the last key, if that is an object's. Otherwise 0. */
  private int nameOffset;

  // The window.
  private final ByteWriter waiting = new ByteWriter(0).fixed64(0);
  private final TextColumn keys;
  private final NumberColumn flags;
  private final NumberColumn versions;
  private final NumberColumn times;
  private final NumberColumn sizes;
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
    flags = new NumberColumn(capacity);
    versions = new NumberColumn(capacity);
    times = new NumberColumn(capacity);
    sizes = new NumberColumn(capacity);
    labels = new TextColumn(capacity);
    tails = new TextColumn(capacity);
    states = new byte[capacity];
    isRecord = new boolean[capacity];
    grouping = new Grouping(keys);
  }

  /** Adds a put, or a delete if the value's length is {@link #DELETE}. */
  public void add(byte[] key, int keyLength, Prior prior, byte[] value, int valueLength)
      throws IOException {
    int row = count++;
    int shared = sharedWithLast(key, keyLength);
    setLastKey(key, keyLength, shared);
    boolean isNewBucket = shared < nameOffset;
    if (!isIndex && (isNewBucket || nameOffset == 0 || row == 0)) {
      nameOffset = nameOffsetOf(key, keyLength);
    }
    keys.starts[row] = waiting.size();
    keys.ends[row] = waiting.raw(key, 0, keyLength).size();
    isRecord[row] = nameOffset > 0;
    int state = valueLength == DELETE ? 1 << PageFormat.DELETED : addValue(row, value, valueLength);
    state |= prior == Prior.PRESENT ? 1 << PageFormat.WAS_PRESENT : 0;
    state |= prior == Prior.UNKNOWN ? 1 << PageFormat.WAS_UNKNOWN : 0;
    states[row] = (byte) state;
    grouping.shared[row] = shared;
    // A listing sends a group's shape, which must say nothing of another bucket.
    grouping.isFirst[row] = isNewBucket || (row > 0 && isRecord[row] != isRecord[row - 1]);
    if (count == states.length || waiting.size() >= WINDOW_BYTES) {
      packWindow();
    }
  }

  /** Adds every row of a group of a whole page, without encoding them again. None may overflow. */
  public void copy(Group group) throws IOException {
    packWindow();
    int kind = group.flags & (PageFormat.RECORDS | PageFormat.NO_SLASH_AFTER_PREFIX);
    int prefix = group.prefixLength;
    builder.setShape(
        group.key, 0, prefix, group.bytes, group.shapeAt, group.tailShapeAt, group.tablesAt, kind);
    for (int row = 0; row < group.rows(); ) {
      row = copyFrom(group, row);
    }
  }

  /** Copies rows until the group, the builder's group or the page ends. Returns the next row. */
  private int copyFrom(Group group, int first) throws IOException {
    int listedAt = group.listedStart(first);
    int tailsAt = group.tailStart(first);
    int listedBytes = group.listedStart(group.rows()) - listedAt;
    int tailBytes = group.tailStart(group.rows()) - tailsAt;
    System.arraycopy(group.bytes, listedAt, builder.listed, builder.listedEnd, listedBytes);
    System.arraycopy(group.bytes, tailsAt, builder.tails, builder.tailsEnd, tailBytes);
    int listedShift = builder.listedEnd - listedAt;
    int tailsShift = builder.tailsEnd - tailsAt;
    group.readKey(first);
    int shared = sharedWithLast(group.key, group.keyLength);
    int limit = Math.min(group.rows(), first + builder.rowsLeftInGroup());
    int row = first;
    for (; row < limit; row++) {
      int listedEnd = group.listedStart(row + 1) + listedShift;
      int state = group.state(row);
      if (!builder.keep(listedEnd, group.tailStart(row + 1) + tailsShift, state, shared)) {
        break;
      }
      if (row > first) {
        shared = readNextKey(group, row);
      }
      int foldersEnd = group.isOneFolder() ? group.prefixLength : group.keyLength;
      tell(group.key, 0, group.keyLength, shared, foldersEnd, state);
    }
    if (row == first) {
      endPage(shared);
    } else {
      setLastKey(group.key, group.keyLength, 0);
    }
    return row;
  }

  /**
   * Returns what the key shares with the one before, but no more than its folder if that is known.
   */
  private int readNextKey(Group group, int row) {
    if (group.isOneFolder()) {
      group.readKey(row);
      return group.prefixLength;
    }
    setLastKey(group.key, group.keyLength, 0);
    group.readKey(row);
    return sharedWithLast(group.key, group.keyLength);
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
    return Arrays.copyOf(lastKey, lastLength);
  }

  private int sharedWithLast(byte[] key, int length) {
    int shared = Arrays.mismatch(lastKey, 0, lastLength, key, 0, length);
    if (shared < 0
        || shared == length
        || (shared < lastLength && Byte.compareUnsigned(key[shared], lastKey[shared]) < 0)) {
      throw new IllegalArgumentException("the keys of a run must ascend");
    }
    return shared;
  }

  private void setLastKey(byte[] key, int length, int shared) {
    System.arraycopy(key, shared, lastKey, shared, length - shared);
    lastLength = length;
  }

  private static int nameOffsetOf(byte[] key, int length) {
    for (int i = 1; key[0] == Keys.OBJECT && i < length; i++) {
      if (key[i] == 0) {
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
      flags.values[row] = head.flags;
      versions.values[row] = head.version;
      times.values[row] = head.modifiedMs;
      sizes.values[row] = head.size;
      labels.starts[row] = start + head.labelAt;
      start += headBytes;
      labels.ends[row] = start;
    }
    tails.starts[row] = start;
    tails.ends[row] = end;
    return end - start > PageFormat.MAX_INLINE_BYTES ? 1 << PageFormat.OVERFLOWS : 0;
  }

  private void packWindow() throws IOException {
    byte[] bytes = waiting.room(Words.SLACK);
    for (int first = 0, end; first < count; first = end) {
      end = grouping.endOf(first, count);
      packGroup(bytes, first, end, grouping.prefixOf(first, end));
    }
    count = 0;
    waiting.truncate(Long.BYTES);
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
      flags.plan(first, puts, shape);
      versions.plan(first, puts, shape);
      times.plan(first, puts, shape);
      sizes.plan(first, puts, shape);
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
        listedEnd = versions.write(row, listed, flags.write(row, listed, listedEnd));
        listedEnd = sizes.write(row, listed, times.write(row, listed, listedEnd));
        listedEnd = labels.write(bytes, row, listed, listedEnd);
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
