package quarry.meta.consensus.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Membership;

/**
 * A voter's view of the group at one moment, for operators.
 *
 * @param role "leader", "follower" or "candidate"
 * @param membership the newest in this voter's log
 * @param membershipCommitted whether that membership is known to be committed
 * @param followers how far each other member has come; empty except at the leader
 * @param stall at a leader that has stopped storing entries, says so; otherwise empty
 * @param waitingFor the members without which no leader can be elected, since too few are verified
 * @param obstacle why no leader can be elected and what to do about it, or empty
 */
public record RaftStatus(
    String role,
    long term,
    @Nullable Peer leader,
    long commitIndex,
    long lastIndex,
    boolean verified,
    Membership membership,
    boolean membershipCommitted,
    List<FollowerStatus> followers,
    String stall,
    List<String> waitingFor,
    String obstacle) {

  /**
   * A follower as its leader sees it.
   *
   * @param reachable whether it answers, and what it lacks reaches it and is stored
   * @param stall what it has stopped doing although it answers, or empty
   * @param fitToLead whether it is a voter that could take over at once
   * @param failedToTakeOver whether a recent handover to it came to nothing
   * @param silenceNanos the time since its last answer
   * @param transitNanos how long an entry that was sent to it has been on its way
   */
  public record FollowerStatus(
      String id,
      long durableIndex,
      boolean verified,
      boolean reachable,
      String stall,
      boolean fitToLead,
      boolean failedToTakeOver,
      long silenceNanos,
      long transitNanos) {}
}
