package quarry.meta.listenerstore.page;

import java.util.Arrays;
import java.util.Objects;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.EntryWriter;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.protocol.rows.KeyTemplate;
import quarry.meta.protocol.rows.RowDecoder;
import quarry.meta.protocol.rows.Words;

/** Reads one group of a {@link Page} at a time. Its rows are numbered from 0. */
public final class Group {
  /** More than a record's head and a tail that lies in the page. */
  private static final int VALUE_ROOM = 3 * PageFormat.MAX_INLINE_BYTES / 2;

  /** With fewer rows, a usual group spends over a sixth of its bytes on what they share. */
  private static final int SMALL_ROWS = 16;

  /** The key that was last read. The end of a run is one byte longer than its last key. */
  public final byte[] key = new byte[PageFormat.MAX_KEY_BYTES + 1 + Words.SLACK];

  public int keyLength;

  final byte[] bytes;
  int flags;
  int prefixLength;
  int shapeAt;
  int tailShapeAt;
  int tablesAt;

  private final Page page;
  private final RowDecoder decoder = new RowDecoder();
  private final KeyTemplate template = new KeyTemplate();

  private final long[] states = new long[PageFormat.STATES];
  private int number;
  private int rows;
  private int listedAt;
  private int listedStride;
  private int tailsAt;
  private int tailStride;

  // Where the row last read starts, and where its head does in the shape and in the row.
  private int rowAt;
  private int headShapeAt;
  private int headOffset;

  private int keysRead;
  private boolean hasTemplate;
  private boolean isShapeListed;

  Group(Page page, byte[] bytes) {
    this.page = page;
    this.bytes = bytes;
  }

  /** Moves to one of the page's groups. */
  public void open(int wanted) {
    long entry = page.entry(Objects.checkIndex(wanted, page.groups()));
    long next = page.entry(wanted + 1);
    int start = PageFormat.startOf(entry);
    number = wanted;
    rows = PageFormat.firstRowOf(next) - PageFormat.firstRowOf(entry);
    Objects.checkIndex(rows - 1, PageFormat.MAX_GROUP_ROWS);
    flags = PageFormat.flagsOf(entry);
    listedAt = PageFormat.listedAtOf(entry);
    tablesAt = listedAt - PageFormat.tableBytes(flags, rows);
    tailsAt = PageFormat.tailsAtOf(entry);
    tailStride = (PageFormat.startOf(next) - tailsAt) / rows;
    listedStride = (tailsAt - listedAt) / rows;
    keysRead = 0;
    hasTemplate = false;
    isShapeListed = false;
    page.need(start, listedAt);
    readHeader(start);
    int maskBytes = has(PageFormat.HAS_STATES) ? PageFormat.maskBytes(rows) : 0;
    for (int i = 0; i < PageFormat.STATES; i++) {
      states[i] = Words.first(Words.get(bytes, tablesAt + i * maskBytes), maskBytes);
    }
  }

  private void readHeader(int start) {
    long header = Words.get(bytes, start);
    int borrowed = (char) header;
    int at = start + PageFormat.GROUP_HEADER_BYTES;
    System.arraycopy(bytes, page.needFirstPrefix(borrowed), key, 0, borrowed);
    if (has(PageFormat.BORROWS_MORE)) {
      int lentAt = start - (char) PageFormat.CHAR.get(bytes, at);
      int more = (char) PageFormat.CHAR.get(bytes, at + Character.BYTES);
      page.need(lentAt, lentAt + more);
      System.arraycopy(bytes, lentAt, key, borrowed, more);
      borrowed += more;
      at += Integer.BYTES;
    }
    prefixLength = (char) (header >>> 16);
    System.arraycopy(bytes, at, key, borrowed, prefixLength - borrowed);
    shapeAt = at + prefixLength - borrowed;
    tailShapeAt = shapeAt + (char) (header >>> 32);
  }

  /** Its position in the page. */
  public int number() {
    return number;
  }

