package quarry.meta.consensus.replica;

import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RelayMessage;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.consensus.wire.Unfollow;

/**
 * Keeps apart the replicas of two histories that share a cluster id. Each message names the history
 * that its sender knows to be committed, and a replica of another drops it. So nothing is fed,
 * confirmed or installed across the two, and each keeps its data. Nothing is latched: a replica
 * that meets its own history again goes on. An empty listener takes up the first history that it
 * meets, unless its settings or its host name one.
 */
final class HistoryFence implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFence.class);

  private final Transport transport;
  private final Supplier<StateMetadata> held;
  private final Supplier<@Nullable History> committed;
  private final Predicate<Position> isInLog;
  private long namedId;
  private boolean fencedOut;

  /** After a crash the store may lack the history, which {@code committed} then gives. */
  HistoryFence(
      Transport transport,
      long namedId,
      Supplier<StateMetadata> held,
      Supplier<@Nullable History> committed,
      Predicate<Position> isInLog) {
    this.transport = transport;
    this.namedId = namedId;
    this.held = held;
    this.committed = committed;
    this.isInLog = isInLog;
  }

  /** From now on, drops the messages of every other history. */
  void keepTo(long historyId) {
    namedId = historyId;
  }

  /** The history that a message would have this replica take up, if it is free to, or else 0. */
  long offeredBy(PeerMessage message) {
    if (namedId != 0 || own() != null || held.get().getPosition().getIndex() > 0) {
      return 0;
    }
    Membership copied = message.getCatchUp().getManifest().getStateMetadata().getMembership();
    return (message.hasHistory() ? message.getHistory() : copied.getHistory()).getId();
  }

  boolean namesOther(PeerMessage message) {
    return message.hasHistory() && isOther(message.getHistory());
  }

  /** Whether the latest word from a voter was that it has another history. */
  boolean isFencedOut() {
    return fencedOut;
  }

  /** The id of the history that this replica knows to be committed, or 0. */
  long historyId() {
    History own = own();
    return own == null ? 0 : own.getId();
  }

  /** Whether the replica may act on a message. */
  boolean admits(Peer from, boolean fromVoter, PeerMessage message) {
    if (!message.hasHistory()) {
      // A voter whose history has no id can only answer with the empty message.
      fencedOut |= fromVoter && message.equals(PeerMessage.getDefaultInstance());
      return !mayReplaceWithOther(message);
    }
    boolean other = isOther(message.getHistory());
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
    if (other && message.getRelay().hasFeeding()) {
      // A listener with an empty log names no history when it asks, so it has been given a place.
      RelayMessage.Builder leave =
          RelayMessage.newBuilder()
              .setSubscription(message.getRelay().getSubscription())
              .setUnfollow(Unfollow.getDefaultInstance());
      send(from, Lane.STREAM, PeerMessage.newBuilder().setRelay(leave).build());
    }
    return !other;
  }

  @Override
  public void send(Peer to, Lane lane, PeerMessage message) {
    History own = own();
    transport.send(to, lane, own == null ? message : message.toBuilder().setHistory(own).build());
  }

  @Override
  public void flush() {
    transport.flush();
  }

  @Override
  public int requiredLevel() {
    return transport.requiredLevel();
  }

  /**
   * A node of release 0.6.0 or earlier names no history while it copies its first checkpoint, yet
   * passes on its log's position and that checkpoint. Either would make a replica give up its data,
   * or take up a history that it must not.
   */
  private boolean mayReplaceWithOther(PeerMessage unnamed) {
    if (unnamed.getCatchUp().hasManifest()) {
      StateMetadata offered = unnamed.getCatchUp().getManifest().getStateMetadata();
      Membership theirs = offered.getMembership();
      return theirs.hasHistory()
          ? isOther(theirs.getHistory())
          : (namedId != 0 || own() != null) && !leadsToOwnHistory(offered);
    }
    FeedRefusal refusal = unnamed.getRelay().getRefusal();
    return refusal.getReason() == FeedRefusal.Reason.BEHIND
        && (namedId != 0
            || own() != null
            || (held.get().getPosition().getIndex() > 0
                && (refusal.getNodesCount() == 0 || refusal.getNodes(0).getAppliedIndex() == 0)));
  }

  /** The only copy for a lost store may be from just before the history's entry in its log. */
  private boolean leadsToOwnHistory(StateMetadata checkpoint) {
    return !held.get().getMembership().hasHistory() && isInLog.test(checkpoint.getPosition());
  }

  private @Nullable History own() {
    Membership applied = held.get().getMembership();
    return applied.hasHistory() ? applied.getHistory() : committed.get();
  }

  private boolean isOther(History theirs) {
    return (namedId != 0 && theirs.getId() != namedId)
        || Lineage.isOtherHistory(theirs, own(), held.get());
  }
}
