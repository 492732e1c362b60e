package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.merge.Claim;
import quarry.meta.listenerstore.merge.Column;
import quarry.meta.listenerstore.run.Level;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.StoreFailures;
import quarry.meta.namespace.store.StoreException;

/**
 * The flush and the merges that are in hand, and the only way in which a store's runs change. Their
 * {@link Claim}s never meet. They are planned and committed one at a time, each from the runs as
 * they are then, so every manifest is a whole store. Thread-safe.
 */
final class Commits {
  private static final Logger LOG = LoggerFactory.getLogger(Commits.class);

  /**
   * A merge of a column, or else a flush of so many buffers.
   *
   * @param replaced the runs of the target level that it rewrites
   * @param added its finished runs, to which it may still add
   * @param bytes about what it will write
   */
  record Change(
      Claim claim,
      @Nullable Column column,
      int buffers,
      int target,
      List<Run> replaced,
      List<Run> added,
      long bytes) {}

  interface Action<T extends @Nullable Object> {
    T run() throws IOException;
  }

  private final Folder folder;
  private final Contents contents;
  private final RunFiles files;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final List<Change> inHand = new CopyOnWriteArrayList<>();

  /** Once a commit has failed, nobody knows which manifest the disk has, so none may follow. */
  private @Nullable StoreException failure;

  Commits(Folder folder, Contents contents, RunFiles files) {
    this.folder = folder;
    this.contents = contents;
    this.files = files;
  }

  /** The runs and the claims stay as they are, but for what the action itself does. */
  <T extends @Nullable Object> T alone(Action<T> action) throws IOException {
    lock.lock();
    try {
      return action.run();
    } finally {
      lock.unlock();
    }
  }

  boolean isFree(Claim claim) {
    return inHand.stream().noneMatch(change -> change.claim.meets(claim));
  }

  boolean isMerging() {
    return inHand.stream().anyMatch(change -> change.column != null);
  }

  boolean isFlushing() {
    return inHand.stream().anyMatch(change -> change.column == null);
  }

  /** Call it from the {@link #alone} that planned it. Its inputs stay open until its commit. */
  void begin(Change change) {
    require(lock.isHeldByCurrentThread() && isFree(change.claim), "two merges would meet");
    inHand.add(change);
  }

  /** Makes a change durable, and then shows it to readers. */
  void commit(Change change) throws IOException {
    List<Level> levels = alone(() -> writeUnlessFailed(change));
    if (LOG.isDebugEnabled()) {
      LOG.debug(
          "{} into {}: {} KiB; the levels hold {}",
          change.column == null ? "Flushed" : change.column.isMove() ? "Moved" : "Merged",
          change.target == RunSet.BASE ? "the base" : "level " + change.target,
          new Level(change.added).bytes() >> 10,
          levels.stream().map(each -> each.bytes() >> 10).toList());
    }
  }

  /** About what the changes in hand have yet to write. */
  long bytesToWrite() {
    return inHand.stream().mapToLong(each -> Math.max(0, each.bytes - writtenBy(each))).sum();
  }

  /** What replaced runs take. */
  long deadBytes() {
    long unfinished = inHand.stream().mapToLong(Commits::writtenBy).sum();
    return Math.max(0, files.openBytes() - contents.runs().bytes() - unfinished);
  }

  private static long writtenBy(Change change) {
    return change.column != null && change.column.isMove() ? 0 : Column.bytesOf(change.added);
  }

  private List<Level> writeUnlessFailed(Change change) {
    try {
      if (failure == null) {
        return write(change);
      }
    } catch (IOException | RuntimeException e) {
      failure = StoreFailures.ofAny("merge", e);
    }
    throw failure;
  }

  private List<Level> write(Change change) throws IOException {
    List<Level> levels = new ArrayList<>(contents.runs().levels());
    replace(levels, change.target, change.replaced, change.added, change.claim);
    Column column = change.column;
    for (int level = change.target - 1; column != null && level >= column.top(); level--) {
      replace(levels, level, column.runsIn(level), List.of(), change.claim);
    }
    Manifest.of(levels).write(folder, Manifest.NAME);
    contents.advance(files.setOf(levels), change.buffers);
    inHand.removeIf(each -> each.claim.equals(change.claim));
    return levels;
  }

  private static void replace(
      List<Level> levels, int level, List<Run> removed, List<Run> added, Claim claim) {
    Level before = levels.get(level);
    Level after = removed.isEmpty() && added.isEmpty() ? before : before.replace(removed, added);
    require(
        after.runs().size() == before.runs().size() - removed.size() + added.size(),
        "a merge's input has been replaced");
    require(
        removed.stream().allMatch(claim::covers) && added.stream().allMatch(claim::covers),
        "a merge has left its claim");
    levels.set(level, after);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException(otherwise);
    }
  }
}
