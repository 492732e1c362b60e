package quarry.meta.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.server.access.Access;
import quarry.meta.server.loop.PolledLoop;

/**
 * Passes the lead on unasked: before a clean stop, which then costs no election timeout, and when
 * the leader's clock is wrong.
 */
final class AutomaticHandover {
  private static final Logger LOG = LoggerFactory.getLogger(AutomaticHandover.class);

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(5);

  private final VoterReplica voter;
  private boolean begun;

  private AutomaticHandover(VoterReplica voter) {
    this.voter = voter;
  }

  /** Returns once this voter does not lead, or after a second. */
  static void awaitBeforeStop(PolledLoop core, VoterReplica voter) {
    AutomaticHandover handover = new AutomaticHandover(voter);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!CompletableFuture.supplyAsync(handover::step, core)
            .completeOnTimeout(true, deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
            .join()
        && deadline - System.nanoTime() > 0) {
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  /**
   * A leader with a wrong clock may take every new client's certificate for invalid, while its open
   * links to the other voters keep it in office. On the core thread.
   */
  static void beginIfClockIsWrong(VoterReplica voter, Access access) {
    RaftStatus raft = voter.raftStatus();
    if (raft == null || !raft.role().equals("leader")) {
      return;
    }
    String successor =
        voter.giveWayToOneOf(voter.clocks().fitterToLead(raft.term(), access::isCertifiedAt));
    if (successor != null) {
      LOG.warn("This leader's clock is wrong, so it hands over to {}", successor);
    }
  }

  /** Returns whether there is nothing more to wait for. On the core thread. */
  private boolean step() {
    // A voter that is stopping too has ceased to serve, and is only the last resort.
    voter.giveWayToOneOf(
        voter.directory().stream().filter(NodeInfo::getServing).map(NodeInfo::getId).toList());
    AdminResult.Outcome outcome = voter.transferLeadership(null).outcome();
    if (outcome == AdminResult.Outcome.NOT_LEADER) {
      // The successor may still need this voter's vote.
      Peer successor = voter.status().leader();
      return !begun || successor != null;
    }
    begun = true;
    return outcome == AdminResult.Outcome.REFUSED;
  }
}
