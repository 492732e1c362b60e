package quarry.meta.listenerstore.read;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.StoreLimits;

/**
 * Reads pages of rows from the disk, further ahead the longer a walk goes on. Its heap follows from
 * the store's limits, however many threads share it. Runs never change, so any thread may use what
 * another has read. Thread-safe.
 */
public final class ReadAhead {
  /** One for each level, and for overflow pages. */
  private static final int WINDOWS_PER_WALK = RunSet.LEVELS + 2;

  private static final int MAX_WINDOWS = 128;
  private static final int MIN_WINDOW_PAGES = 16;
  private static final int MAX_WINDOW_PAGES = 64;

  /** Consecutive pages of one run. */
  private static final class Window {
    byte[] bytes = {};
    long firstTag;
    int count;
    long usedAt;

    /** While this is not 0, one thread owns the bytes, and reads so many pages into them. */
    int loading;
  }

  private final PagePool pool;
  private final int windowPages;
  private final List<Window> windows;
  private long uses;

  private ReadAhead(PagePool pool, int windowPages, int count) {
    this.pool = pool;
    this.windowPages = windowPages;
    this.windows = Stream.generate(Window::new).limit(count).toList();
  }

  /** For one walk at a time, such as a merge. It takes about a tenth as much as a write buffer. */
  public static ReadAhead forOneWalk(PagePool pool, StoreLimits limits) {
    return new ReadAhead(pool, windowPages(limits), WINDOWS_PER_WALK);
  }

  /** For all of a store's readers. It takes about a quarter as much as a write buffer. */
  public static ReadAhead shared(PagePool pool, StoreLimits limits) {
    int pages = windowPages(limits);
    long count = limits.bufferBytes() / 4 / ((long) pages * PageFormat.SIZE);
    return new ReadAhead(pool, pages, Math.clamp(count, WINDOWS_PER_WALK, MAX_WINDOWS));
  }

  private static int windowPages(StoreLimits limits) {
    long pages = limits.bufferBytes() / 10 / WINDOWS_PER_WALK / PageFormat.SIZE;
    return Math.clamp(pages, MIN_WINDOW_PAGES, MAX_WINDOW_PAGES);
  }

  /** Frees its memory, which a thread that has ended its reads may still refer to. */
  public synchronized void clear() {
    for (Window window : windows) {
      if (window.loading == 0) {
        window.count = 0;
        window.bytes = new byte[0];
      }
    }
  }

  /**
   * Copies one page, unchecked.
   *
   * @param needed how many pages from this one on are sure to be needed
   */
  void read(Run run, int number, int needed, byte[] into) {
    long tag = run.table().tag(number);
    if (copyHeld(tag, into)) {
      return;
    }
    Window window = claim(tag, needed, run.summary().indexAt() - number);
    if (window == null) {
      pool.pagesRead().increment();
      run.readPages(number, 1, into);
      return;
    }
    int loaded = 0;
    try {
      if (window.bytes.length < window.loading * PageFormat.SIZE) {
        window.bytes = new byte[window.loading * PageFormat.SIZE];
      }
      pool.pagesRead().add(window.loading);
      run.readPages(number, window.loading, window.bytes);
      System.arraycopy(window.bytes, 0, into, 0, PageFormat.SIZE);
      loaded = window.loading;
    } finally {
      publish(window, tag, loaded);
    }
  }

  private synchronized boolean copyHeld(long tag, byte[] into) {
    for (Window window : windows) {
      long place = tag - window.firstTag;
      if (place >= 0 && place < window.count) {
        window.usedAt = ++uses;
        System.arraycopy(window.bytes, (int) place * PageFormat.SIZE, into, 0, PageFormat.SIZE);
        return true;
      }
    }
    return false;
  }

  /** Takes the window that a walk has just left, or else the stalest. Null if all are loading. */
  private synchronized @Nullable Window claim(long tag, int needed, int leftInRun) {
    Window reused = null;
    int wanted = needed;
    for (Window window : windows) {
      long past = tag - window.firstTag - window.count;
      // Pages that the pool had leave gaps in a walk.
      if (past >= 0 && past < MAX_WINDOW_PAGES && window.count > 0) {
        reused = window;
        wanted = Math.max(needed, 4 * window.count);
        break;
      } else if (window.loading == 0 && (reused == null || window.usedAt < reused.usedAt)) {
        reused = window;
      }
    }
    if (reused != null) {
      reused.count = 0;
      reused.loading = Math.min(Math.min(wanted, windowPages), leftInRun);
    }
    return reused;
  }

  private synchronized void publish(Window window, long firstTag, int count) {
    window.firstTag = firstTag;
    window.count = count;
    window.loading = 0;
    window.usedAt = ++uses;
  }
}
