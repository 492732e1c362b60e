package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.buffer.BufferCopier;
import quarry.meta.listenerstore.buffer.WriteBuffer;
import quarry.meta.listenerstore.io.Folder;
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

/**
 * A store's background work, one job at a time and in small steps: flushes, merges, copies of write
 * buffers for pins, and deletions. One thread at a time calls it.
 */
final class Maintenance {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

  /**
   * Every flush reads the whole top level, and every list a page of it. So it stays in the pool
   * while it takes at most this share. See journal/routing-by-key-range.md.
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
  private record Job(Step step, Runnable close, LayerView reading, Commit commit) {}

  private final Folder folder;
  private final StoreLimits limits;
  private final Contents contents;
  private final RunFiles files;
  private final LastingViews lasting;
  private final RunPages pages;
  private @Nullable Job job;

  /** The runs of which the policy has nothing to merge. */
  private @Nullable RunSet settled;

  private boolean settledWhileShort;
  private volatile boolean isShort;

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

  /** Returns false if there was nothing to do. */
  boolean step() throws IOException {
    if (files.deleteUnused()) {
      return true;
    }
    Job current = job;
    if (current == null) {
      job = plan();
      return job != null;
    }
    if (!current.step.take()) {
      current.commit.run();
      endJob();
    }
    return true;
  }

  /** Drops the job in hand, finished or not. */
  void endJob() {
    if (job != null) {
      job.close.run();
      job.reading.close();
      job = null;
    }
  }

  private @Nullable Job plan() throws IOException {
    Job copy = copyBuffer(lasting.toCopy(files.openBytes() - contents.runs().bytes(), folder));
    if (copy != null) {
      return copy;
    }
    RunSet runs = contents.runs();
    boolean mayFlush = contents.fullBuffers() > 0;
    boolean needsRoom = isShort;
    if (!mayFlush && runs.equals(settled) && settledWhileShort == needsRoom) {
      return null;
    }
    MergePolicy policy = new MergePolicy(runs.levels(), limits);
    if (mayFlush && !policy.isFarBehind()) {
      LayerView full = contents.fullView();
      return mergeInto(policy.top(), full.buffers(), List.of(), full);
    }
    MergePolicy.Choice choice = policy.choose(needsRoom);
    if (choice == null || (!mayFlush && awaitsFirstFlush(choice, runs))) {
      settled = runs;
      settledWhileShort = needsRoom;
      return null;
    }
    List<Run> sinking = List.of(choice.run());
    return mergeInto(
        choice.level() + 1, List.of(new Level(sinking)), sinking, contents.durableView());
  }

  /**
   * A store that has flushed nothing since it was opened may be about to give way to a copy. Its
   * node needs time to prove that it may drop the store, and a merge that fills the disk would end
   * each attempt.
   */
  private boolean awaitsFirstFlush(MergePolicy.Choice choice, RunSet runs) throws IOException {
    if (contents.flushedBuffers() > 0) {
      return false;
    }
    Level sinking = new Level(List.of(choice.run()));
    Level target = runs.levels().get(choice.level() + 1);
    Level touched = new Level(MergePolicy.touched(List.of(sinking), target, pages));
    return folder.freeBytes() < sinking.bytes() + touched.bytes();
  }

  /**
   * Plans to merge the full buffers of {@code reading}, or one run of the level above, into a
   * level.
   */
  private Job mergeInto(
      int level, List<? extends Layer> sources, List<Run> sinking, LayerView reading)
      throws IOException {
    List<Level> levels = new ArrayList<>(reading.runs().levels());
    Level target = levels.get(level);
    Level touched = new Level(MergePolicy.touched(sources, target, pages));
    long liveBytes = reading.runs().bytes();
    lasting.limit(liveBytes, files.openBytes() - liveBytes, folder.freeBytes() - touched.bytes());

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
        sinking.isEmpty()
            && !toBase
            && target.bytes() + flushed <= MAX_TOP_OF_POOL * pages.poolBytes();
    Merge.Output output = staysInPool ? files.keptWhole() : files;
    Merge merge = new Merge(new MergedEntries(layers, null, pages), cuts, toBase, output, limits);
    return new Job(
        merge::step,
        merge::close,
        reading,
        () -> {
          levels.set(level, target.replace(touched.runs(), merge.written()));
          if (!sinking.isEmpty()) {
            levels.set(level - 1, levels.get(level - 1).replace(sinking, List.of()));
          }
          Manifest.of(levels).write(folder, Manifest.NAME);
          contents.advance(files.setOf(levels), reading.buffers().size());
          LOG.debug(
              "{} into level {}, in the place of {} KiB; the levels hold {}",
              sinking.isEmpty() ? "Flushed" : "Merged a run",
              level,
              touched.bytes() >> 10,
              levels.stream().map(each -> each.bytes() >> 10).toList());
        });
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
        copier::step, copier::close, newest, () -> moveTo(files.setOf(copier.written()), pins));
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
