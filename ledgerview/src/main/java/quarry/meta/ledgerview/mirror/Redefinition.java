package quarry.meta.ledgerview.mirror;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether a mirror may replace a stored definition that is not its own. It may do so only
 * as it starts, with a definition that the view has never had, and while no other mirror keeps the
 * view. So an old standby cannot revert a view, and a stray run cannot stall the right mirror.
 */
final class Redefinition {
  private final ViewStore store;
  private final String definition;
  private @Nullable String refusal;

  // Set while waiting to see whether another mirror commits.
  private @Nullable ViewState watched;
  private long watchedSinceMs;

  Redefinition(ViewStore store, String definition) {
    this.store = store;
    this.definition = definition;
  }

  /** The view has this mirror's definition, so any other from now on is a later decision. */
  void settle() {
    refusal = "it has been redefined since this mirror started";
  }

  /** Call with each state whose newest definition is another. May block in the store. */
  boolean isAllowed(ViewState state, long nowMs) {
    if (refusal != null) {
      return false;
    }
    if (store.hasHad(definition)) {
      refusal = "that has replaced this mirror's";
      return false;
    }
    if (watched == null) {
      watched = state;
      watchedSinceMs = nowMs;
    } else if (state.committedAtMs() != watched.committedAtMs()) {
      refusal = "another mirror was keeping it when this one started";
      return false;
    }
    long idleMs = Math.max(nowMs - watchedSinceMs, state.readAtMs() - state.committedAtMs());
    return idleMs > ViewState.IDLE_AFTER_MS;
  }

  /** Why the stored definition stays, or null until that is decided. */
  @Nullable String refusal(Generation stored) {
    return refusal == null
        ? null
        : ("the view is defined as '%s', and %s. To change it to '%s', run `ledgerview rebuild`"
                + " with this mirror's options")
            .formatted(stored.definition(), refusal, definition);
  }
}
