package quarry.meta.ledgerview.mirror;

import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.PendingBatch.Batch;

/** A mirror's hold on the published generation, or on the one being built. For one thread. */
final class Slot {
  long retryAtMs = Long.MIN_VALUE;

  private final Standby standby = new Standby();
  private @Nullable GenerationUpdater updater;

  /** Taken from the updater, and not known to be committed. */
  private @Nullable Batch unconfirmed;

  private boolean isInDoubt;

  /** Where this mirror expected a generation to be, when it last found it elsewhere. */
  private @Nullable Generation contested;

  private long contestedAtMs;

  /** Null unless this mirror is at work on the generation. */
  @Nullable GenerationUpdater updater() {
    return isInDoubt ? null : updater;
  }

  void start(GenerationUpdater fresh) {
    updater = fresh;
    retryAtMs = Long.MIN_VALUE;
  }

  @Nullable Batch unconfirmed() {
    return unconfirmed;
  }

  void setUnconfirmed(@Nullable Batch batch) {
    unconfirmed = batch;
  }

  void drop() {
    GenerationUpdater dropped = updater;
    updater = null;
    unconfirmed = null;
    isInDoubt = false;
    if (dropped != null) {
      dropped.close();
    }
  }

  /**
   * After a failure of the store. Work that could not be taken up again waits for the next load.
   */
  void doubt() {
    boolean isIrreplaceable =
        (updater != null && !updater.committed().isResumable())
            || (unconfirmed != null && !unconfirmed.before().isResumable());
    if (isIrreplaceable) {
      isInDoubt = true;
    } else {
      drop();
    }
  }

  void standBy(Generation expected, long nowMs) {
    drop();
    contested = expected;
    contestedAtMs = nowMs;
    standby.begin();
  }

  /**
   * Keeps the updater only if the store stands where that updater left it. Returns whether there is
   * none and the generation is free to take. Taking over from another mirror costs a check of every
   * row, so it waits until that one has stopped.
   */
  boolean align(Generation stored, long nowMs) {
    if (updater != null) {
      isInDoubt = false;
      if (unconfirmed != null && movesOnlyRows(unconfirmed)) {
        // Only the times that each commit stores can tell. If they are the same, nothing does.
        boolean isBefore = isExactly(stored, unconfirmed.before());
        if (isBefore != isExactly(stored, unconfirmed.next())) {
          unconfirmed = isBefore ? unconfirmed : null;
          return false;
        }
      } else if (stored.standsWith(updater.committed())) {
        unconfirmed = null;
        return false;
      } else if (unconfirmed != null && stored.standsWith(unconfirmed.before())) {
        return false;
      }
      standBy(updater.committed(), nowMs);
    }
    boolean isContested = contested != null && stored.number() == contested.number();
    if (!stored.isResumable()) {
      if (!isContested) {
        standBy(stored, nowMs);
      }
      // Taking it means starting again, so the longer it has run, the longer it may pause.
      return standby.mayWork(stored, nowMs, (nowMs - contestedAtMs) / 10);
    }
    // No mirror moves a generation back: that is a restore, whose rows must be checked at once.
    return contested == null
        || !isContested
        || stored.index() < contested.index()
        || standby.mayWork(stored, nowMs);
  }

  /** While a build applies the changes that it deferred, its stored position stands still. */
  private static boolean movesOnlyRows(Batch batch) {
    return !batch.rows().isEmpty() && batch.before().standsWith(batch.next());
  }

  private static boolean isExactly(Generation stored, Generation expected) {
    return stored.standsWith(expected) && stored.freshness().equals(expected.freshness());
  }
}
