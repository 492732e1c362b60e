package quarry.meta.listenerstore.page;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.rows.Words;

/**
 * Holds one page at a time, on one thread. Readers work on its own array, so a malformed page can
 * only throw {@link IndexOutOfBoundsException}. A read may copy just the parts that it needs from
 * the pool, and checks after each that the pool still held the page.
 */
public final class Page {
  /** The pool may have reused the frame of a page that was only partly copied. */
  public static final class EvictedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private EvictedException() {
      super(null, null, false, false);
    }
  }

  /** The entries and the first prefix of a typical page: three cache lines. */
  static final int USUAL_HEAD_BYTES = 192;

  private static final int LINE_BITS = 6;

  /** The page's bytes. */
  public final byte[] bytes = new byte[PageFormat.SIZE + Words.SLACK];

  /** The open group of a page of rows. */
  public final Group group = new Group(this, bytes);

  private int groups;

  /** A bit for each line that still lies only in a frame of the pool. */
  private long lackingLines;

  private @Nullable PagePool pool;
  private int frame;
  private long stamp;

  /** Keeps the compiler from dropping the loads of {@link #prefetchGroups}. */
  @SuppressWarnings("unused")
  private int touched;

  /** Declares that {@link #bytes} holds the whole page. */
  public void setWhole() {
    lackingLines = 0;
  }

  void setLazy(PagePool pool, int frame, long stamp) {
    // Storing a reference costs the collector a fence, and it is nearly always the same.
    if (!pool.equals(this.pool)) {
      this.pool = pool;
    }
    this.lackingLines = -1;
    this.frame = frame;
    this.stamp = stamp;
  }

  /**
   * Makes sure that some of {@link #bytes} are here. It copies whole cache lines, since a copy of
   * any other start or length takes branches that cannot be predicted.
   */
  public void need(int from, int to) {
    long lacking =
        from < to
            ? lackingLines & -1L << (from >> LINE_BITS) & -1L >>> ~((to - 1) >> LINE_BITS)
            : 0;
    if (lacking != 0) {
      lackingLines ^= lacking;
      int start = Long.numberOfTrailingZeros(lacking) << LINE_BITS;
      int end = PageFormat.SIZE - (Long.numberOfLeadingZeros(lacking) << LINE_BITS);
      if (!requireNonNull(pool).copy(frame, stamp, bytes, start, end)) {
        throw new EvictedException();
      }
    }
  }

  /** Reads a word where it lies. It must not be believed until {@link #verify} has returned. */
  public long peekWord(int at) {
    return lackingLines != 0
        ? requireNonNull(pool).peekWord(PagePool.startOf(frame) + at)
        : Words.get(bytes, at);
  }

  public void verify() {
    if (lackingLines != 0 && !requireNonNull(pool).hasStamp(frame, stamp)) {
      throw new EvictedException();
    }
  }

  /** Starts to read it as a page of rows. No group is open yet. */
  public void openRows() {
    need(0, USUAL_HEAD_BYTES);
    groups = (char) PageFormat.CHAR.get(bytes, PageFormat.GROUPS);
    need(0, PageFormat.entryAt(Objects.checkIndex(groups - 1, PageFormat.MAX_ROWS) + 2));
  }

  public int groups() {
    return groups;
  }

  public int overflowPages() {
    return (char) PageFormat.CHAR.get(bytes, PageFormat.OVERFLOW_PAGES);
  }

  /** Opens the group of one of the page's rows, and returns the row's number in it. */
  public int openGroupOf(int row) {
    int number = 0;
    for (int i = 1; i < groups; i++) {
      number += (PageFormat.firstRowOf(entry(i)) - row - 1) >>> 31;
    }
    group.open(number);
    return Objects.checkIndex(row - PageFormat.firstRowOf(entry(number)), group.rows());
  }

  /** The reverse: returns the number in the page of one of the open group's rows. */
  public int numberOf(int row) {
    return PageFormat.firstRowOf(entry(group.number())) + row;
  }

  /** Opens the last group that starts at or below a key, or else the first. */
  public void openGroupOf(byte[] target, int length) {
    prefetchGroups(0);
    int low = 0;
    for (int high = groups - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (startsUpTo(middle, target, length)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    group.open(low);
  }

  /** The prefix usually tells, and is compared where it lies. */
  private boolean startsUpTo(int number, byte[] target, int length) {
    long entry = entry(number);
    int start = PageFormat.startOf(entry);
    need(start, PageFormat.listedAtOf(entry));
    long header = Words.get(bytes, start);
    int borrowed = (char) header;
    int order = compare(needFirstPrefix(borrowed), 0, borrowed, target, length);
    if (order == 0 && (PageFormat.flagsOf(entry) & PageFormat.BORROWS_MORE) == 0) {
      int ownAt = start + PageFormat.GROUP_HEADER_BYTES;
      order = compare(ownAt, borrowed, (char) (header >>> 16), target, length);
    }
    if (order != 0) {
      return order < 0;
    }
    group.open(number);
    return group.firstAbove(0, 1, target, length) == 1;
  }

  /** Compares part of a prefix, which lies at a position, with the same part of a target. */
  private int compare(int at, int from, int to, byte[] target, int length) {
    return Arrays.compareUnsigned(
        bytes,
        at,
        at + Objects.checkIndex(to - from, PageFormat.SIZE),
        target,
        from,
        Math.min(to, length));
  }

  /** Asks memory for the starts of the groups from one on, so that the waits for them overlap. */
  public void prefetchGroups(int from) {
    int sum = 0;
    for (int i = from; lackingLines != 0 && i < groups; i++) {
      long start = PagePool.startOf(frame);
      sum += requireNonNull(pool).peek(start + PageFormat.startOf(entry(i)));
      sum += pool.peek(start + PageFormat.listedAtOf(entry(i)));
    }
    touched = sum;
  }

  long entry(int number) {
    return Words.get(bytes, PageFormat.entryAt(number));
  }

  /** Returns where the first group's prefix starts, once so many of its bytes are here. */
  int needFirstPrefix(int length) {
    int at = PageFormat.entryAt(groups + 1) + PageFormat.GROUP_HEADER_BYTES;
    need(at, at + length);
    return at;
  }
}
