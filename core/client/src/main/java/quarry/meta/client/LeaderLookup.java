package quarry.meta.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/** Finds the leader's status, for an operator's call that judges a change by it. */
final class LeaderLookup {
  static final Duration LOOK_GAP = Duration.ofMillis(20);

  /** For each look, so that a paused leader does not use up the call's time. */
  static final Duration LOOK_TIMEOUT = Duration.ofSeconds(1);

  private final Scope scope;
  private final ClusterAdmin admin;

  LeaderLookup(Scope scope) {
    this.scope = scope;
    this.admin = new ClusterAdmin(scope.withTimeout(LOOK_TIMEOUT));
  }

  /** Returns the status of a node that believes that it leads, or null if none is in sight. */
  @Nullable NodeStatus look() {
    try {
      String address = admin.directory().getLeader().getAddress();
      NodeStatus status = address.isEmpty() ? null : admin.status(address);
      return status != null && status.getRole().equals("leader") ? status : null;
    } catch (UnavailableException | InterruptedCallException unseen) {
      return null;
    }
  }

  /** Waits for a leader that {@link #isCurrent}. */
  NodeStatus awaitCurrent() {
    long deadline = System.nanoTime() + scope.options().timeoutNanos();
    do {
      NodeStatus leader = look();
      if (leader != null && isCurrent(leader)) {
        return leader;
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedCallException().withCallersStack();
      }
      LockSupport.parkNanos(LOOK_GAP.toNanos());
    } while (System.nanoTime() - deadline < 0);
    throw new UnavailableException("The cluster has no leader that a majority of voters follow")
        .withCallersStack();
  }

  /**
   * Whether no later leader had been elected when this one gave its status: a majority of its
   * voters are still in its term. A default read would prove the same, but a leader whose disk
   * hangs answers none, and that is when an operator most needs a handover.
   */
  boolean isCurrent(NodeStatus leader) {
    List<VoterStatus> others =
        leader.getVotersList().stream()
            .filter(voter -> !voter.getJoining() && !voter.getId().equals(leader.getId()))
            .toList();
    AtomicInteger missing = new AtomicInteger((others.size() + 1) / 2);
    CompletableFuture<Boolean> verdict = new CompletableFuture<>();
    CompletableFuture.allOf(
            others.stream()
                .map(voter -> admin.statusAsync(voter.getAddress(), false))
                .map(
                    asked ->
                        asked.thenAccept(
                            status -> {
                              if (follows(status, leader) && missing.decrementAndGet() == 0) {
                                verdict.complete(true);
                              }
                            }))
                .toArray(CompletableFuture[]::new))
        .whenComplete((all, failure) -> verdict.complete(missing.get() <= 0));
    return verdict.join();
  }

  private static boolean follows(NodeStatus voter, NodeStatus leader) {
    return voter.getTerm() == leader.getTerm();
  }
}
