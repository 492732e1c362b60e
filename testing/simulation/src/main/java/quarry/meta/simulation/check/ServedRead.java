package quarry.meta.simulation.check;

import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.world.Violation;

/**
 * A read that a node has answered, rather than refused.
 *
 * @param committedAtArrival the highest index known anywhere to be committed when it arrived
 * @param silentNanos how long the node had heard from no other, or 0 if it needs nobody
 */
public record ServedRead(
    String node,
    Request request,
    Reply reply,
    long arrivedAt,
    long committedAtArrival,
    long silentNanos) {

  void requireIndex(long least, String checker) {
    Violation.unless(
        reply.getIndex() >= least,
        checker,
        () -> node + " answered at index " + reply.getIndex() + ", which is below " + least);
  }
}
