package quarry.meta.consensus.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.PeerMessage;

/**
 * Keeps a listener from following a node that serves without a promotion which the listener knows
 * to be committed. That node is either about to catch up, or on an image of a smaller cluster.
 * Nothing is latched, so the listener goes on with the other nodes.
 */
final class GrowthFence implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(GrowthFence.class);

  private final Transport transport;
  private final BooleanSupplier claimsToBeCurrent;
  private @Nullable Entry newestEntry;
  private int logged;
  private volatile int votersAdded;
  private final Set<String> warnedOf = new HashSet<>();

  GrowthFence(Transport transport, BooleanSupplier claimsToBeCurrent) {
    this.transport = transport;
    this.claimsToBeCurrent = claimsToBeCurrent;
  }

  /** The number of the newest promotion in the store or the log. Safe on any thread. */
  int votersAdded() {
    return votersAdded;
  }

  void update(Membership stored, List<Entry> memberships) {
    Entry newest = memberships.isEmpty() ? null : memberships.getLast();
    if (!Objects.equals(newest, newestEntry)) {
      newestEntry = newest;
      logged = newest == null ? 0 : HashChain.membershipOf(newest).getVotersAdded();
    }
    votersAdded = Math.max(logged, stored.getVotersAdded());
  }

  /** Only for a listener, whose whole log is committed. */
  boolean admits(Peer from, boolean fromVoter, PeerMessage message) {
    if (!message.hasVotersAdded() || message.getVotersAdded() >= votersAdded) {
      return true;
    }
    if (fromVoter && warnedOf.add(from.id())) {
      LOG.warn(
          "Ignoring {} while it lacks a voter that was added. It may be an old image", from.id());
    }
    return false;
  }

  @Override
  public void send(Peer to, Lane lane, PeerMessage message) {
    boolean stamps = isFollowed(message) && claimsToBeCurrent.getAsBoolean();
    transport.send(
        to, lane, stamps ? message.toBuilder().setVotersAdded(votersAdded).build() : message);
  }

  /** Entries need no number, since they must continue the listener's own. */
  private static boolean isFollowed(PeerMessage message) {
    return message.getRelay().hasFeeding()
        || message.getRelay().hasRefusal()
        || message.getCheck().hasAnswer()
        || message.getCatchUp().hasManifest()
        || message.getCheck().getProbeReply().getLeader().hasMembership();
  }

  @Override
  public void flush() {
    transport.flush();
  }

  @Override
  public int requiredLevel() {
    return transport.requiredLevel();
  }
}
