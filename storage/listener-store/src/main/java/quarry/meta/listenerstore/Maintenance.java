package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.buffer.BufferCopier;
import quarry.meta.listenerstore.buffer.WriteBuffer;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.merge.Claim;
import quarry.meta.listenerstore.merge.Column;
import quarry.meta.listenerstore.merge.Merge;
import quarry.meta.listenerstore.merge.MergePolicy;
import quarry.meta.listenerstore.merge.RunBoundaries;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LastingView;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.read.ReadAhead;
import quarry.meta.listenerstore.read.WaitingPages;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.Level;
import quarry.meta.listenerstore.run.MergedEntries;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.FormatLevel;

/**
 * One worker's share of a store's background work, in small steps. The main worker flushes, merges,
 * and copies write buffers for pins. A flush or a copy may interrupt its merge between two runs.
 * Helpers only merge. One thread at a time calls each, and {@link Commits} keeps them apart.
 */
final class Maintenance {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

  /**
   * The highest levels are soon merged again, and each of their pages serves the lists of many
   * folders. So they stay in the pool while they take at most this share. See
   * journal/routing-by-key-range.md.
   */
  private static final double MAX_TOP_OF_POOL = 1 / 8.0;

  private interface Step {
    /** Returns false once every run is written. */
    boolean take() throws IOException;
  }

  /** Makes use of a job's runs. */
  private interface Commit {
    void run() throws IOException;
  }

  private record Job(Step step, BooleanSupplier mayPause, Runnable close, Commit commit) {}

  /** All that a plan depends on. Claims end only with a commit, which changes the runs. */
  private record Situation(RunSet runs, boolean flushWaits, boolean isShort) {}

  private final boolean isMain;
  private final Commits commits;
  private final Folder folder;
  private final StoreLimits limits;
  private final Contents contents;
  private final RunFiles files;
  private final LastingViews lasting;
  private final RunPages pages;

  /** The one that takes the next step, and then any merge that it has interrupted. */
  private final Deque<Job> jobs = new ArrayDeque<>();

  /** When it last found nothing to start. */
  private @Nullable Situation fruitless;

  /** How many buffers had been flushed when nothing was last left to merge. */
  private volatile long settledAt;

  private volatile boolean hasJob;
  private volatile boolean isShort;
  private volatile boolean isOverdue;
  private volatile boolean isCopying;
  private volatile IntSupplier formatLevel = () -> FormatLevel.OLDEST_SERVED;

  Maintenance(
      boolean isMain,
      Commits commits,
      Folder folder,
      PagePool pool,
      StoreLimits limits,
      Contents contents,
      RunFiles files,
      LastingViews lasting) {
    this.isMain = isMain;
    this.commits = commits;
    this.folder = folder;
    this.limits = limits;
    this.contents = contents;
    this.files = files;
    this.lasting = lasting;
    this.pages = new WaitingPages(pool, ReadAhead.forOneWalk(pool, limits));
  }

  /** Any thread. */
  void setShortOfSpace(boolean isShort) {
    this.isShort = isShort;
  }

  /** Any thread. */
  void follow(IntSupplier formatLevel) {
    this.formatLevel = formatLevel;
  }

  /** Whether a flush is waiting for merges that have been put off for too long. Any thread. */
  boolean isOverdue() {
    return isOverdue;
  }

  /** Of the main worker: the buffers that it flushed since merges last caught up. Any thread. */
  long flushesBehind() {
    return contents.flushedBuffers() - settledAt;
  }

  /** Any thread. */
  boolean hasJob() {
    return hasJob;
  }

  /** Whether a pin holds a write buffer, or one is being copied for pins. Any thread. */
  boolean keepsBuffersForPins() {
    return lasting.holdBuffers() || isCopying;
  }

  /** Returns false if there was nothing to do. */
  boolean step(boolean mayStart) throws IOException {
    if (files.deleteUnused()) {
      return true;
    }
    Job current = jobs.peek();
    if (mayStart && (current == null || (isMain && current.mayPause.getAsBoolean()))) {
      Job next = plan();
      if (next != null) {
        jobs.push(next);
        hasJob = true;
        return true;
      }
    }
    if (current != null && !current.step.take()) {
      current.commit.run();
      end(jobs.pop());
    }
    return current != null;
  }

  /** Drops the jobs in hand. */
  void endJobs() {
    while (!jobs.isEmpty()) {
      end(jobs.pop());
    }
  }

  private void end(Job job) {
    job.close.run();
    hasJob = !jobs.isEmpty();
  }

  /** While a merge is in hand, plans only what frees the heap. */
  private @Nullable Job plan() throws IOException {
    Job copy = isMain ? copyBuffer(lasting.toCopy(commits.deadBytes(), folder)) : null;
    if (copy != null) {
      return copy;
    }
    Situation now = situation();
    // Each further merge takes more of the disk until it ends.
    boolean mayMerge = jobs.isEmpty() && (isMain || !now.isShort);
    if (now.equals(fruitless) || !(mayMerge || (isMain && now.flushWaits))) {
      return null;
    }
    return commits.<@Nullable Job>alone(
        () -> {
          Situation locked = situation();
          Job job = plan(locked);
          fruitless = job == null ? locked : null;
          return job;
        });
  }

  private Situation situation() {
    return new Situation(
        contents.runs(), contents.fullBuffers() > 0 && !commits.isFlushing(), isShort);
  }

