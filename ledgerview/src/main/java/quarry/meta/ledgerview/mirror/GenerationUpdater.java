package quarry.meta.ledgerview.mirror;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.Detail;
import quarry.meta.follow.History;
import quarry.meta.follow.LogFollower;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.PendingBatch.Batch;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

/**
 * Moves one generation of a view forward in memory, and offers batches to commit: first those of
 * its {@link Build}, and then the log's entries. For one thread.
 */
final class GenerationUpdater {
  /** The most that a build does before the mirror's other work gets a turn. Each is one page. */
  private static final int BUILD_STEPS = 16;

  private final Pacing pacing;
  private final BatchLimit limit;
  private final PendingBatch pending;
  private final Backlog backlog;

  /** Stands where the committed rows and the pending changes stand together. */
  private final LogFollower log;

  private Generation committed;
  private @Nullable Build build;
  private long currentAtMs;
  private boolean uncommitted;
  private long batchStartMs;

  // The size is -1 unless a batch was taken since the last advance.
  private int takenSize = -1;
  private long advancedAtMs;

  /**
   * Goes on from what is stored.
   *
   * @param scratch if not null, a build defers its changes there
   */
  GenerationUpdater(
      View view, SourceReader source, Pacing pacing, Generation committed, @Nullable Path scratch) {
    this.pacing = pacing;
    this.limit = new BatchLimit(pacing);
    this.pending = new PendingBatch(view, limit);
    this.committed = committed;
    this.log = new LogFollower(source, committed.index(), committed.history());
    this.currentAtMs = committed.freshness().currentAtMs();
    this.backlog = new Backlog(committed.scan() == null ? currentAtMs : 0);
    if (committed.scan() != null) {
      Detail detail = view.needsOnlyUsage() ? Detail.USAGE : Detail.LISTING;
      BulkPatch patch = scratch == null ? null : new BulkPatch(log, pending, pacing, scratch);
      this.build = new Build(source, detail, committed.scan(), log, pending, patch);
    }
  }

  Generation committed() {
    return committed;
  }

  /** The entries up to here have been read. */
  long logIndex() {
    return log.index();
  }

  boolean isBuilding() {
    return build != null;
  }

  /**
   * Does a bounded amount of work. Returns the time of the next call: {@link Long#MAX_VALUE} if
   * only a reply can help.
   *
   * @throws QuarryException if a read failed; the updater is intact and may be called again
   */
  long advance(long nowMs, long wallMs) {
    if (takenSize >= 0) {
      limit.committed(takenSize, nowMs - advancedAtMs);
      takenSize = -1;
    }
    advancedAtMs = nowMs;
    return build != null ? advance(build, nowMs, wallMs) : follow(nowMs, wallMs);
  }

  /** Whether a batch should be committed now. */
  boolean isDue(long nowMs) {
    return uncommitted
        && (pending.isFull() || isCaughtUp() || nowMs - batchStartMs >= pacing.batchMs());
  }

  /**
   * Empties the updater into a batch, which publishes the generation if it is whole and has reached
   * {@code publishedIndex}. The updater may go on only once the batch is committed.
   */
  Batch takeBatch(long publishedIndex, long wallMs) {
    boolean isExact = build == null || !build.defersChanges();
    Generation before = committed;
    committed =
        new Generation(
            before.number(),
            build == null && log.index() >= publishedIndex,
            before.definition(),
            isExact ? log.index() : 0,
            isExact ? log.history() : new History(log.history().id(), 0),
            build == null ? null : build.progress(),
            backlog.freshness(log.index(), log.sourceIndex(), currentAtMs, wallMs));
    uncommitted = false;
    takenSize = pending.size();
    return pending.take(before, committed);
  }

  /** Frees what a build keeps on the local disk. */
  void close() {
    if (build != null) {
      build.close();
    }
  }

  private long follow(long nowMs, long wallMs) {
    long before = log.index();
    boolean received = log.receive(nowMs, pacing.fetchIntervalMs());
    ChangeEntry entry;
    while (!pending.isFull() && (entry = log.next()) != null) {
      currentAtMs = backlog.dated(entry.getTimeMs());
      for (Change change : entry.getChangesList()) {
        pending.apply(change, entry.getTimeMs());
      }
    }
    if (!received && log.index() == before) {
      return log.dueMs();
    }
    if (isCaughtUp()) {
      currentAtMs = wallMs;
      backlog.caughtUp();
    }
    markUncommitted(nowMs);
    return nowMs;
  }

  private long advance(Build running, long nowMs, long wallMs) {
    for (int step = 0; step < BUILD_STEPS && !pending.isFull(); step++) {
      if (!running.advance(nowMs)) {
        return Long.MAX_VALUE;
      }
      currentAtMs = wallMs;
      markUncommitted(nowMs);
      if (running.isDone()) {
        running.close();
        build = null;
        break;
      }
    }
    return nowMs;
  }

  private void markUncommitted(long nowMs) {
    batchStartMs = uncommitted ? batchStartMs : nowMs;
    uncommitted = true;
  }

  private boolean isCaughtUp() {
    return build == null && log.isCaughtUp();
  }
}