  public int rows() {
    return rows;
  }

  /** Returns no less than how many bytes its last key shares with the level's next. */
  public int sharedWithNext() {
    return PageFormat.sharedOf(page.entry(number + 1));
  }

  /** Returns how many bytes its first key shares with the run's key before. */
  public int sharedWithLast() {
    return PageFormat.sharedOf(page.entry(number));
  }

  public int deletes() {
    return Long.bitCount(states[PageFormat.DELETED]);
  }

  /** Whether its puts are objects' records, which {@link #list} can copy. */
  public boolean holdsRecords() {
    return has(PageFormat.RECORDS);
  }

  /** Whether all of its keys are alike up to their last {@link PageFormat#SLASH}. */
  public boolean isOneFolder() {
    return has(PageFormat.NO_SLASH_AFTER_PREFIX);
  }

  /** Whether {@link RowPacker#copy} can take it, into the base or a level above it. */
  public boolean canBeCopied(boolean toBase) {
    return toBase ? !has(PageFormat.HAS_STATES) : states[PageFormat.OVERFLOWS] == 0;
  }

  /**
   * Whether it should take in new neighbours. One at the edge of a page may be part of a larger.
   */
  public boolean isSmall() {
    return rows < SMALL_ROWS && number > 0 && !has(PageFormat.GOES_ON_IN_NEXT_PAGE);
  }

  /** Returns the order of all of its keys against a target, or 0 if the prefix does not tell. */
  public int comparePrefix(byte[] target, int length) {
    return Arrays.compareUnsigned(key, 0, prefixLength, target, 0, Math.min(length, prefixLength));
  }

  /** Returns the first of some rows that is at or above a target, or else {@code to}. */
  public int firstFrom(int from, int to, byte[] target, int length) {
    return search(from, to, target, length, 0);
  }

  /** Returns the first of some rows that is above a target, or else {@code to}. */
  public int firstAbove(int from, int to, byte[] target, int length) {
    return search(from, to, target, length, 1);
  }

  public void readKey(int row) {
    rowAt = needListed(row, row + 1);
    if (hasTemplate) {
      template.fill(bytes, rowAt, key);
    } else {
      decodeKey();
    }
  }

  private void decodeKey() {
    decoder.shapeAt = shapeAt;
    decoder.rowAt = rowAt;
    keyLength = decoder.text(bytes, key, prefixLength);
    headShapeAt = decoder.shapeAt;
    headOffset = decoder.rowAt - rowAt;
    // A reader that has wanted a few keys of a group probably wants the others too.
    hasTemplate =
        ++keysRead == KeyTemplate.WORTH_ROWS && template.learn(bytes, shapeAt, key, prefixLength);
  }

  /** Whether the key last read is this one. */
  public boolean hasKey(byte[] other, int at, int length) {
    return Arrays.equals(key, 0, keyLength, other, at, at + length);
  }

  public boolean isDelete(int row) {
    return is(PageFormat.DELETED, row);
  }

  /** Returns the first delete from a row on, or {@link #rows}. */
  public int nextDelete(int row) {
    return Math.min(rows, row + Long.numberOfTrailingZeros(states[PageFormat.DELETED] >>> row));
  }

  public Prior prior(int row) {
    if (is(PageFormat.WAS_PRESENT, row)) {
      return Prior.PRESENT;
    }
    return is(PageFormat.WAS_UNKNOWN, row) ? Prior.UNKNOWN : Prior.ABSENT;
  }

  /** Whether a row's tail lies in overflow pages. */
  public boolean overflows(int row) {
    return is(PageFormat.OVERFLOWS, row);
  }

  /** Appends the value of the put last read, as far as its tail. */
  public void readHead(ByteWriter out) {
    if (holdsRecords()) {
      byte[] into = out.room(VALUE_ROOM);
      int at = out.size();
      decoder.shapeAt = headShapeAt;
      decoder.rowAt = rowAt + headOffset;
      into[at++] = (byte) decoder.number(bytes);
      at = writeVarint(decoder.number(bytes), into, at);
      at = writeVarint(decoder.number(bytes), into, at);
      at = writeVarint(decoder.number(bytes), into, at);
      out.advance(decoder.text(bytes, into, at) - out.size());
    }
  }

