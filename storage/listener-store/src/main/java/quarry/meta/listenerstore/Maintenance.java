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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.buffer.BufferCopier;
import quarry.meta.listenerstore.buffer.WriteBuffer;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.merge.Column;
import quarry.meta.listenerstore.merge.Merge;
import quarry.meta.listenerstore.merge.MergePolicy;
import quarry.meta.listenerstore.merge.RunBoundaries;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LastingView;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.read.WaitingPages;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.Level;
import quarry.meta.listenerstore.run.MergedEntries;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.SparePages;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.FormatLevel;

/**
 * A store's background work, in small steps: flushes, merges, copies of write buffers for pins, and
 * deletions. A flush or a copy may interrupt a merge between two of its runs. One thread at a time
 * calls it.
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

  /** {@code reading} keeps the job's inputs open. */
  private record Job(
      Step step, BooleanSupplier mayPause, Runnable close, LayerView reading, Commit commit) {}

  private final Folder folder;
  private final StoreLimits limits;
  private final Contents contents;
  private final RunFiles files;
  private final LastingViews lasting;
  private final RunPages pages;

  /** The one that takes the next step, and then any merge that it has interrupted. */
  private final Deque<Job> jobs = new ArrayDeque<>();

  /** What the merge in hand reads, and the runs that it has written so far. */
  private @Nullable Column merging;

  private List<Run> unfinished = List.of();

  /** The runs of which the policy has nothing to merge. */
  private @Nullable RunSet settled;

  private boolean settledWhileShort;
  private volatile boolean isShort;
  private volatile boolean isOverdue;
  private volatile IntSupplier formatLevel = () -> FormatLevel.OLDEST_SERVED;

  Maintenance(
      Folder folder,
      PagePool pool,
      StoreLimits limits,
      Contents contents,
      RunFiles files,
      LastingViews lasting) {
    this.folder = folder;
    this.limits = limits;
    this.contents = contents;
    this.files = files;
    this.lasting = lasting;
    this.pages = new WaitingPages(pool, new SparePages());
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

  /** Returns false if there was nothing to do. */
  boolean step() throws IOException {
    if (files.deleteUnused()) {
      return true;
    }
    Job current = jobs.peek();
    if (current == null || current.mayPause.getAsBoolean()) {
      Job next = plan();
      if (next != null) {
        jobs.push(next);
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
    job.reading.close();
    if (jobs.isEmpty()) {
      merging = null;
      unfinished = List.of();
    }
  }

  /** While a merge is in hand, plans only what frees the heap, and leaves its levels alone. */
  private @Nullable Job plan() throws IOException {
    Job copy = copyBuffer(lasting.toCopy(deadBytes(), folder));
    if (copy != null) {
      return copy;
    }
    RunSet runs = contents.runs();
    boolean mayFlush = contents.fullBuffers() > 0;
    boolean needsRoom = isShort;
    if (!mayFlush
        && (merging != null || (runs.equals(settled) && settledWhileShort == needsRoom))) {
      return null;
    }
    boolean isDeep = Feature.DEEP_LISTENER_STORE.isOnAt(formatLevel.getAsInt());
    int highest = isDeep ? 0 : RunSet.LEVELS - Manifest.FEW_LEVELS;
    MergePolicy policy = new MergePolicy(runs.levels(), highest, limits);
    Column column = mayFlush ? policy.chooseOverdue() : policy.choose(needsRoom);
    isOverdue = mayFlush && column != null;
    if (mayFlush && column == null && (merging == null || policy.top() < merging.top())) {
      LayerView full = contents.fullView();
      return mergeInto(policy.top(), full.buffers(), null, full);
    }
    if (merging != null) {
      return null;
    }
    if (column == null || (!mayFlush && awaitsFirstFlush(column, runs))) {
      settled = runs;
      settledWhileShort = needsRoom;
      return null;
    }
    merging = column;
    return column.isMove()
        ? move(column)
        : mergeInto(column.target(), column.sources(), column, contents.durableView());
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
    Commit commit =
        () -> commit(column, column.target(), List.of(), column.runsIn(column.top()), 0);
    return new Job(() -> false, () -> false, () -> {}, contents.durableView(), commit);
  }

  /** Plans to merge a column, or else the full buffers of {@code reading}, into a level. */
  private Job mergeInto(
      int level, List<? extends Layer> sources, @Nullable Column column, LayerView reading)
      throws IOException {
    List<Level> levels = reading.runs().levels();
    Level target = levels.get(level);
    Level touched = new Level(MergePolicy.touched(sources, target, pages));
    long rewritten = touched.bytes() + (column == null ? 0 : bytesOf(column.sources()));
    lasting.limit(reading.runs().bytes(), deadBytes(), folder.freeBytes() - rewritten);

    boolean toBase = level == RunSet.BASE;
    RunBoundaries cuts =
        new RunBoundaries(
            target.replace(touched.runs(), List.of()).runs(),
            toBase ? List.of() : levels.get(level + 1).runs(),
            toBase ? limits.runBytes() : limits.runBytes() / 4);
    List<Layer> layers = new ArrayList<>(sources);
    layers.add(touched);
    long flushed = reading.buffers().stream().mapToLong(WriteBuffer.Snapshot::bytes).sum();
    boolean staysInPool =
        !toBase
            && bytesOf(levels.subList(0, level + 1)) + flushed
                <= MAX_TOP_OF_POOL * pages.poolBytes();
    Merge.Output output = staysInPool ? files.keptWhole() : files;
    Merge merge = new Merge(new MergedEntries(layers, null, pages), cuts, toBase, output, limits);
    if (column != null) {
      unfinished = merge.written();
    }
    return new Job(
        merge::step,
        () -> column != null && merge.isBetweenRuns(),
        merge::close,
        reading,
        () -> commit(column, level, touched.runs(), merge.written(), reading.buffers().size()));
  }

  /** Starts from the levels as they are now, since flushes may have come in between. */
  private void commit(
      @Nullable Column column, int target, List<Run> replaced, List<Run> added, int buffers)
      throws IOException {
    List<Level> levels = new ArrayList<>(contents.runs().levels());
    levels.set(target, levels.get(target).replace(replaced, added));
    for (int level = target - 1; column != null && level >= column.top(); level--) {
      levels.set(level, levels.get(level).replace(column.runsIn(level), List.of()));
    }
    Manifest.of(levels).write(folder, Manifest.NAME);
    contents.advance(files.setOf(levels), buffers);
    LOG.debug(
        "{} into {}: {} KiB; the levels hold {}",
        column == null ? "Flushed" : column.isMove() ? "Moved" : "Merged",
        target == RunSet.BASE ? "the base" : "level " + target,
        new Level(added).bytes() >> 10,
        levels.stream().map(each -> each.bytes() >> 10).toList());
  }

  /** What replaced runs take. */
  private long deadBytes() {
    long written = unfinished.stream().mapToLong(run -> run.summary().bytes()).sum();
    return files.openBytes() - contents.runs().bytes() - written;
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
    return new Job(
        copier::step,
        () -> false,
        copier::close,
        newest,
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
