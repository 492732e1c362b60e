package quarry.meta.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.catchup.CheckpointReceiver;
import quarry.meta.consensus.catchup.CheckpointSource;
import quarry.meta.consensus.check.ProbeTarget;
import quarry.meta.consensus.check.ReadChecks;
import quarry.meta.consensus.latency.BackgroundSendRate;
import quarry.meta.consensus.relay.RelayTree;
import quarry.meta.consensus.wire.CatchUpMessage;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.protocol.FormatLevel;

/**
 * What voters and listeners share: applying, checking, relaying and catching up, wired together.
 */
final class ReplicaParts {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaParts.class);

  private final ReplicaSettings settings;
  private final HistoryFence fence;
  private final Host host;
  private final LocalProgress progress;
  private final KnownVoters voters;
  private final Applier applier;
  private final ReadChecks checks;
  private final BackgroundSendRate backgroundRate;
  private final RelayTree tree;
  private final CheckpointSource source;

  /** Present from when the replica finds that it needs a checkpoint until one is installed. */
  private @Nullable CheckpointReceiver receiver;

  private long checkpointBytesReceived;
  private long checkpointsInstalled;
  private boolean leaving;

  ReplicaParts(
      ReplicaSettings settings,
      Host ports,
      Applier applier,
      KnownVoters voters,
      LocalProgress progress,
      ProbeTarget target) {
    this.settings = settings;
    this.fence = new HistoryFence(ports.transport(), applier::held);
    this.host = ports.withTransport(fence);
    this.applier = applier;
    this.voters = voters;
    this.progress = progress;
    this.checks = new ReadChecks(settings, host, voters, target);
    this.backgroundRate = new BackgroundSendRate(host.clock().nanos());
    this.source = new CheckpointSource(settings, host, progress, voters, backgroundRate);
    this.tree = new RelayTree(settings, host, progress, voters, backgroundRate, new TreeOwner());
  }

  KnownVoters voters() {
    return voters;
  }

  int formatLevel() {
    return applier.formatLevel();
  }

  /** Every message goes out and comes in through this. */
  HistoryFence fence() {
    return fence;
  }

  ReadChecks checks() {
    return checks;
  }

  BackgroundSendRate backgroundRate() {
    return backgroundRate;
  }

  RelayTree tree() {
    return tree;
  }

  void onSpace(DiskAllowance space) {
    if (space.isShort() != applier.space().isShort()) {
      tree.reportSoon();
    }
    if (space.isShort()) {
      source.dropIdleCheckpoints();
    }
    applier.onSpace(space);
  }

  void leave() {
    leaving = true;
    tree.reportSoon();
  }

  boolean isLeaving() {
    return leaving;
  }

  /** Takes any message but Raft's. */
  void onMessage(Peer from, boolean fromVoter, PeerMessage message) {
    switch (message.getKindCase()) {
      case CHECK -> checks.onMessage(from, fromVoter, message.getCheck());
      case RELAY -> tree.onMessage(from, fromVoter, message.getRelay());
      case CATCH_UP -> onCatchUp(from, fromVoter, message.getCatchUp());
      case RAFT, PING, PONG, KIND_NOT_SET -> {}
    }
  }

  /** What reads wait for comes first. Returns when to poll again. */
  long poll() {
    long now = host.clock().nanos();
    // Followers can commit without the leader's disk. Writes that are not applied fill its
    // pipeline, which then refuses more.
    if (!host.log().isBackedUp() || progress.role() != NodeInfo.Role.LEADER) {
      applier.poll(now, progress.commitIndex());
    }
    checks.confirm(applier.applied());
    checks.forEachDueAnswer(tree::onAnswering);
    long treeAt = tree.poll(now);
    checks.answerChildren();
    if (receiver == null && applier.needsCheckpoint()) {
      receiver =
          new CheckpointReceiver(settings, host, progress, voters, source, new CatchUpOwner());
    }
    long receiverAt = receiver == null ? Long.MAX_VALUE : receiver.poll(now);
    return Math.min(Math.min(treeAt, checks.deadline(now)), Math.min(receiverAt, source.poll(now)));
  }

  /**
   * Drops the log, to spool what follows a committed entry. Nothing is lost: a log that lacks the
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
      log.reset(committed);
      tree.onLogRestarted();
    }
  }

  ReplicaStatus status() {
    return new ReplicaStatus(
        tree.self(),
        voters.view().getTerm(),
        voters.leader(),
        voters.peers(),
        progress.commitIndex(),
        host.log().base().getIndex(),
        tree.children().stream().map(Peer::id).toList(),
        receiver == null ? null : receiver.transfer(),
        new ReplicaStatus.Counters(
            checks.gate().ticket() - 1,
            tree.parentChanges(),
            tree.relayedBytes(),
            source.bytesSent(),
            checkpointBytesReceived,
            checkpointsInstalled));
  }

  private void onCatchUp(Peer from, boolean fromVoter, CatchUpMessage message) {
    CheckpointReceiver trusting = fromVoter || !progress.isVoter() ? receiver : null;
    switch (message.getKindCase()) {
      case REQUEST -> source.onRequest(from, fromVoter, message.getRequest());
      case CHUNK_REQUEST -> source.onChunkRequest(from, message.getChunkRequest());
      case FINISHED -> source.onFinished(from, message.getFinished());
      default -> {
        if (trusting != null) {
          trusting.onMessage(from, message);
        }
      }
    }
  }

  private final class TreeOwner implements RelayTree.Owner {
    @Override
    public NodeInfo.Builder describe() {
      return NodeInfo.newBuilder()
          .setId(settings.self().id())
          .setAddress(settings.self().address())
          .setRole(progress.role())
          .setNewestLevel(FormatLevel.NEWEST)
          .setAppliedIndex(progress.appliedIndex())
          .setServing(checks.gate().isServing() && !leaving)
          .setShortOfSpace(applier.space().isShort())
          .setCatchingUp(progress.needsCheckpoint())
          .setOffersCheckpoint(progress.isVoter() && source.isOffering())
          .setOffersRuns(!progress.isVoter() && source.isOffering())
          .addAllCheckpointReceivers(source.unfinishedReceivers());
    }

    @Override
    public long newestKnownCommitIndex() {
      return checks.newestAnswer().getIndex();
    }

    @Override
    public boolean isLeaderBusy() {
      return checks.isLeaderBusy();
    }

    @Override
    public long unansweredNanos(long now) {
      return checks.unansweredNanos(now);
    }

    @Override
    public void restartLogAt(Position committed) {
      ReplicaParts.this.restartLogAt(committed);
    }

    @Override
    public void onDiverged() {
      checks.onDiverged(host.log().last().getIndex());
    }
  }

  private final class CatchUpOwner implements CheckpointReceiver.Owner {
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
    public void received(int bytes) {
      checkpointBytesReceived += bytes;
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
      checkpointsInstalled++;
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
