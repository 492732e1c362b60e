package quarry.meta.consensus.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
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

  /** A voter that merely lags has caught up, or stopped serving, well within this time. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Transport transport;
  private final LongSupplier nanos;
  private final BooleanSupplier claimsToBeCurrent;
  private @Nullable Entry newestEntry;
  private int logged;
  private volatile int votersAdded;
  private final Set<String> warnedOf = new HashSet<>();
  private @Nullable Long ignoringSince;
  private boolean fencedOut;

  GrowthFence(Transport transport, LongSupplier nanos, BooleanSupplier claimsToBeCurrent) {
    this.transport = transport;
    this.nanos = nanos;
    this.claimsToBeCurrent = claimsToBeCurrent;
  }

  /** Whether voters have long served without the promotion, and no node that has it was heard. */
  boolean isFencedOut() {
    return fencedOut;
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
    if (!message.hasVotersAdded()) {
      return true;
    }
    if (message.getVotersAdded() >= votersAdded) {
      ignoringSince = null;
      fencedOut = false;
      return true;
    }
    if (fromVoter) {
      onIgnored(from);
    }
    return false;
  }

  private void onIgnored(Peer voter) {
    long now = nanos.getAsLong();
    if (ignoringSince == null) {
      ignoringSince = now;
    }
    fencedOut = now - ignoringSince >= PATIENCE_NANOS;
    if (warnedOf.add(voter.id())) {
      LOG.warn(
          "Ignoring {} while it lacks a voter that was added. It may be an old image", voter.id());
    }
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
