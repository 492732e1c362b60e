package quarry.meta.listenerstore.read;

import java.util.List;
import java.util.stream.Stream;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.SparePages;

/**
 * Gets pages for one thread that may wait: a scan, an audit or a merge. It reads further ahead the
 * longer a walk goes on, and leaves the pool's rows as they are. It checks pages from the pool too,
 * so that neither a merge nor an audit passes over memory that has gone bad.
 */
public final class WaitingPages implements RunPages {
  /** One for each level, and for overflow pages. */
  private static final int WINDOWS = RunSet.LEVELS + 2;

  private static final int MAX_WINDOW_PAGES = 64;

  /** Consecutive pages of one run. */
  private static final class Window {
    byte[] bytes = {};
    long firstTag;
    int count;
    long usedAt;
  }

  private final PagePool pool;
  private final SparePages spare;
  private final List<Window> windows = Stream.generate(Window::new).limit(WINDOWS).toList();
  private long uses;

  public WaitingPages(PagePool pool, SparePages spare) {
    this.pool = pool;
    this.spare = spare;
  }

  @Override
  public boolean open(Run run, int number, Page into) {
    return read(run, number, 1, into);
  }

  @Override
  public boolean read(Run run, int number, int count, Page into) {
    boolean isRows = number < run.summary().indexAt();
    if (pool.read(run.table(), number, into, !isRows)) {
      run.check(number, into.bytes, 0);
    } else if (isRows) {
      Window window = windowOf(run, number, count);
      int offset = (int) (run.table().tag(number) - window.firstTag) * PageFormat.SIZE;
      System.arraycopy(window.bytes, offset, into.bytes, 0, PageFormat.SIZE);
      run.check(number, into.bytes, 0);
    } else {
      pool.pagesRead().increment();
      run.readPages(number, 1, into.bytes);
      run.check(number, into.bytes, 0);
      pool.put(run.table(), number, into.bytes, 0, PagePool.Rank.FETCHED);
    }
    return true;
  }

  @Override
  public int lacking() {
    return 0;
  }

  @Override
  public boolean holds(Run run, int number) {
    return pool.holds(run.table(), number);
  }

  @Override
  public long poolBytes() {
    return pool.capacityBytes();
  }

  @Override
  public SparePages spare() {
    return spare;
  }

  private Window windowOf(Run run, int number, int needed) {
    long tag = run.table().tag(number);
    Window reused = windows.getFirst();
    int wanted = needed;
    for (Window window : windows) {
      long past = tag - window.firstTag - window.count;
      if (tag >= window.firstTag && past < 0) {
        window.usedAt = ++uses;
        return window;
      }
      // Pages that the pool had leave gaps in a walk.
      if (past >= 0 && past < MAX_WINDOW_PAGES && window.count > 0) {
        reused = window;
        wanted = Math.max(needed, 4 * window.count);
        break;
      }
      reused = window.usedAt < reused.usedAt ? window : reused;
    }
    int count = Math.min(Math.min(wanted, MAX_WINDOW_PAGES), run.summary().indexAt() - number);
    if (reused.bytes.length < count * PageFormat.SIZE) {
      reused.bytes = new byte[count * PageFormat.SIZE];
    }
    reused.count = 0;
    pool.pagesRead().add(count);
    run.readPages(number, count, reused.bytes);
    reused.firstTag = tag;
    reused.count = count;
    reused.usedAt = ++uses;
    return reused;
  }
}
