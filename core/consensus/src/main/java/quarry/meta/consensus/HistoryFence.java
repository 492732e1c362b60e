package quarry.meta.consensus;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.wire.Basis;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.PeerMessage;

/**
 * Keeps apart the replicas of two histories that share a cluster id. Each message names the history
 * that its sender has applied, and a replica of another drops it. So nothing is fed, confirmed or
 * installed across the two, and each keeps its data. Nothing is latched: a replica that meets its
 * own history again goes on.
 */
final class HistoryFence implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFence.class);

  private final Transport transport;
  private final Supplier<Basis> applied;
  private boolean fencedOut;

  HistoryFence(Transport transport, Supplier<Basis> applied) {
    this.transport = transport;
    this.applied = applied;
  }

  /** Whether the latest word from a voter was that it has another history. */
  boolean isFencedOut() {
    return fencedOut;
  }

  /** Whether the replica may act on a message. */
  boolean admits(Peer from, boolean fromVoter, PeerMessage message) {
    if (!message.hasHistory()) {
      // A voter whose history has no id can only answer with the empty message.
      fencedOut |= fromVoter && message.equals(PeerMessage.getDefaultInstance());
      return true;
    }
    Basis own = applied.get();
    boolean other = isOther(message.getHistory(), own);
    if (fromVoter) {
      if (other && !fencedOut) {
        LOG.error("{} has another history than this node, which ignores it", from.id());
      }
      fencedOut = other;
    }
    if (other && message.getKindCase() != PeerMessage.KindCase.KIND_NOT_SET) {
      // An empty message, which gets no answer, tells the sender why it is ignored.
      send(from, Lane.CONTROL, PeerMessage.getDefaultInstance());
    }
    return !other;
  }

  @Override
  public void send(Peer to, Lane lane, PeerMessage message) {
    var membership = applied.get().getMembership();
    transport.send(
        to,
        lane,
        membership.hasHistory()
            ? message.toBuilder().setHistory(membership.getHistory()).build()
            : message);
  }

  @Override
  public int requiredLevel() {
    return transport.requiredLevel();
  }

  private static boolean isOther(History theirs, Basis own) {
    if (own.getMembership().hasHistory()) {
      return own.getMembership().getHistory().getId() != theirs.getId();
    }
    // In their history, a membership that was applied this late would have carried its id.
    return own.getMembership().getIndex() > 0
        && own.getPosition().getIndex() >= theirs.getSinceIndex();
  }
}
