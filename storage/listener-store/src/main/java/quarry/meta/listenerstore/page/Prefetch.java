package quarry.meta.listenerstore.page;

/**
 * Brings parts of several pages from the pool into the processor's cache at once, on one thread.
 * Java has no instruction for that, so it loads a byte of each line in a loop so tight that many
 * loads wait together. It checks no stamp, since it uses nothing that it reads but as a hint.
 *
 * <p>Pages are named by {@link #startOf}, and one that is not in the pool is ignored.
 */
public final class Prefetch {
  public static final int LINE_BYTES = 64;
  public static final int PAGE_LINES = PageFormat.SIZE / LINE_BYTES;

  /** Half of a processor's first cache. */
  private static final int MAX_LINES = 384;

  private final PagePool pool;
  private final long[] lines = new long[MAX_LINES + PAGE_LINES + 1];
  private int count;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("unused")
  private int touched;

  public Prefetch(PagePool pool) {
    this.pool = pool;
  }

  /** Returns where a page probably starts in the pool's memory, or a negative number. */
  public static long startOf(PagePool.Table table, int number) {
    return PagePool.startOf(table.frameOf(number));
  }

  public void wantLine(long page, int offset) {
    lines[count++] = Math.max(0, page + offset);
    fetchIfFull();
  }

  /** Asks for what tells where a page's rows are. Fetch that before asking for rows. */
  public void wantHead(long page) {
    for (int at = 0; at < Page.USUAL_HEAD_BYTES; at += LINE_BYTES) {
      lines[count++] = Math.max(0, page + at);
    }
    fetchIfFull();
  }

  /** Asks for what a search needs to choose one of the page's groups. */
  public void wantGroups(long page) {
    for (int group = page < 0 ? -1 : groupsOf(page) - 1; group >= 0; group--) {
      add(page, PageFormat.startOf(entry(page, group)));
      add(page, PageFormat.listedAtOf(entry(page, group)));
      fetchIfFull();
    }
  }

  /** Asks for all of one row. Where the lengths of a group's rows differ, that is a guess. */
  public void wantRow(long page, int row) {
    if (page < 0) {
      return;
    }
    int group = groupOf(page, row);
    long entry = entry(page, group);
    long next = entry(page, group + 1);
    int before = row - PageFormat.firstRowOf(entry);
    int rows = Math.max(1, PageFormat.firstRowOf(next) - PageFormat.firstRowOf(entry));
    int start = PageFormat.startOf(entry);
    int listedAt = PageFormat.listedAtOf(entry);
    int tailsAt = PageFormat.tailsAtOf(entry);
    int listed = (tailsAt - listedAt) / rows;
    int tail = (PageFormat.startOf(next) - tailsAt) / rows;
    // Asking for a line twice costs less than a branch would.
    add(page, start);
    add(page, (start + listedAt) >> 1);
    add(page, listedAt - 1);
    add(page, listedAt + before * listed);
    add(page, listedAt + (before + 1) * listed - 1);
    add(page, tailsAt + before * tail);
    add(page, tailsAt + (before + 1) * tail - 1);
    if ((PageFormat.flagsOf(entry) & PageFormat.LISTED_PARTS_VARY) != 0) {
      add(page, listedAt + before * listed - LINE_BYTES);
      add(page, listedAt + (before + 1) * listed + LINE_BYTES);
    }
    fetchIfFull();
  }

  /**
   * Asks for the listed parts from one row on, as far as their keys may share so many bytes.
   * Returns how many of the rows that were wanted may lie in the next page.
   */
  public int wantListed(long page, int row, int wanted, int shared) {
    if (page < 0) {
      return 0;
    }
    int end = row + wanted;
    long next = 0;
    for (int group = groupOf(page, row), groups = groupsOf(page); group < groups; group++) {
      long entry = entry(page, group);
      next = entry(page, group + 1);
      int first = PageFormat.firstRowOf(entry);
      int rows = Math.max(1, PageFormat.firstRowOf(next) - first);
      int listedAt = PageFormat.listedAtOf(entry);
      int bytes = PageFormat.tailsAtOf(entry) - listedAt;
      addAll(page, PageFormat.startOf(entry), listedAt);
      addAll(
          page,
          listedAt + bytes * Math.max(0, row - first) / rows,
          listedAt + bytes * Math.min(rows, end - first) / rows);
      if (PageFormat.sharedOf(next) < shared || first + rows >= end) {
        return 0;
      }
    }
    return end - PageFormat.firstRowOf(next);
  }

  /** Waits for all that has been asked for. */
  public void fetch() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += pool.peek(lines[i]);
    }
    touched = sum;
    count = 0;
  }

  private void fetchIfFull() {
    if (count >= MAX_LINES) {
      fetch();
    }
  }

  private void addAll(long page, int from, int to) {
    int end = Math.min(to, PageFormat.SIZE);
    for (int at = Math.max(0, from); at < end; at = (at | (LINE_BYTES - 1)) + 1) {
      add(page, at);
    }
    fetchIfFull();
  }

  private void add(long page, int offset) {
    lines[count++] = page + (offset & (PageFormat.SIZE - 1));
  }

  private int groupOf(long page, int row) {
    int group = 0;
    while (group < PageFormat.MAX_ROWS && PageFormat.firstRowOf(entry(page, group + 1)) <= row) {
      group++;
    }
    return group;
  }

  private int groupsOf(long page) {
    return pool.peek(page + PageFormat.GROUPS) & PageFormat.MAX_ROWS;
  }

  private long entry(long page, int group) {
    return pool.peekWord(page + PageFormat.entryAt(group));
  }
}
