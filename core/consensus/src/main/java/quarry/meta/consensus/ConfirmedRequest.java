package quarry.meta.consensus;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.wire.Member;
import quarry.meta.protocol.FormatLevel;

/**
 * An operator's request, held until the leader knows as much as was true when it arrived. Otherwise
 * a deposed leader would answer from an old membership, and any leader would count a voter that has
 * just died. Used on the core thread.
 */
public final class ConfirmedRequest {
  private final VoterReplica voter;
  private final Clock clock;
  private final String removedId;
  private final Supplier<AdminResult> request;
  private final long ticket;
  private final long arrivedNanos;
  private boolean confirmed;

  ConfirmedRequest(
      VoterReplica voter, Clock clock, String removedId, Supplier<AdminResult> request) {
    this.voter = voter;
    this.clock = clock;
    this.removedId = removedId;
    this.request = request;
    this.ticket = voter.gate().ticket();
    this.arrivedNanos = clock.nanos();
    voter.requestCheck();
  }

  /** Makes the request, or returns null if it is too soon. It may be repeated. */
  public @Nullable AdminResult ask() {
    RaftStatus raft = voter.raftStatus();
    if (!confirmed && raft != null && raft.role().equals("leader")) {
      long ageNanos = clock.nanos() - arrivedNanos;
      if (raft.followers().stream()
          .anyMatch(other -> other.reachable() && other.silenceNanos() >= ageNanos)) {
        return null;
      }
      confirmed = voter.gate().confirmedTicket() >= ticket;
      if (!confirmed) {
        return removeUnconfirmed(raft);
      }
    }
    return request.get();
  }

  /**
   * At level 1, half of the voters can remove one of the others, though they can confirm no check.
   * That logs an entry, whose commit proves as much. A refusal would prove nothing, and is held.
   */
  private @Nullable AdminResult removeUnconfirmed(RaftStatus raft) {
    Member removed = Memberships.find(raft.membership(), removedId);
    if (removed == null
        || !Memberships.isVoter(removed)
        || removedId.equals(voter.status().self().getId())
        || FormatLevel.of(raft.membership().getFormatLevel()) != FormatLevel.FIRST) {
      return null;
    }
    AdminResult verdict = request.get();
    confirmed = verdict.outcome() == AdminResult.Outcome.PENDING;
    return confirmed ? verdict : null;
  }
}
