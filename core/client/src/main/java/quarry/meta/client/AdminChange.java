package quarry.meta.client;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/**
 * Sees a change of membership or leadership through. A leader answers when it has begun one, and
 * may be replaced before it commits. So the change is asked for again now and then, until one
 * leader has shown it and has then committed all that it had logged. A change of voters that does
 * not show may also have been undone, so it is repeated only to a leader that can tell.
 */
final class AdminChange {
  private static final Duration ASK_GAP = Duration.ofSeconds(2);

  private final Scope scope;
  private final Admin action;
  private final Predicate<NodeStatus> isShown;

  /** The leader's status when it first showed the change. */
  private @Nullable NodeStatus shown;

  AdminChange(Scope scope, Admin.Builder action, Predicate<NodeStatus> isShown) {
    this.scope = scope;
    this.action = action.build();
    this.isShown = isShown;
  }

  void run() {
    long deadline = System.nanoTime() + scope.options().timeoutNanos();
    Admin repeat =
        action.hasAddVoter() || action.hasRemoveVoter()
            ? action.toBuilder().setRepeatSince(committedIndex()).build()
            : action;
    ask(scope, action, false);
    long askedAt = System.nanoTime();
    LeaderLookup leaders = new LeaderLookup(scope);
    for (NodeStatus leader = leaders.look(); !isCommitted(leader); leader = leaders.look()) {
      if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
        throw new OutcomeUnknownException(
                "The change has begun but not ended; the status tells how far it is")
            .withCallersStack();
      }
      // With no leader in sight, the repeat could reach the one that a handover has just made.
      if (shown == null && leader != null && System.nanoTime() - askedAt > ASK_GAP.toNanos()) {
        ask(scope.withTimeout(LeaderLookup.LOOK_TIMEOUT), repeat, true);
        askedAt = System.nanoTime();
      }
      LockSupport.parkNanos(LeaderLookup.LOOK_GAP.toNanos());
    }
  }

  /** Any node's will do: an old one can only have a repeat refused. */
  private long committedIndex() {
    return scope.await(
        () ->
            scope.call(
                scope.request().setDiscover(Discover.getDefaultInstance()),
                (reply, from) -> reply.getIndex()));
  }

  /** Once the change may have begun, no refusal can show that it will not end. */
  private static void ask(Scope within, Admin request, boolean begun) {
    try {
      new ClusterAdmin(within).send(request);
    } catch (QuarryException e) {
      if (!begun && !(e instanceof OutcomeUnknownException)) {
        throw e;
      }
      if (e.code() == ErrorCode.INVALID_ARGUMENT) {
        throw new OutcomeUnknownException("The change has begun, but is held up: " + e.getMessage())
            .withCallersStack();
      }
    }
  }

  private boolean isCommitted(@Nullable NodeStatus leader) {
    if (leader == null || !isShown.test(leader)) {
      shown = null;
      return false;
    }
    if (shown == null || shown.getTerm() != leader.getTerm()) {
      shown = leader;
    }
    // No voter matches more than the leader's own log.
    long logged =
        shown.getVotersList().stream().mapToLong(VoterStatus::getMatchIndex).max().orElse(0);
    return leader.getCommitIndex() >= logged;
  }
}
