package quarry.meta.listenerstore.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.util.Arrays;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.protocol.rows.Words;

/**
 * One thread's way to the single rows that a pool holds in place of their pages. A hot row's
 * neighbours are seldom hot, so a frame of such rows saves many more reads than a page does.
 *
 * <p>A row is known by a keyed hash of 128 bits, of its run and its key. Runs never change, so no
 * row is ever stale, and neither writes nor merges know of the cache. Its frames are pages of one
 * more {@link PagePool.Table}, which the pool replaces like any other. So it takes memory only
 * while it is used more than the pages that it displaces.
 *
 * <pre>
 * a page:  four sets of sixteen cache lines
 * a set:   a line with a tag and a count of uses for each of the others and a clock's hand; rows
 * a row:   the hash (16), the value's length (1), the value; one to four lines
 * </pre>
 */
public final class RowCache {
  private static final int LINE = Prefetch.LINE_BYTES;
  private static final int SLOTS = 15;
  private static final int SET_BYTES = (1 + SLOTS) * LINE;
  private static final int SETS_PER_PAGE = PageFormat.SIZE / SET_BYTES;
  private static final int USES_AT = 2 * SLOTS;
  private static final int HAND_AT = USES_AT + SLOTS;
  private static final int LENGTH_AT = 2 * Long.BYTES;
  private static final int VALUE_AT = LENGTH_AT + 1;
  private static final int MAX_USES = 3;

  /** A longer row is left in its page. */
  public static final int MAX_VALUE_BYTES = 4 * LINE - VALUE_AT;

  // The tags of a slot that starts no row.
  private static final char FREE = 0;
  private static final char CONTINUED = 1;

  private static final byte[] EMPTY_PAGE = new byte[PageFormat.SIZE];
  private static final long[] SECRET = new SecureRandom().longs(2).toArray();

  private final PagePool pool;
  private final PagePool.Table table;
  private final SipHash name = new SipHash(SECRET[0], SECRET[1]);
  private final byte[] head = new byte[LINE];
  private final byte[] row = new byte[4 * LINE];

  public RowCache(PagePool pool) {
    this.pool = pool;
    this.table = pool.rows;
  }

  /** Asks for the first line that {@link #get} will read. */
  public void wantSet(long hash, Prefetch prefetch) {
    prefetch.wantLine(Prefetch.startOf(table, pageOf(hash)), offsetOf(hash));
  }

  /**
   * Appends a key's value in a run, or returns false.
   *
   * @param hash any hash of the key alone, the same in each call
   */
  public boolean get(
      PagePool.Table run, long hash, byte[] key, int at, int length, ByteWriter out) {
    int number = pageOf(hash);
    int frame = table.frameOf(number);
    if (frame == Replacement.NONE) {
      return false;
    }
    long stamp = pool.stampOf(frame);
    long set = PagePool.startOf(frame) + offsetOf(hash);
    int slot = table.frameOf(number) == frame ? find(set, hash) : -1;
    if (slot < 0) {
      return false;
    }
    long line = set + (1L + slot) * LINE;
    int size = Math.min(pool.peek(line + LENGTH_AT) & 0xFF, (SLOTS - slot) * LINE - VALUE_AT);
    name.hash(run.tag(0), key, at, length);
    boolean isSame =
        pool.peekWord(line) == name.low && pool.peekWord(line + Long.BYTES) == name.high;
    pool.peek(line + VALUE_AT, out.room(size), out.size(), size);
    if (!isSame || !pool.hasStamp(frame, stamp)) {
      return false;
    }
    out.advance(size);
    pool.countUse(frame);
    if (head[USES_AT + slot] < MAX_USES) {
      countUse(frame, stamp, set + USES_AT + slot);
    }
    return true;
  }

