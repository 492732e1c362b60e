package quarry.meta.requests;

import java.util.concurrent.TimeUnit;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * The one place that decides how fresh a read must be. A read is linearizable unless it carries a
 * staleness bound or a pin. No rule here names an operation, so a new one is linearizable too. The
 * node's lag limit applies to all.
 */
final class Freshness {
  static final Reply LAGGING =
      Replies.unavailable("this node is cut off or too far behind to answer reads");

  /** A pin fixes the index, which no check could move. */
  private static final long ANY_STALENESS = Long.MAX_VALUE;

  /** Above the staleness of a sound node that nobody reads from, which checks every 100 ms. */
  private static final long MAX_FOLLOWED_STALENESS = TimeUnit.MILLISECONDS.toNanos(250);

  private Freshness() {}

  /**
   * Whether a reader that follows the log, and prefers a current node, should ask another, since it
   * would share this one's lag, or wait for it. A reader that is further behind than the node is
   * served, so one with no other node still advances.
   */
  static boolean isBetterServedElsewhere(Request request, ReadGate gate) {
    return request.getReadChanges().getWaitMs() != 0
        && request.getReadChanges().getPrefersCurrentNode()
        && gate.stalenessNanos() > MAX_FOLLOWED_STALENESS
        && request.getReadChanges().getAfterIndex() > gate.indexAtConfirmedCheck();
  }

  /** The check that a read, which has already arrived, must wait for. */
  static long ticketFor(Call read, ReadGate gate) {
    Request request = read.request();
    // A caller that knows more than this node forces a check, which shows whether the node is
    // merely behind.
    if (HistoryGuard.differ(read, gate)) {
      return gate.ticket();
    }
    long seen = Math.max(request.getMinIndex(), request.getReadChanges().getAfterIndex());
    return gate.ticketFor(boundOf(request), seen);
  }

  /** A pin may be older than what its session has seen. Such a reply is replaced by a refusal. */
  static Reply keepToSession(Request request, Reply reply) {
    boolean reflectsData = reply.getError() == ErrorCode.OK || reply.getIndex() != 0;
    return reflectsData && reply.getIndex() < request.getMinIndex()
        ? Replies.error(
            ErrorCode.INVALID_ARGUMENT,
            "the pin is at index %d, below minIndex; open a new pin, or leave minIndex out"
                .formatted(reply.getIndex()))
        : reply;
  }

  private static long boundOf(Request request) {
    if (request.hasMaxStalenessMs()) {
      return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(request.getMaxStalenessMs()));
    }
    return isPinned(request) ? ANY_STALENESS : ReadGate.LINEARIZABLE;
  }

  private static boolean isPinned(Request request) {
    return Operations.of(request).pinId(request) != 0;
  }
}
