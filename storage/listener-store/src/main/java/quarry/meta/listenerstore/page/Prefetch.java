package quarry.meta.listenerstore.page;

/**
 * Brings parts of several pages from the pool into the processor's cache at once, on one thread.
 * Java has no instruction for that, so it loads a byte of each line in loops so tight that many
 * loads wait together. It checks no stamp, since it uses nothing that it reads but as a hint.
 */
public final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** Two for each body. A search that reads more is rare. */
  private static final int MAX_LINES = 12;

  private final PagePool pool;
  private final PagePool.Table[] tables;
  private final int[] numbers;
  private final int[] offsets;

  /** Where each page starts in the pool; negative if it is not there. */
  private final long[] starts;

  private final long[] lines;
  private int count;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("unused")
  private int touched;

  public Prefetch(PagePool pool, int capacity) {
    this.pool = pool;
    this.tables = new PagePool.Table[capacity];
    this.numbers = new int[capacity];
    this.offsets = new int[capacity];
    this.starts = new long[capacity];
    this.lines = new long[capacity * MAX_LINES];
  }

  public void add(PagePool.Table table, int number, int offset) {
    tables[count] = table;
    numbers[count] = number;
    offsets[count++] = offset;
  }

  /** Fetches some lines of each page that was added, from its offset on, and forgets the pages. */
  public void lines(int each) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      starts[i] = pool.startOf(tables[i], numbers[i]);
    }
    for (int i = 0; i < count; i++) {
      if (starts[i] >= 0) {
        sum += pool.peek(starts[i]);
        for (int line = 0; line < each; line++) {
          sum += pool.peek(starts[i] + Math.min(offsets[i] + line * LINE_BYTES, PageFormat.SIZE));
        }
      }
    }
    touched = sum;
    count = 0;
  }

  /**
   * Fetches what a search of each page will read, and forgets the pages.
   *
   * @param positions which of the keys goes with each page
   */
  public void rows(byte[][] keys, int[] positions) {
    int pages = count;
    lines(Math.ceilDiv(Page.USUAL_HEAD_BYTES, LINE_BYTES));
    int found = 0;
    for (int i = 0; i < pages; i++) {
      found = starts[i] < 0 ? found : guessBodies(starts[i], keys[positions[i]], found);
    }
    int sum = 0;
    for (int i = 0; i < found; i++) {
      sum += pool.peek(lines[i]);
    }
    touched = sum;
  }

  /** Follows the slots as a search would if every key that it compared went on matching. */
  private int guessBodies(long start, byte[] key, int first) {
    int rows = Math.min(pool.peekInt(start + PageFormat.ROWS) & 0xFFFF, Page.MAX_ROWS);
    int bodies = PageFormat.SLOTS + (rows + 1) * PageFormat.SLOT_BYTES;
    int found = first;
    int matched = key.length - 1;
    for (int row = 0; row < rows && found < first + MAX_LINES; row++) {
      int slot = pool.peekInt(start + PageFormat.SLOTS + (long) row * PageFormat.SLOT_BYTES);
      int shared = slot >>> PageFormat.SHARED_SHIFT;
      if (shared <= matched) {
        boolean same = (byte) ~(slot >>> PageFormat.ORDER_SHIFT) == key[shared];
        matched = same ? key.length - 1 : shared;
        if (same) {
          int body = bodies + (slot & PageFormat.OFFSET_MASK);
          lines[found++] = start + (body & (PageFormat.SIZE - 1));
          lines[found++] = start + ((body + LINE_BYTES - 1) & (PageFormat.SIZE - 1));
        }
      }
    }
    return found;
  }
}
