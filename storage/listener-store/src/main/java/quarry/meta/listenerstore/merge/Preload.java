package quarry.meta.listenerstore.merge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.PagePool.Rank;
import quarry.meta.listenerstore.read.ReadAhead;
import quarry.meta.listenerstore.read.WaitingPages;
import quarry.meta.listenerstore.run.KeptKeys;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.StoreMemory;

/**
 * Reads pages into the pool before reads need them: a newly opened store's indexes, its rows too if
 * all of them fit, and the rows that it is later asked to keep. Long reads bring a page for a tenth
 * of what a miss costs. While it keeps no rows, it pins the ordered indexes and filters of the
 * current runs, as far as half of the pool holds them. Pages that reads use may push the others out
 * again. Thread-safe.
 */
public final class Preload implements StoreMemory {
  private static final int STEP_PAGES = 256;
  private static final byte[] NONE = {};

  private record Part(Run run, int from, int to, Rank rank) {}

  private final ReentrantLock lock = new ReentrantLock(true);
  private final PagePool pool;
  private final Supplier<RunSet> current;
  private final RunPages pages;
  private final Deque<Part> parts = new ArrayDeque<>();

  /** The keys for which each run's parts were last queued. Ordered, so that a seed replays. */
  private final Map<Run, KeptKeys> queuedFor = new LinkedHashMap<>();

  /** The runs whose indexes and filters have been pinned, or are queued for that. */
  private final Set<Run> pinned = new LinkedHashSet<>();

  private final Deque<Part> toPin = new ArrayDeque<>();
  private @Nullable RunSet pinnedRuns;

  private final Deque<Run> unseen = new ArrayDeque<>();
  private @Nullable RunSet seenRuns;
  private KeptKeys seenKept = KeptKeys.NONE;
  private byte[] buffer = NONE;
  private volatile KeptKeys kept = KeptKeys.NONE;
  private volatile @Nullable KeptKeys loaded;
  private volatile boolean isStopped;

  public Preload(PagePool pool, StoreLimits limits, Supplier<RunSet> current) {
    this.pool = pool;
    this.current = current;
    this.pages = new WaitingPages(pool, ReadAhead.forOneWalk(pool, limits));
  }

  /** Called once, before any other thread has this object. */
  public void plan(RunSet runs) {
    boolean fits = runs.bytes() <= pool.capacityBytes();
    for (Run run : runs.runs().toList()) {
      RunSummary summary = run.summary();
      int end = fits || !summary.isBase() ? summary.rootAt() : summary.hashAt();
      parts.add(new Part(run, summary.indexAt(), end, Rank.SPARE));
    }
    if (fits) {
      runs.runs().forEach(run -> parts.add(new Part(run, 0, run.summary().indexAt(), Rank.SPARE)));
    }
  }

  @Override
  public double capacity() {
    return (double) pool.capacityBytes() / Math.max(1, current.get().bytes());
  }

  @Override
  public void keep(List<byte[]> bounds) {
    kept = bounds.isEmpty() ? KeptKeys.NONE : new KeptKeys(bounds);
  }

  public KeptKeys kept() {
    return kept;
  }

  @Override
  public boolean isLoading() {
    return !kept.equals(loaded);
  }

  /** Returns false if there was nothing to do. */
  public boolean step() {
    lock.lock();
    try {
      revisePins();
      return readNext() || queueNext() || pinNext();
    } finally {
      lock.unlock();
    }
  }

  /** Must be called before a run is closed. It then waits for at most one step. */
  public void forget(Run run) {
    lock.lock();
    try {
      parts.removeIf(part -> part.run.equals(run));
      toPin.removeIf(part -> part.run.equals(run));
      pinned.remove(run);
      unseen.remove(run);
      queuedFor.remove(run);
    } finally {
      lock.unlock();
    }
  }

  /** Must be called before the current runs are closed. */
  public void stop() {
    isStopped = true;
  }

  /**
   * A replaced run may stay open for hours, for a reader's pin, so it gives up its pages at once.
   * Kept rows need the room more than other listeners' filters do (journal/rows-and-hints.md).
   */
  private void revisePins() {
    RunSet runs = kept.isEmpty() ? current.get() : null;
    if (!isStopped && !Objects.equals(runs, pinnedRuns)) {
      pinnedRuns = runs;
      Set<Run> live =
          runs == null
              ? Set.of()
              : runs.runs().collect(Collectors.toCollection(LinkedHashSet::new));
      toPin.removeIf(part -> !live.contains(part.run));
      for (Run run : pinned) {
        if (!live.contains(run)) {
          pool.setPinned(run.table(), run.summary().indexAt(), run.summary().hashAt(), false);
        }
      }
      pinned.retainAll(live);
      live.stream()
          .filter(pinned::add)
          .forEach(
              run ->
                  toPin.add(
                      new Part(run, run.summary().indexAt(), run.summary().hashAt(), Rank.HOT)));
    }
  }