  /** Appends the tail of a put that does not overflow. */
  public void readTail(int row, ByteWriter out) {
    decoder.shapeAt = tailShapeAt;
    decoder.rowAt = needTail(row);
    out.advance(decoder.text(bytes, out.room(VALUE_ROOM), out.size()) - out.size());
  }

  /** Returns the length of an overflowing tail, above its offset. */
  public long overflowOf(int row) {
    return Words.get(bytes, needTail(row));
  }

  /** Copies the listed parts of some rows from the pool at once. Returns where they start. */
  private int needListed(int from, int to) {
    int start = listedStart(from);
    page.need(start, listedStart(to));
    return start;
  }

  /** Copies some puts of records into a listing, which keeps this slot for this reader alone. */
  public void list(int from, int to, int slot, EntryWriter entries, ByteWriter out) {
    if (!isShapeListed) {
      isShapeListed = true;
      entries.shape(slot, key, prefixLength, bytes, shapeAt, tailShapeAt, out);
    }
    entries.rows(slot, to - from, bytes, needListed(from, to), listedStart(to), out);
  }

  /** Returns a bit for each of a row's states. */
  int state(int row) {
    int state = 0;
    for (int i = 0; has(PageFormat.HAS_STATES) && i < PageFormat.STATES; i++) {
      state |= is(i, row) ? 1 << i : 0;
    }
    return state;
  }

  int listedStart(int row) {
    return listedAt
        + (has(PageFormat.LISTED_PARTS_VARY) ? endBefore(row, listedAt) : row * listedStride);
  }

  int tailStart(int row) {
    if (!has(PageFormat.TAILS_VARY)) {
      return tailsAt + row * tailStride;
    }
    int listedEnds = has(PageFormat.LISTED_PARTS_VARY) ? rows * Character.BYTES : 0;
    return tailsAt + endBefore(row, listedAt - listedEnds);
  }

  private int endBefore(int row, int tableEnd) {
    int at = tableEnd - (rows - row + 1) * Character.BYTES;
    return row == 0 ? 0 : (char) PageFormat.CHAR.get(bytes, at);
  }

  private int needTail(int row) {
    int start = tailStart(row);
    page.need(start, tailStart(row + 1));
    return start;
  }

  /** A walk's target usually lies before the first row or after the last, so those come first. */
  private int search(int from, int to, byte[] target, int length, int leastOrder) {
    int order = from == to ? 1 : comparePrefix(target, length);
    if (order != 0) {
      return order < 0 ? to : from;
    }
    needListed(from, to);
    int low = from;
    int high = to;
    for (int middle = low; low < high; middle = middle == from ? high - 1 : (low + high) >>> 1) {
      decoder.shapeAt = shapeAt;
      decoder.rowAt = listedStart(middle);
      if (decoder.compareText(bytes, target, prefixLength, length) < leastOrder) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The lengths of sizes are unpredictable, so this has no branch for them. */
  private static int writeVarint(long value, byte[] out, int at) {
    long spread = Long.expand(value, ~Words.TOPS);
    if (value >>> 56 != 0) {
      Words.set(out, at, spread | Words.TOPS);
      return writeVarint(value >>> 56, out, at + Long.BYTES);
    }
    int continued = (Long.SIZE - 1 - Long.numberOfLeadingZeros(spread | 1)) >>> 3;
    Words.set(out, at, spread | Words.first(Words.TOPS, continued));
    return at + continued + 1;
  }

  private boolean has(int flag) {
    return (flags & flag) != 0;
  }

  private boolean is(int state, int row) {
    return ((states[state] >>> row) & 1) != 0;
  }
}