  /** Keeps a key's value in a run, of up to {@link #MAX_VALUE_BYTES}. */
  public void put(PagePool.Table run, long hash, byte[] key, byte[] value) {
    name.hash(run.tag(0), key, 0, key.length);
    Words.set(row, 0, name.low);
    Words.set(row, Long.BYTES, name.high);
    row[LENGTH_AT] = (byte) value.length;
    System.arraycopy(value, 0, row, VALUE_AT, value.length);
    int lines = Math.ceilDiv(VALUE_AT + value.length, LINE);
    int number = pageOf(hash);
    pool.put(table, number, EMPTY_PAGE, 0, PagePool.Rank.FETCHED);
    pool.change(
        table,
        number,
        (memory, start) -> {
          long set = start + offsetOf(hash);
          int slot = place(find(set, hash), hash, lines);
          MemorySegment.copy(head, 0, memory, JAVA_BYTE, set, LINE);
          MemorySegment.copy(row, 0, memory, JAVA_BYTE, set + (1L + slot) * LINE, lines * LINE);
        });
  }

  /** The frame may have become a run's page meanwhile, and only the lock rules that out. */
  private void countUse(int frame, long stamp, long at) {
    synchronized (pool) {
      if (pool.hasStamp(frame, stamp)) {
        pool.poke(at, (byte) Math.min(MAX_USES, pool.peek(at) + 1));
      }
    }
  }

  /** Copies a set's first line into {@link #head}, and returns the slot with a tag, or -1. */
  private int find(long set, long hash) {
    pool.peek(set, head, 0, LINE);
    char wanted = tagOf(hash);
    for (int slot = 0; slot < SLOTS; slot++) {
      if (tag(slot) == wanted) {
        return slot;
      }
    }
    return -1;
  }

  /**
   * Gives a row its slots in {@link #head}, and returns the first.
   *
   * @param earlier the slot of the key's row in a run that a merge has replaced, or -1
   */
  private int place(int earlier, long hash, int lines) {
    int uses = earlier < 0 ? 0 : head[USES_AT + earlier];
    if (earlier >= 0) {
      remove(earlier);
    }
    int first = leastUsed(lines);
    for (int slot = first; slot < first + lines; slot++) {
      remove(slot);
      setTag(slot, slot == first ? tagOf(hash) : CONTINUED);
    }
    head[USES_AT + first] = (byte) uses;
    head[HAND_AT] = (byte) (first + lines);
    return first;
  }

  /** Prefers free slots, then the oldest rows that were not found. If there is neither, all age. */
  private int leastUsed(int lines) {
    int places = SLOTS / lines;
    int best = 0;
    int least = Integer.MAX_VALUE;
    for (int i = 0, turn = head[HAND_AT] / lines; i < places && least > 0; i++) {
      int first = (turn + i) % places * lines;
      int cost = 0;
      for (int slot = first; slot < first + lines; slot++) {
        cost = Math.max(cost, tag(slot) == FREE ? 0 : 1 + head[USES_AT + startOf(slot)]);
      }
      if (cost < least) {
        least = cost;
        best = first;
      }
    }
    for (int slot = 0; slot < SLOTS && least > 1; slot++) {
      head[USES_AT + slot] = (byte) Math.max(0, head[USES_AT + slot] - 1);
    }
    return best;
  }

  /** Frees all of the row, if any, that has a slot. */
  private void remove(int slot) {
    int first = startOf(slot);
    int end = first + 1;
    while (end < SLOTS && tag(end) == CONTINUED) {
      end++;
    }
    Arrays.fill(head, 2 * first, 2 * end, (byte) FREE);
  }

  private int startOf(int slot) {
    while (tag(slot) == CONTINUED) {
      slot--;
    }
    return slot;
  }

  private char tag(int slot) {
    return (char) PageFormat.CHAR.get(head, 2 * slot);
  }

  private void setTag(int slot, char tag) {
    PageFormat.CHAR.set(head, 2 * slot, tag);
  }

  private static char tagOf(long hash) {
    return (char) Math.max((char) hash, CONTINUED + 1);
  }

  private int pageOf(long hash) {
    return setOf(hash) / SETS_PER_PAGE;
  }

  private int offsetOf(long hash) {
    return setOf(hash) % SETS_PER_PAGE * SET_BYTES;
  }

  private int setOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * table.size() * SETS_PER_PAGE) >>> Integer.SIZE);
  }
}