  private boolean pinNext() {
    Part part = toPin.peek();
    if (part == null || isStopped || !pool.canPin()) {
      return false;
    }
    pool.setPinned(part.run.table(), part.from, read(toPin), true);
    return true;
  }

  /** Queues what one run lacks of the kept keys. */
  private boolean queueNext() {
    RunSet runs = current.get();
    KeptKeys wanted = kept;
    if (!wanted.equals(seenKept) || (!wanted.isEmpty() && !runs.equals(seenRuns))) {
      if (!wanted.equals(seenKept) && !wanted.isEmpty() && !isStopped) {
        queuedFor.forEach((run, earlier) -> release(run, earlier.gainedIn(run, wanted)));
      }
      seenKept = wanted;
      seenRuns = runs;
      unseen.clear();
      runs.runs().filter(run -> !wanted.equals(queuedFor.get(run))).forEach(unseen::add);
    }
    Run run = isStopped ? null : unseen.poll();
    if (run == null) {
      buffer = NONE;
      loaded = wanted;
      return false;
    }
    // Rows that were kept before count too, since a larger share may have pushed them out.
    queue(run, wanted.gainedIn(run, KeptKeys.NONE));
    queuedFor.put(run, wanted);
    return true;
  }

  private void release(Run run, List<byte[]> bounds) {
    for (int i = 0; i < bounds.size(); i += 2) {
      int from = run.pageOf(bounds.get(i), pages);
      pool.setWanted(run.table(), from, run.pageOf(bounds.get(i + 1), pages) + 1, false);
    }
  }

  private void queue(Run run, List<byte[]> bounds) {
    int rowPages = 0;
    for (int i = 0; i < bounds.size(); i += 2) {
      int from = run.pageOf(bounds.get(i), pages);
      int to = run.pageOf(bounds.get(i + 1), pages) + 1;
      parts.add(new Part(run, from, to, Rank.HOT));
      rowPages += to - from;
    }
    RunSummary summary = run.summary();
    if (rowPages == 0) {
      return;
    }
    parts.add(new Part(run, summary.indexAt(), summary.filterAt(), Rank.HOT));
    // Every stat asks the hash indexes above the base, wherever its row is.
    if (!summary.isBase() || KeptKeys.isWorthItsHashes(rowPages, summary.indexAt())) {
      parts.add(new Part(run, summary.hashAt(), summary.rootAt(), Rank.HOT));
    }
  }

  private boolean readNext() {
    Part part = parts.peek();
    if (part == null) {
      return false;
    } else if (part.rank == Rank.SPARE && !pool.hasRoom()) {
      parts.remove();
    } else if (part.rank == Rank.HOT) {
      pool.setWanted(part.run.table(), part.from, read(parts), true);
    } else {
      read(parts);
    }
    return true;
  }

  /** Takes one step through the first of some parts, and returns the page at which that ended. */
  private int read(Deque<Part> queue) {
    Part part = queue.remove();
    PagePool.Table table = part.run.table();
    int from = part.from;
    while (from < part.to && pool.holds(table, from)) {
      from++;
    }
    int to = from;
    while (to < Math.min(part.to, from + STEP_PAGES) && !pool.holds(table, to)) {
      to++;
    }
    if (to < part.to) {
      queue.addFirst(new Part(part.run, to, part.to, part.rank));
    }
    if (from < to) {
      read(part.run, from, to - from, part.rank);
    }
    return to;
  }

  private void read(Run run, int first, int count, Rank rank) {
    if (buffer.length < count * PageFormat.SIZE) {
      buffer = new byte[count * PageFormat.SIZE];
    }
    run.readPages(first, count, buffer);
    pool.pagesRead().add(count);
    for (int i = 0; i < count; i++) {
      run.check(first + i, buffer, i * PageFormat.SIZE);
      pool.put(run.table(), first + i, buffer, i * PageFormat.SIZE, rank);
    }
  }
}
