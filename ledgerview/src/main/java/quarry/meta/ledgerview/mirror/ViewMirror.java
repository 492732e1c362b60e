package quarry.meta.ledgerview.mirror;

import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Keeps one view in step with the log: follows with its published generation, builds a new one
 * beside it when needed, and deletes the old. Views share nothing, so each has its own mirror.
 *
 * <p>The store is the only truth. After any doubt about it the mirror drops what it holds in memory
 * and reads the store again, exactly as after a crash. For one thread.
 */
public final class ViewMirror {
  /** How often the store is read for outside changes, such as a request to rebuild. */
  private static final long RELOAD_MS = 1000;

  private static final long RETRY_MS = 100;

  /** One replica may have just installed a snapshot while others still have the entries. */
  private static final int COMPACTED_REPLIES_BEFORE_REBUILD = 5;

  /** Leaves the database to others between two deletions of retired rows. */
  private static final long DELETE_INTERVAL_MS = 20;

  private final View view;
  private final SourceReader source;
  private final ViewStore store;
  private final Pacing pacing;
  private final InstantSource wallClock;
  private final MirrorEvents events;

  private final Slot published = new Slot();
  private final Slot building = new Slot();
  private long publishedIndex;
  private boolean definitionSettled;
  private long nextReloadMs = Long.MIN_VALUE;
  private long nextDeleteMs = Long.MAX_VALUE;

  /** A lane, and how it has fared. */
  private static final class Slot {
    @Nullable Lane lane;
    long retryAtMs = Long.MIN_VALUE;
    int compactedReplies;
  }

  /** The wall clock serves only to report lag. */
  public ViewMirror(
      View view,
      SourceReader source,
      ViewStore store,
      Pacing pacing,
      InstantSource wallClock,
      MirrorEvents events) {
    this.view = view;
    this.source = source;
    this.store = store;
    this.pacing = pacing;
    this.wallClock = wallClock;
    this.events = events;
  }

  /**
   * Does a bounded amount of work, blocking only in the store. Call it again at the time it
   * returns, which may be now, and after each reply from the source.
   *
   * @param nowMs from a monotonic clock
   * @throws WrongDatabaseException if this mirror must stop
   */
  public long poll(long nowMs) {
    try {
      if (nowMs >= nextReloadMs) {
        nextReloadMs = nowMs + RELOAD_MS;
        reload(nowMs);
      }
      // The old generation stands still at the end of a build, so that the new one can reach it.
      boolean handingOver = building.lane != null && !building.lane.isScanning();
      long dueMs = handingOver ? Long.MAX_VALUE : drive(published, nowMs);
      dueMs = Math.min(dueMs, drive(building, nowMs));
      if (nowMs >= nextDeleteMs) {
        nextDeleteMs = store.deleteRetired() ? nowMs + DELETE_INTERVAL_MS : Long.MAX_VALUE;
      }
      return Math.min(dueMs, Math.min(nextReloadMs, nextDeleteMs));
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (RuntimeException e) {
      events.failed(e);
      forgetUntil(nowMs + RELOAD_MS);
      return nextReloadMs;
    }
  }

  private void reload(long nowMs) {
    ViewState state = store.load(source.clusterId());
    Generation newest = state.newest();
    // A definition is imposed only at start-up, or two mirrors that disagree would never settle.
    if (newest == null || (!definitionSettled && !isOurs(newest))) {
      startBuild(newest == null ? "the view is new" : "its definition changed");
      state = store.load(source.clusterId());
    } else if (!isOurs(newest)) {
      throw new IllegalStateException(
          "another mirror has redefined this view as '" + newest.definition() + "'");
    }
    definitionSettled = true;
    events.loaded(state);
    align(published, state.published());
    align(building, state.building());
    publishedIndex = state.published() == null ? 0 : state.published().index();
    nextDeleteMs = state.hasRetired() ? nowMs : Long.MAX_VALUE;
  }

  /** Keeps the slot's lane only if the store stands where that lane left it. */
  private void align(Slot slot, @Nullable Generation stored) {
    if (stored == null || !isOurs(stored)) {
      slot.lane = null;
    } else if (slot.lane == null || !slot.lane.committed().standsWith(stored)) {
      slot.lane = new Lane(view, source, pacing, stored);
      slot.retryAtMs = Long.MIN_VALUE;
      slot.compactedReplies = 0;
    }
  }

  private boolean isOurs(Generation generation) {
    return generation.definition().equals(view.definition());
  }

  private long drive(Slot slot, long nowMs) {
    Lane lane = slot.lane;
    if (lane == null) {
      return Long.MAX_VALUE;
    }
    if (nowMs < slot.retryAtMs) {
      return slot.retryAtMs;
    }
    try {
      long dueMs = lane.advance(nowMs, wallClock.millis());
      if (lane.isDue(nowMs)) {
        slot.compactedReplies = 0;
        commit(slot, lane, nowMs);
      }
      return dueMs;
    } catch (QuarryException e) {
      boolean compacted = e.code() == ErrorCode.CURSOR_COMPACTED;
      // That the old rows are stuck is no news while their replacement is being built.
      if (!compacted || !slot.equals(published) || building.lane == null) {
        events.failed(e);
      }
      slot.retryAtMs = nowMs + RETRY_MS;
      if (compacted && ++slot.compactedReplies >= COMPACTED_REPLIES_BEFORE_REBUILD) {
        replace(slot, lane.committed(), nowMs);
      }
      return slot.retryAtMs;
    } catch (RuntimeException e) {
      // The other lane goes on: a rebuild must be able to replace rows that cannot be updated.
      events.failed(e);
      slot.lane = null;
      return nextReloadMs;
    }
  }

  private void commit(Slot slot, Lane lane, long nowMs) {
    Generation before = lane.committed();
    Lane.Batch batch = lane.takeBatch(publishedIndex, wallClock.millis());
    if (!store.commit(before, batch.next(), batch.rows())) {
      events.fenced();
      slot.lane = null;
      nextReloadMs = Math.min(nextReloadMs, nowMs + RETRY_MS);
      return;
    }
    events.committed(before, batch.next(), batch.changes(), batch.oldestEntryMs());
    if (batch.next().published()) {
      publishedIndex = batch.next().index();
      if (!before.published()) {
        forgetUntil(nowMs);
      }
    }
  }

  /** Starts again from a snapshot, unless someone else has moved the view or begun to. */
  private void replace(Slot slot, Generation stuck, long nowMs) {
    if (stuck.standsWith(store.load(source.clusterId()).newest())) {
      startBuild("the entries after " + stuck.index() + " have left the log");
      nextReloadMs = nowMs;
    }
    slot.retryAtMs = nowMs + RELOAD_MS;
  }

  private void startBuild(String reason) {
    store.startBuild(view.definition());
    events.buildStarted(reason);
  }

  private void forgetUntil(long reloadMs) {
    published.lane = null;
    building.lane = null;
    nextDeleteMs = Long.MAX_VALUE;
    nextReloadMs = reloadMs;
  }
}
