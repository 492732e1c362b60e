package quarry.meta.consensus.replica;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.RaftStatus;

/**
 * An operator's request, held until the leader knows as much as was true when it arrived. Otherwise
 * a deposed leader would answer from an old membership, and any leader would count a voter that has
 * just died. Used on the core thread.
 */
public final class ConfirmedRequest {
  private final VoterReplica voter;
  private final Clock clock;
  private final Supplier<AdminResult> request;
  private final @Nullable DiskProof disks;
  private final long ticket;
  private final long arrivedNanos;
  private boolean confirmed;

  ConfirmedRequest(
      VoterReplica voter, Clock clock, Supplier<AdminResult> request, @Nullable DiskProof disks) {
    this.disks = disks;
    this.voter = voter;
    this.clock = clock;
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
      confirmed =
          voter.gate().confirmedTicket() >= ticket && (disks == null || disks.isComplete(raft));
      if (!confirmed) {
        return null;
      }
    }
    return request.get();
  }
}
