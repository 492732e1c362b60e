package quarry.meta.consensus.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.catchup.CheckpointReceiver;
import quarry.meta.consensus.catchup.CheckpointSource;
import quarry.meta.consensus.catchup.LogLeases;
import quarry.meta.consensus.catchup.Slip;
import quarry.meta.consensus.catchup.Sparing;
import quarry.meta.consensus.check.ReadChecks;
import quarry.meta.consensus.relay.RelayTree;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.CatchUpMessage;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * A replica's part in catching up: it restarts a log that has fallen behind the others', runs a
 * {@link CheckpointReceiver} until a checkpoint is installed, and serves as a source for others.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  private final ReplicaSettings settings;
  private final Host host;
  private final Applier applier;
  private final KnownVoters voters;
  private final LocalProgress progress;
  private final CheckpointSource source;
  private final RelayTree tree;
  private final ReadChecks checks;
  private final Sparing sparing;
  private final LogLeases leases;
  private final Slip slip = new Slip();

  /** Present from when the replica finds that it needs a checkpoint until one is installed. */
  private @Nullable CheckpointReceiver receiver;

  /** Whether it has served since it started, and since it last needed a checkpoint. */
  private boolean hasCaughtUp;

  private long bytesReceived;
  private long installs;

  CatchUp(
      ReplicaSettings settings,
      Host host,
      Applier applier,
      KnownVoters voters,
      LocalProgress progress,
      CheckpointSource source,
      RelayTree tree,
      ReadChecks checks) {
    this.settings = settings;
    this.host = host;
    this.applier = applier;
    this.voters = voters;
    this.progress = progress;
    this.source = source;
    this.tree = tree;
    this.checks = checks;
    this.sparing = new Sparing(tree::directory, host.clock().nanos());
    this.leases = new LogLeases(host.log(), tree::directory, host.clock().nanos());
  }

  CheckpointSource source() {
    return source;
  }

  /** Adds what the directory says of this node's checkpoints. */
  void describe(NodeInfo.Builder info) {
    info.setOffersCheckpoint(progress.isVoter() && source.isOffering())
        .setOffersRuns(!progress.isVoter() && source.isOffering())
        .setNeedsLogAfter(hasCaughtUp ? 0 : host.log().last().getIndex())
        .addAllCheckpointReceivers(source.unfinishedReceivers());
    if (receiver != null) {
      info.setCopy(receiver.describe());
    } else {
      source.describeKept().ifPresent(info::setCopy);
    }
  }

  /** Returns when to poll again. */
  long poll(long now) {
    if (receiver == null && applier.needsCheckpoint()) {
      receiver =
          new CheckpointReceiver(settings, host, progress, voters, source, new ReceiverOwner());
    }
    hasCaughtUp = receiver == null && (hasCaughtUp || checks.gate().isServing());
    boolean slipping = isSlipping(now);
    source.holdBack(slipping);
    tree.holdBackFromFilling(slipping);
    applier.holdLogAfter(leases.heldAfterIndex(applier.space().logBytes(), now));
    // It would fall behind, and so would the whole chain that it fed. The voters can send instead.
    source.setSpared(
        settings.pace().isPositive()
            && (sparing.isCrowded(now) || tree.isSmallAndBusy())
            && checks.unansweredNanos(now) < Sparing.VOTERS_GONE_NANOS);
    long receiverAt = receiver == null ? Long.MAX_VALUE : receiver.poll(now);
    return Math.min(receiverAt, source.poll(now));
  }

  private boolean isSlipping(long now) {
    return !progress.isVoter()
        && hasCaughtUp
        && slip.isSlipping(checks.gate().stalenessNanos(), checks.gate().maxLagNanos(), now);
  }

  /**
   * Drops the log, to spool what follows a committed entry. No write is lost: a log that lacks the
   * entry either ends before it, or continues on a branch that can never commit.
   */
  void restartLogAt(Position committed) {
    Log log = host.log();
    // Terms never fall along one log, and all of a listener's is committed.
    if (!progress.isVoter()
        && committed.getIndex() > log.last().getIndex()
        && committed.getTerm() < log.last().getTerm()) {
      checks.onDiverged(log.last().getIndex());
    } else if (committed.getIndex() > progress.commitIndex()
        && committed.getIndex() > log.base().getIndex()
        && !HashChain.holds(log, committed)) {
      LOG.info(
          "{} is behind the others' logs at {}, and goes on from {} with a checkpoint",
          settings.self().id(),
          log.last().getIndex(),
          committed.getIndex());
      log.resetKeeping(committed);
      tree.onLogRestarted();
    }
  }

  void onMessage(Peer from, boolean fromVoter, CatchUpMessage message) {
    CheckpointReceiver trusting = fromVoter || !progress.isVoter() ? receiver : null;
    switch (message.getKindCase()) {
      case REQUEST -> source.onRequest(from, fromVoter, message.getRequest());
      case CHUNK_REQUEST -> source.onChunkRequest(from, message.getChunkRequest());
      case FINISHED -> {
        if (trusting != null && message.getFinished().getTooSlow() && source.isFollower(from)) {
          trusting.onFoundSlow();
        }
        source.onFinished(from, message.getFinished());
      }
      default -> {
        if (trusting != null) {
          trusting.onMessage(from, message);
        }
      }
    }
  }

  ReplicaStatus.@Nullable Transfer transfer() {
    return receiver == null ? null : receiver.transfer();
  }

  long bytesReceived() {
    return bytesReceived;
  }

  long installs() {
    return installs;
  }

  private final class ReceiverOwner implements CheckpointReceiver.Owner {
    @Override
    public List<NodeInfo> directory() {
      return tree.directory();
    }

    @Override
    public @Nullable Peer parent() {
      return tree.parent();
    }

    @Override
    public boolean mayInstall() {
      return applier.isIdle();
    }

    @Override
    public long spooledIndex() {
      return tree.spooledIndex();
    }

    @Override
    public long retentionBytes() {
      return applier.space().logBytes();
    }

    @Override
    public boolean mayDropStoreFor(StateMetadata checkpoint) {
      return !progress.isVoter()
          && progress.appliedIndex() > 0
          && LastCopyGuard.votersHoldStore(host, applier, checks, checkpoint);
    }

    @Override
    public void reportSoon() {
      tree.reportSoon();
    }

    @Override
    public void received(int bytes) {
      bytesReceived += bytes;
    }

    @Override
    public void abandoned() {
      receiver = null;
      applier.restart();
    }

    @Override
    public void installed() {
      Position lastBefore = host.log().last();
      receiver = null;
      installs++;
      applier.restart();
      if (!host.log().last().equals(lastBefore)) {
        tree.onLogRestarted();
      }
      if (progress.isVoter() && !applier.needsCheckpoint()) {
        tree.leaveParent();
      }
      tree.reportSoon();
      LOG.info("{} installed the checkpoint at {}", settings.self().id(), progress.appliedIndex());
    }
  }
}
