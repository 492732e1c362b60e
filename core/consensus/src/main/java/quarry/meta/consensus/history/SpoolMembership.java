package quarry.meta.consensus.history;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Tells a log that spools entries ahead of its store their membership and eras, so that they can
 * {@link Stretch be proved} even if the checkpoint never arrives. A parent's feed names the
 * membership first, so this matters only if the parent runs 0.5.0, or has a log of 0.4.0.
 *
 * <p>The invariant: a membership is noted only at a position where another node's committed state
 * had it in force, and only once this log holds that position with the same hash.
 */
public final class SpoolMembership {
  private record InForce(Position at, StateMetadata state) {}

  private final Log log;

  /** The earliest position that was heard of, and that the log has yet to reach. */
  private @Nullable InForce awaited;

  public SpoolMembership(Log log) {
    this.log = log;
  }

  /** Learns from a refusal that names a restart point, or from a checkpoint's manifest. */
  public void onMessage(PeerMessage message) {
    FeedRefusal refusal = message.getRelay().getRefusal();
    if (refusal.getReason() == FeedRefusal.Reason.BEHIND && refusal.hasApplied()) {
      StateMetadata theirs = refusal.getApplied();
      long restart = refusal.getRestartAt().getIndex();
      boolean wasInForce =
          theirs.getMembership().getIndex() <= restart
              && restart <= theirs.getPosition().getIndex();
      learn(wasInForce ? refusal.getRestartAt() : theirs.getPosition(), theirs);
    } else if (message.getCatchUp().hasManifest()) {
      StateMetadata theirs = message.getCatchUp().getManifest().getStateMetadata();
      learn(theirs.getPosition(), theirs);
    }
  }

  /** Call it after the log has grown. */
  public void poll() {
    InForce due = awaited;
    if (due != null && due.at.getIndex() <= log.last().getIndex()) {
      awaited = null;
      if (HashChain.holds(log, due.at)) {
        log.noteMembership(
            due.at.getIndex(), due.state.getMembership(), Lineage.of(due.state)::eraAt);
      }
    }
  }

  private void learn(Position at, StateMetadata state) {
    poll();
    if (at.getIndex() >= log.base().getIndex()
        && (awaited == null || at.getIndex() < awaited.at.getIndex())) {
      awaited = new InForce(at, state);
      poll();
    }
  }
}
