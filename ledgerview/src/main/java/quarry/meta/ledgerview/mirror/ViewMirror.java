package quarry.meta.ledgerview.mirror;

import java.nio.file.Path;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.PendingBatch.Batch;
import quarry.meta.ledgerview.view.AdaptableView;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Keeps one view in step with the log: follows with its published generation, builds a new one
 * beside it when needed, and deletes the old. Views share nothing, so each has its own mirror.
 *
 * <p>The store is the only truth. After any doubt about it the mirror drops what it holds in memory
 * and reads the store again, exactly as after a crash; only a build that is not resumable keeps its
 * place. For one thread.
 */
public final class ViewMirror {
  /** How often the store is read for outside changes, such as a request to rebuild. */
  private static final long RELOAD_MS = 1000;

  private static final long RETRY_MS = 100;

  /** Leaves the database to others between two deletions of retired rows. */
  private static final long DELETE_INTERVAL_MS = 20;

  private final View view;
  private final SourceReader source;
  private final ViewStore store;
  private final Pacing pacing;
  private final Path scratch;
  private final InstantSource wallClock;
  private final MirrorEvents events;
  private final Redefinition redefinition;

  private final Slot published = new Slot();
  private final Slot building = new Slot();
  private long publishedIndex;
  private boolean hasBuild;

  /** Since another mirror moved the published generation past this one's finished build. */
  private boolean isOvertaken;

  private boolean publishedStandsStill;

  /** Whether another mirror has finished a build, and has yet to reach the published index. */
  private boolean awaitsOthersBuild;

  /** Added to the wall clock, it gives the store's, so that no mirror's clock shows in a status. */
  private long storeClockOffsetMs;

  private final Chore reloads = Chore.check(RELOAD_MS);
  private final Chore deletions = new Chore(DELETE_INTERVAL_MS, 1);
  private boolean hasRetired;

  /** From when a build has lost the log, until the view has caught up. */
  private boolean defersChanges;

  /**
   * Makes a mirror that has not read its store yet.
   *
   * @param scratch a folder for the changes that a slow build defers
   * @param wallClock serves only to report lag
   */
  public ViewMirror(
      View view,
      SourceReader source,
      ViewStore store,
      Pacing pacing,
      Path scratch,
      InstantSource wallClock,
      MirrorEvents events) {
    this.view = view;
    this.source = source;
    this.store = store;
    this.pacing = pacing;
    this.scratch = scratch;
    this.wallClock = wallClock;
    this.events = events;
    this.redefinition = new Redefinition(store, view.definition());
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
      if (reloads.begins(nowMs)) {
        reload(nowMs);
      }
      // The old generation stands still at the end of a build, so that the new one can reach it.
      GenerationUpdater builder = building.updater();
      boolean handingOver = builder != null ? !builder.isBuilding() : awaitsOthersBuild;
      long dueMs = handingOver ? Long.MAX_VALUE : drive(published, nowMs);
      dueMs = Math.min(dueMs, drive(building, nowMs));
      if (deletions.isDue(nowMs) && hasRetired) {
        deletions.begin(nowMs);
        hasRetired = deleteRetired();
        return nowMs;
      }
      return Math.min(Math.min(dueMs, reloads.dueMs()), hasRetired ? deletions.dueMs() : dueMs);
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (RuntimeException e) {
      events.failed(e);
      forgetUntil(nowMs + RELOAD_MS);
      return reloads.dueMs();
    }
  }

