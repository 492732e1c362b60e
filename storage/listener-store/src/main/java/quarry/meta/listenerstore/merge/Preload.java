package quarry.meta.listenerstore.merge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.ReentrantLock;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.RunSummary;

/**
 * Reads a newly opened store into the pool: the indexes, and then the rows too if all of them fit.
 * Long reads bring a page for a tenth of what a miss costs. Thread-safe.
 */
public final class Preload {
  private static final int STEP_PAGES = 256;

  private static final byte[] NONE = {};

  private record Part(Run run, int from, int to) {}

  private final ReentrantLock lock = new ReentrantLock(true);
  private final PagePool pool;
  private final Deque<Part> parts = new ArrayDeque<>();
  private byte[] buffer = NONE;

  public Preload(PagePool pool) {
    this.pool = pool;
  }

  /** Called once, before any other thread has this object. */
  public void plan(RunSet runs) {
    boolean fits = runs.bytes() <= pool.capacityBytes();
    for (Run run : runs.runs().toList()) {
      RunSummary summary = run.summary();
      int end = fits || !summary.isBase() ? summary.rootAt() : summary.hashAt();
      parts.add(new Part(run, summary.indexAt(), end));
    }
    if (fits) {
      runs.runs().forEach(run -> parts.add(new Part(run, 0, run.summary().indexAt())));
    }
  }

  /** Returns false if there was nothing to do. */
  public boolean step() {
    lock.lock();
    try {
      return readNext();
    } finally {
      lock.unlock();
    }
  }

  /** Must be called before a run is closed. It then waits for at most one step. */
  public void forget(Run run) {
    lock.lock();
    try {
      parts.removeIf(part -> part.run.equals(run));
    } finally {
      lock.unlock();
    }
  }

  private boolean readNext() {
    Part part = pool.hasRoom() ? parts.poll() : null;
    if (part == null) {
      parts.clear();
      buffer = NONE;
      return false;
    }
    int count = Math.min(STEP_PAGES, part.to - part.from);
    if (part.from + count < part.to) {
      parts.addFirst(new Part(part.run, part.from + count, part.to));
    }
    if (buffer.length < count * PageFormat.SIZE) {
      buffer = new byte[count * PageFormat.SIZE];
    }
    part.run.readPages(part.from, count, buffer);
    pool.pagesRead().add(count);
    for (int i = 0; i < count; i++) {
      part.run.check(part.from + i, buffer, i * PageFormat.SIZE);
      pool.put(part.run.table(), part.from + i, buffer, i * PageFormat.SIZE, PagePool.Rank.SPARE);
    }
    return true;
  }
}
