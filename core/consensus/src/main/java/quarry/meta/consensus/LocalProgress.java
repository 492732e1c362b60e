package quarry.meta.consensus;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.NodeInfo;

/** Where the local replica stands, as its parts need to know. Used on the core thread. */
public interface LocalProgress {
  NodeInfo.Role role();

  /** The log holds every entry from its base up to here, and all of them are committed. */
  long commitIndex();

  long appliedIndex();

  /** Whether the log starts after the state ends, so that only a checkpoint can join the two. */
  boolean needsCheckpoint();

  /** Whether a parent feeds its log. Otherwise Raft does. */
  default boolean needsParent() {
    return !isVoter() || needsCheckpoint();
  }

  /** The history that it knows to be committed. It is asked only while it has applied none. */
  @Nullable History committedHistory();

  /** For a listener, whether the voters were last found on another log than its own. */
  default boolean isLeftBehind() {
    return false;
  }

  /** For a voter, its usual round trip to a majority. */
  default long distanceNanos() {
    return 0;
  }

  /** Whether the replica has a voter's credentials, even if it takes no part in Raft just now. */
  default boolean isVoter() {
    return role() != NodeInfo.Role.LISTENER;
  }
}