  /** Old rows that cannot be deleted wait for the next reload, and hold nothing else up. */
  private boolean deleteRetired() {
    try {
      return store.deleteRetired();
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (RuntimeException e) {
      events.failed(e);
      return false;
    }
  }

  private void reload(long nowMs) {
    ViewState state = store.load(source.clusterId());
    if (startBuildIfNeeded(state, nowMs)) {
      state = store.load(source.clusterId());
    }
    storeClockOffsetMs = state.readAtMs() - wallClock.millis();
    events.loaded(state);
    align(published, state.ifSound(state.published()), nowMs);
    align(building, state.ifSound(state.building()), nowMs);
    publishedStandsStill = publishedIndex == state.floorIndex();
    publishedIndex = state.floorIndex();
    hasBuild = state.building() != null;
    isOvertaken &= hasBuild;
    awaitsOthersBuild = state.isHandingOver();
    hasRetired = state.hasRetired();
  }

  private boolean startBuildIfNeeded(ViewState state, long nowMs) {
    Generation newest = state.newest();
    if (newest == null) {
      View first =
          view instanceof AdaptableView open
              ? open.fitting(store.copiedDefinition(), store::highest)
              : view;
      startBuild(first.definition(), "the view is new");
    } else if (isOurs(newest)) {
      redefinition.settle();
      // While a mirror of release 0.1.0 is at work, it would write to the new rows too.
      if (state.ifSound(newest) != null || (!state.damaged() && !state.isIdle())) {
        return false;
      }
      startBuild(
          newest.definition(),
          state.damaged() ? "its rows are damaged" : "an earlier release left it with no checksum");
    } else if (redefinition.isAllowed(state, nowMs)) {
      startBuild(view.definition(), "its definition changed");
    } else {
      reportRefusal(state, newest);
      return false;
    }
    redefinition.settle();
    return true;
  }

  private void reportRefusal(ViewState state, Generation newest) {
    String refusal = redefinition.refusal(newest);
    if (refusal == null) {
      return;
    }
    events.leftAlone(refusal);
    boolean idle = state.readAtMs() - state.committedAtMs() > ViewState.IDLE_AFTER_MS;
    if (idle && state.problem() == null) {
      store.setProblem(newest, refusal);
    }
  }

  private void align(Slot slot, @Nullable Generation stored, long nowMs) {
    if (stored == null || !isOurs(stored)) {
      slot.drop();
    } else if (slot.align(stored, nowMs)) {
      takeUp(slot, stored, nowMs);
    }
  }

  private void takeUp(Slot slot, Generation stored, long nowMs) {
    if (stored.isResumable()) {
      slot.start(
          new GenerationUpdater(
              viewFor(stored), source, pacing, stored, defersChanges ? scratch : null));
    } else {
      defersChanges = true;
      startBuild(stored.definition(), "the changes that its last build deferred are lost");
      reloads.setDue(nowMs);
    }
  }

  private boolean isOurs(Generation generation) {
    return generation.definition().equals(viewFor(generation).definition());
  }

  private View viewFor(Generation generation) {
    return AdaptableView.adapt(view, generation.definition());
  }

  private long storeClockMs() {
    return wallClock.millis() + storeClockOffsetMs;
  }

  private long drive(Slot slot, long nowMs) {
    GenerationUpdater updater = slot.updater();
    if (updater == null) {
      return Long.MAX_VALUE;
    }
    if (nowMs < slot.retryAtMs) {
      return slot.retryAtMs;
    }
    try {
      Batch batch = slot.unconfirmed();
      long dueMs = nowMs;
      if (batch == null) {
        dueMs = updater.advance(nowMs, storeClockMs());
        // Commits that leave the build unpublished tell the other mirror to wait for it.
        boolean waits = isOvertaken && !publishedStandsStill && slot.equals(building);
        long floorIndex = waits ? Long.MAX_VALUE : publishedIndex;
        batch = updater.isDue(nowMs) ? updater.takeBatch(floorIndex, storeClockMs()) : null;
      }
      if (batch != null) {
        commit(slot, batch, nowMs);
        return nowMs;
      }
      return dueMs;
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (QuarryException e) {
      onFailedRead(slot, updater, e, nowMs);
      return slot.retryAtMs;
    } catch (Build.MiscountedException e) {
      events.failed(e);
      replace(slot, updater.committed(), "its last build did not match the log", nowMs);
      return slot.retryAtMs;
    } catch (RuntimeException e) {
      // The other updater goes on: a rebuild must be able to replace rows that cannot be updated.
      events.failed(e);
      if (slot.unconfirmed() != null) {
        slot.doubt();
      } else {
        slot.drop();
      }
      recordProblem(updater.committed(), e);
      reloads.setDue(nowMs + RELOAD_MS);
      return reloads.dueMs();
    }
  }

  private void onFailedRead(Slot slot, GenerationUpdater updater, QuarryException e, long nowMs) {
    WrongDatabaseException.checkHistory(view.table().name(), e);
    boolean compacted = e.code() == ErrorCode.CURSOR_COMPACTED;
    // That the old rows are stuck is no news while their replacement is being built.
    if (!compacted || !slot.equals(published) || building.updater() == null) {
      events.failed(e);
    }
    slot.retryAtMs = nowMs + RETRY_MS;
    if (compacted) {
      defersChanges |= slot.equals(building);
      String reason = "the entries after " + updater.logIndex() + " have left the log";
      replace(slot, updater.committed(), reason, nowMs);
    }
  }

  private void recordProblem(Generation generation, RuntimeException problem) {
    try {
      store.setProblem(generation, Texts.escape(String.valueOf(problem.getMessage())));
    } catch (RuntimeException alsoDown) {
      problem.addSuppressed(alsoDown);
    }
  }

  private void commit(Slot slot, Batch batch, long nowMs) {
    Generation before = batch.before();
    Generation next = batch.next();
    slot.setUnconfirmed(batch);
    if (!store.commit(before, next, batch.rows())) {
      events.fenced();
      isOvertaken |= next.published() && !before.published();
      slot.standBy(before, nowMs);
      reloads.setDue(nowMs + RETRY_MS);
      return;
    }
    slot.setUnconfirmed(null);
    events.committed(before, next, batch.changes(), batch.oldestEntryMs());
    if (next.published()) {
      publishedIndex = next.index();
      if (!before.published()) {
        building.drop();
        forgetUntil(nowMs);
      } else if (next.index() >= next.freshness().sourceIndex() && !hasBuild) {
        defersChanges = false;
      }
    }
  }

  /** Starts a new build, unless someone else has moved the view or begun to. */
  private void replace(Slot slot, Generation stuck, String reason, long nowMs) {
    if (stuck.standsWith(store.load(source.clusterId()).newest())) {
      startBuild(stuck.definition(), reason);
      reloads.setDue(nowMs);
    }
    slot.retryAtMs = nowMs + RELOAD_MS;
  }

  private void startBuild(String definition, String reason) {
    store.startBuild(definition);
    events.buildStarted(reason);
  }

  private void forgetUntil(long reloadMs) {
    published.doubt();
    building.doubt();
    hasRetired = false;
    reloads.setDue(reloadMs);
  }
}
