package quarry.meta.consensus.replica;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.raft.Raft;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.raft.RaftStatus.FollowerStatus;

/**
 * A leader's wait until each voter has either stored a further entry or ceased to count. Until
 * then, a disk that has just hung looks like a sound one. Used on the core thread.
 */
final class DiskProof {
  /** An idle log gets an entry each second, and a stall shows a second later. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Raft raft;
  private final Clock clock;
  private final long beganNanos;
  private final long storedHere;
  private final Map<String, Long> stored;

  DiskProof(Raft raft, Clock clock) {
    this.raft = raft;
    this.clock = clock;
    this.beganNanos = clock.nanos();
    this.storedHere = raft.durableIndex();
    this.stored =
        raft.status().followers().stream()
            .collect(toMap(FollowerStatus::id, FollowerStatus::durableIndex));
  }

  boolean isComplete(RaftStatus leader) {
    boolean isOwnKnown = raft.durableIndex() > storedHere;
    return (isOwnKnown && leader.followers().stream().allMatch(this::isKnown))
        || clock.nanos() - beganNanos >= LONGEST_NANOS;
  }

  private boolean isKnown(FollowerStatus follower) {
    return !follower.reachable()
        || follower.durableIndex() > stored.getOrDefault(follower.id(), 0L);
  }
}
