package quarry.meta.consensus.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.TimeUnit;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.catchup.CheckpointSource;
import quarry.meta.consensus.check.ProbeTarget;
import quarry.meta.consensus.check.ReadChecks;
import quarry.meta.consensus.history.SpoolMembership;
import quarry.meta.consensus.latency.BackgroundSendRate;
import quarry.meta.consensus.relay.RelayTree;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RangeInfo;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.protocol.FormatLevel;

/**
 * What voters and listeners share: applying, checking, relaying and catching up, wired together.
 */
final class ReplicaParts {
  /** Longer than an ordinary election. */
  private static final long LEADERLESS_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaSettings settings;
  private final HistoryFence fence;
  private final GrowthFence growth;
  private final Host host;
  private final LocalProgress progress;
  private final KnownVoters voters;
  private final Applier applier;
  private final ReadChecks checks;
  private final BackgroundSendRate backgroundRate;
  private final RelayTree tree;
  private final CheckpointSource source;
  private final CatchUp catchUp;
  private final SpoolMembership spool;
  private boolean leaving;
  private RangeInfo ranges = RangeInfo.getDefaultInstance();

  ReplicaParts(
      ReplicaSettings settings,
      Host ports,
      Applier applier,
      KnownVoters voters,
      LocalProgress progress,
      ProbeTarget target) {
    this.settings = settings;
    this.fence =
        new HistoryFence(
            ports.transport(),
            settings.historyId(),
            applier::held,
            progress::committedHistory,
            position -> HashChain.holds(ports.log(), position));
    this.growth = new GrowthFence(fence, ports.clock()::nanos, this::claimsToBeCurrent);
    growth.update(applier.held().getMembership(), ports.log().membershipEntries());
    this.host = ports.withTransport(growth);
    this.applier = applier;
    this.voters = voters;
    this.progress = progress;
    this.checks = new ReadChecks(settings, host, voters, target, progress.isVoter());
    applier.showErasTo(checks::onEras);
    this.backgroundRate = new BackgroundSendRate(host.clock().nanos());
    this.source = new CheckpointSource(settings, host, progress, voters, backgroundRate);
    this.tree = new RelayTree(settings, host, progress, voters, backgroundRate, new TreeOwner());
    this.catchUp = new CatchUp(settings, host, applier, voters, progress, source, tree, checks);
    this.spool = new SpoolMembership(host.log());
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

  GrowthFence growth() {
    return growth;
  }

  int appliedVotersAdded() {
    return applier.applied().getMembership().getVotersAdded();
  }

  private boolean claimsToBeCurrent() {
    return progress.role() == NodeInfo.Role.LEADER || checks.gate().isServing();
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

  CatchUp catchUp() {
    return catchUp;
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

  void onRanges(RangeInfo latest) {
    ranges = latest;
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
      case CHECK -> {
        if (message.getCheck().hasRequest()) {
          tree.onAsked(from, message.getCheck().getRequest());
        }
        checks.onMessage(from, fromVoter, message.getCheck());
      }
      case RELAY -> tree.onMessage(from, fromVoter, message.getRelay());
      case CATCH_UP -> catchUp.onMessage(from, fromVoter, message.getCatchUp());
      case RAFT, PING, PONG, KIND_NOT_SET -> {}
    }
    if (applier.needsCheckpoint()) {
      spool.onMessage(message);
    }
  }

  /** Other nodes come first, since applying may take this thread. Returns when to poll again. */
  long poll() {
    long now = host.clock().nanos();
    growth.update(applier.held().getMembership(), host.log().membershipEntries());
    checks.confirm(progress.commitIndex(), applier.applied());
    checks.forEachDueAnswer(tree::onAnswering);
    long treeAt = tree.poll(now);
    checks.answerChildren();
    host.transport().flush();
    // Followers can commit without the leader's disk. Writes that are not applied fill its
    // pipeline, which then refuses more.
    if (!host.log().isBackedUp() || progress.role() != NodeInfo.Role.LEADER) {
      applier.poll(now, progress.commitIndex());
    }
    checks.confirm(progress.commitIndex(), applier.applied());
    spool.poll();
    long catchUpAt = catchUp.poll(now);
    return Math.min(Math.min(treeAt, catchUpAt), checks.deadline(now));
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
        catchUp.transfer(),
        new ReplicaStatus.Counters(
            checks.gate().ticket() - 1,
            tree.parentChanges(),
            tree.relayedBytes(),
            source.bytesSent(),
            catchUp.bytesReceived(),
            catchUp.installs()));
  }

  private final class TreeOwner implements RelayTree.Owner {
    @Override
    public NodeInfo.Builder describe() {
      NodeInfo.Builder info = NodeInfo.newBuilder();
      if (!progress.isVoter()
          && !progress.isLeftBehind()
          && !progress.needsCheckpoint()
          && checks.unansweredNanos(host.clock().nanos()) > LEADERLESS_NANOS) {
        info.setLast(host.log().last())
            .setLastHistoryId(applier.applied().getMembership().getHistory().getId());
      }
      long behindNanos = checks.behindNanos(host.clock().nanos());
      info.setBehindMs(Math.clamp(NANOSECONDS.toMillis(behindNanos), 0, Integer.MAX_VALUE));
      catchUp.describe(info);
      info.setZone(settings.zone());
      if (ranges.getSerializedSize() > 0) {
        info.setRanges(ranges);
      }
      return info.setId(settings.self().id())
          .setAddress(settings.self().address())
          .setRole(progress.role())
          .setNewestLevel(FormatLevel.NEWEST)
          .setAppliedIndex(progress.appliedIndex())
          .setServing(checks.gate().isServing() && !leaving)
          .setShortOfSpace(applier.space().isShort())
          .setCatchingUp(progress.needsCheckpoint());
    }

    @Override
    public StateMetadata applied() {
      return applier.applied();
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
      catchUp.restartLogAt(committed);
    }

    @Override
    public void onDiverged() {
      checks.onDiverged(host.log().last().getIndex());
    }
  }
}
