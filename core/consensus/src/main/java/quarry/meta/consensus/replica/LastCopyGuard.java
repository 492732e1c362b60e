package quarry.meta.consensus.replica;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.check.ReadChecks;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Keeps a listener from giving up its data for another log of the same history, which voters begin
 * when they all go back to old disks. The listener may then have the last copy of their writes.
 *
 * <p>Two messages lead to that: a refusal that names a point at which to restart the log, and a
 * checkpoint's manifest. Each passes if {@link Lineage} shows that the sender's log includes the
 * listener's. Where that cannot tell, the store is set aside first. A listener that has found the
 * voters on another log, and has not served since, accepts only proof.
 */
final class LastCopyGuard {
  private static final long FRESH_PROOF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Host host;
  private final Applier applier;
  private final ReadChecks checks;
  private boolean inDoubt;
  private boolean isSettingAside;
  private Position lastSetAside = Position.getDefaultInstance();

  LastCopyGuard(Host host, Applier applier, ReadChecks checks) {
    this.host = host;
    this.applier = applier;
    this.checks = checks;
    this.inDoubt = host.checkpoints().foundDiverged();
  }

  /** Returns what the listener may act on, or null for nothing. */
  @Nullable PeerMessage screen(boolean fromVoter, PeerMessage message) {
    if (message.getCatchUp().hasManifest()) {
      StateMetadata theirs = message.getCatchUp().getManifest().getStateMetadata();
      return mayGiveWayTo(theirs, fromVoter) ? message : null;
    }
    FeedRefusal refusal = message.getRelay().getRefusal();
    if (refusal.getReason() != FeedRefusal.Reason.BEHIND) {
      return message;
    }
    boolean isServing = refusal.getNodesCount() > 0 && refusal.getNodes(0).getServing();
    if (mayGiveWayTo(refusal.getApplied(), fromVoter && isServing)) {
      return message;
    }
    // The rest of it still helps the search for a parent.
    PeerMessage.Builder harmless = message.toBuilder();
    harmless.getRelayBuilder().getRefusalBuilder().setReason(FeedRefusal.Reason.UNSUITABLE);
    return harmless.build();
  }

  /**
   * Whether a listener's store is certainly not the last copy of any write. The eras must show that
   * a checkpoint includes the store, and the spool must lead from that checkpoint to an entry that
   * a majority of the voters has just confirmed. The checkpoint's source alone proves nothing: it
   * may have only part of the files, or be left over from voters that are lost.
   */
  static boolean votersHoldStore(
      Host host, Applier applier, ReadChecks checks, StateMetadata checkpoint) {
    Position confirmed = checks.newestAnswer();
    return !checks.isDiverged()
        && Lineage.judge(applier.held(), checkpoint) == Lineage.Verdict.SAME_LOG
        && HashChain.holds(host.log(), checkpoint.getPosition())
        && HashChain.holds(host.log(), confirmed)
        && confirmed.getIndex() >= checkpoint.getPosition().getIndex()
        && checks.unansweredNanos(host.clock().nanos()) < FRESH_PROOF_NANOS;
  }

  /** Whether it has found the voters on another log, and has not served since. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** Stores what the checks have found, so that it outlasts a restart. */
  void poll() {
    boolean now = checks.isDiverged() || (inDoubt && !checks.gate().isServing());
    if (now != inDoubt) {
      inDoubt = now;
      host.checkpoints().recordDiverged(now);
      // The log may have been restarted already, and then the store alone has the data.
      host.stateMachine().requestFlush();
    }
  }

  /** Only a voter's word stops the listener: another listener may be the one that was left. */
  private boolean mayGiveWayTo(StateMetadata theirs, boolean speaksForVoters) {
    StateMetadata own = atStake();
    if (own.getPosition().getIndex() == 0) {
      return true;
    }
    Lineage.Verdict verdict = Lineage.judge(own, theirs);
    if (verdict == Lineage.Verdict.SAME_LOG) {
      return true;
    }
    if (verdict == Lineage.Verdict.UNPROVEN && !inDoubt) {
      return isSetAside(own.getPosition());
    }
    if (verdict != Lineage.Verdict.NOT_REACHED && speaksForVoters) {
      checks.onDiverged(own.getPosition().getIndex());
    }
    return false;
  }

  /**
   * Whether the data up to a position is safe. If not, this starts to set it aside, once the store
   * has it all. The message that has to wait for that will be sent again.
   */
  private boolean isSetAside(Position end) {
    if (end.equals(lastSetAside)) {
      return true;
    }
    if (!isSettingAside && end.equals(applier.applied().getPosition())) {
      isSettingAside = true;
      host.checkpoints()
          .setAside(
              end,
              () -> {
                isSettingAside = false;
                lastSetAside = end;
              });
    }
    return false;
  }

  /** The store, and all the log that leads on from it. */
  private StateMetadata atStake() {
    StateMetadata held = applier.held();
    Log log = host.log();
    if (held.getPosition().getIndex() < log.base().getIndex()) {
      return held;
    }
    StateMetadata.Builder end = held.toBuilder().setPosition(log.last());
    List<Entry> memberships = log.membershipEntries();
    if (!memberships.isEmpty()) {
      end.setMembership(HashChain.membershipOf(memberships.getLast()));
    }
    return end.build();
  }
}