  private @Nullable Job plan(Situation now) throws IOException {
    MergePolicy whole = policy(now.runs, _ -> true);
    Column overdue = now.flushWaits ? whole.chooseOverdue() : null;
    isOverdue = overdue != null;
    Claim flush = now.flushWaits && overdue == null ? Claim.ofLevel(whole.top()) : null;
    if (isMain && flush != null) {
      return commits.isFree(flush) ? mergeInto(whole.top(), null, flush) : null;
    }
    if (!jobs.isEmpty()) {
      return null;
    }
    MergePolicy free =
        policy(now.runs, claim -> commits.isFree(claim) && (flush == null || !flush.meets(claim)));
    Column column =
        overdue == null || commits.isFree(overdue.claim()) ? overdue : free.chooseOverdue();
    column = column != null ? column : free.choose(now.isShort);
    if (column == null || (overdue == null && awaitsFirstFlush(column, now.runs))) {
      if (commits.countInHand() == 0) {
        settledAt = contents.flushedBuffers();
      }
      return null;
    }
    return column.isMove() ? move(column) : mergeInto(column.target(), column, column.claim());
  }

  private MergePolicy policy(RunSet runs, Predicate<Claim> isFree) {
    boolean isDeep = Feature.DEEP_LISTENER_STORE.isOnAt(formatLevel.getAsInt());
    int highest = isDeep ? 0 : RunSet.LEVELS - Manifest.FEW_LEVELS;
    return new MergePolicy(runs.levels(), highest, limits, isFree);
  }

  /**
   * A store that has flushed nothing since it was opened may be about to give way to a copy. Its
   * node needs time to prove that it may drop the store, and a merge that fills the disk would end
   * each attempt.
   */
  private boolean awaitsFirstFlush(Column column, RunSet runs) throws IOException {
    if (contents.flushedBuffers() > 0) {
      return false;
    }
    List<Level> sources = column.sources();
    Level target = runs.levels().get(column.target());
    Level touched = new Level(MergePolicy.touched(sources, target, pages));
    return folder.freeBytes() < bytesOf(sources) + touched.bytes();
  }

  private Job move(Column column) {
    List<Run> moved = column.runsIn(column.top());
    var change =
        new Commits.Change(column.claim(), column, 0, column.target(), List.of(), moved, 0);
    commits.begin(change);
    return new Job(() -> false, () -> false, () -> {}, () -> commits.commit(change));
  }

  /** Plans to merge a column, or else the full buffers, into a level. */
  private Job mergeInto(int level, @Nullable Column column, Claim claim) throws IOException {
    // A merge holds no view, which would keep the runs that others replace meanwhile on the disk.
    LayerView full = column == null ? contents.fullView() : null;
    List<WriteBuffer.Snapshot> buffers = full == null ? List.of() : full.buffers();
    List<? extends Layer> sources = column == null ? buffers : column.sources();
    List<Level> levels = contents.runs().levels();
    Level target = levels.get(level);
    Level touched = new Level(MergePolicy.touched(sources, target, pages));
    long rewritten = touched.bytes() + (column == null ? 0 : bytesOf(column.sources()));
    long freeBytes = folder.freeBytes() - rewritten - commits.bytesToWrite();
    lasting.limit(bytesOf(levels), commits.deadBytes(), freeBytes);

    boolean toBase = level == RunSet.BASE;
    RunBoundaries cuts =
        new RunBoundaries(
            target.replace(touched.runs(), List.of()).runs(),
            toBase ? List.of() : levels.get(level + 1).runs(),
            toBase ? limits.runBytes() : limits.runBytes() / 4);
    List<Layer> layers = new ArrayList<>(sources);
    layers.add(touched);
    long flushed = buffers.stream().mapToLong(WriteBuffer.Snapshot::bytes).sum();
    boolean staysInPool =
        !toBase
            && bytesOf(levels.subList(0, level + 1)) + flushed
                <= MAX_TOP_OF_POOL * pages.poolBytes();
    Merge.Output output = staysInPool ? files.keptWhole() : files;
    Merge merge = new Merge(new MergedEntries(layers, null, pages), cuts, toBase, output, limits);
    var change =
        new Commits.Change(
            claim, column, buffers.size(), level, touched.runs(), merge.written(), rewritten);
    commits.begin(change);
    Runnable close =
        () -> {
          merge.close();
          Optional.ofNullable(full).ifPresent(LayerView::close);
        };
    return new Job(
        merge::step,
        () -> column != null && merge.isBetweenRuns(),
        close,
        () -> commits.commit(change));
  }

  private static long bytesOf(List<Level> levels) {
    return levels.stream().mapToLong(Level::bytes).sum();
  }

  /** Plans to copy the oldest buffer of some pins, unless all of them are closed. */
  private @Nullable Job copyBuffer(List<LastingView> pins) {
    List<LayerView> open = new ArrayList<>();
    pins.forEach(pin -> Optional.ofNullable(pin.acquire()).ifPresent(open::add));
    if (open.isEmpty()) {
      return null;
    }
    NavigableSet<Integer> ends = new TreeSet<>();
    open.forEach(view -> ends.add(view.buffers().getLast().end()));
    LayerView newest = open.removeLast();
    open.forEach(LayerView::close);
    BufferCopier copier =
        new BufferCopier(newest.buffers().getLast(), ends, pages, files, limits.runBytes());
    isCopying = true;
    return new Job(
        copier::step,
        () -> false,
        () -> {
          copier.close();
          newest.close();
          isCopying = false;
        },
        () -> moveTo(files.setOf(copier.written()), pins));
  }

  private static void moveTo(RunSet copy, List<LastingView> pins) {
    for (LastingView pin : pins) {
      try (LayerView held = pin.acquire()) {
        if (held != null) {
          pin.moveTo(held.withCopy(copy));
        }
      }
    }
    copy.release();
    LOG.debug("Copied a pin's buffers, for {} pins", pins.size());
  }
}
