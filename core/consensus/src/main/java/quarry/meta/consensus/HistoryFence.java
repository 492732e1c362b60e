package quarry.meta.consensus;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Keeps apart the replicas of two histories that share a cluster id. Each message names the history
 * that its sender has applied, and a replica of another drops it. So nothing is fed, confirmed or
 * installed across the two, and each keeps its data. Nothing is latched: a replica that meets its
 * own history again goes on.
 */
final class HistoryFence implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFence.class);

  private final Transport transport;
  private final Supplier<StateMetadata> held;
  private boolean fencedOut;

  HistoryFence(Transport transport, Supplier<StateMetadata> held) {
    this.transport = transport;
    this.held = held;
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
      return !mayReplaceWithOther(message, held.get());
    }
    StateMetadata own = held.get();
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
    var membership = held.get().getMembership();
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

  /**
   * A node that is still copying its first checkpoint names no history, yet passes on its log's
   * position and that checkpoint. Either would make a replica give up its data.
   */
  private static boolean mayReplaceWithOther(PeerMessage unnamed, StateMetadata own) {
    boolean ownHasId = own.getMembership().hasHistory();
    if (unnamed.getCatchUp().hasManifest()) {
      var theirs = unnamed.getCatchUp().getManifest().getStateMetadata().getMembership();
      return theirs.hasHistory() ? isOther(theirs.getHistory(), own) : ownHasId;
    }
    FeedRefusal refusal = unnamed.getRelay().getRefusal();
    return refusal.getReason() == FeedRefusal.Reason.BEHIND
        && own.getPosition().getIndex() > 0
        && (ownHasId || refusal.getNodesCount() == 0 || refusal.getNodes(0).getAppliedIndex() == 0);
  }

  private static boolean isOther(History theirs, StateMetadata own) {
    if (own.getMembership().hasHistory()) {
      return own.getMembership().getHistory().getId() != theirs.getId();
    }
    // In their history, a membership that was applied this late would have carried its id.
    return own.getMembership().getIndex() > 0
        && own.getPosition().getIndex() >= theirs.getSinceIndex();
  }
}
