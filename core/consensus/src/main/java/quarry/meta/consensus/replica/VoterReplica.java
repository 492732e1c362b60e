package quarry.meta.consensus.replica;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.ApplyBacklog;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.check.CheckRoute;
import quarry.meta.consensus.check.ProbeTarget;
import quarry.meta.consensus.check.ReadChecks;
import quarry.meta.consensus.latency.LatencyMonitor;
import quarry.meta.consensus.latency.LossRange;
import quarry.meta.consensus.latency.OldRecordWaits;
import quarry.meta.consensus.latency.VoterLatency;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.Raft;
import quarry.meta.consensus.raft.RaftOptions;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.time.VoterClocks;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.RelayMessage;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * A replica that takes part in Raft. It also answers checks, feeds listeners and serves reads.
 *
 * <p>While it needs a checkpoint its part in Raft is suspended: it spools committed entries from
 * another voter, and neither votes, acknowledges nor answers checks until the checkpoint is in.
 * Only a roll call gets its {@link Attendance}.
 */
public final class VoterReplica extends AbstractReplica {
  private static final AdminResult CATCHING_UP =
      new AdminResult(AdminResult.Outcome.NOT_LEADER, "this voter is catching up");

  private final Host host;
  private final VoterStore store;
  private final RaftOptions options;
  private final Applier applier;
  private final ApplyBacklog unapplied;
  private final KnownVoters voters = new KnownVoters();
  private final Proposals proposals;
  private final ReplicaParts parts;
  private final LatencyMonitor latencyMonitor;
  private final VoterClocks clocks;
  private final Attendance attendance;
  private BooleanSupplier writesWaiting = () -> false;
  private OldRecordWaits writeReads = new OldRecordWaits();

  /** Present while the voter takes part in Raft. */
  private @Nullable Raft raft;

  /** Keeps the term and the vote while the voter catches up. */
  private @Nullable Raft suspended;

  private boolean syncingToJoin;
  private @Nullable RaftView published;

  private record RaftView(long term, @Nullable Peer leader, Membership membership, long logTerm) {}

  /** Starts from whatever the disk holds. It joins Raft in a poll, once its log is durable. */
  public VoterReplica(ReplicaSettings settings, Host host, VoterStore store, RaftOptions options) {
    this.host = host;
    this.store = store;
    this.options = options;
    this.applier = new Applier(settings, host);
    this.unapplied = new ApplyBacklog(settings, host.log(), new VoterProgress());
    this.clocks = new VoterClocks(options.self().id(), host.clock());
    this.proposals = new Proposals(host.events());
    this.parts =
        new ReplicaParts(settings, host, applier, voters, new VoterProgress(), this::probeState);
    this.attendance = new Attendance(host, store, options, applier, parts.tree());
    this.latencyMonitor =
        new LatencyMonitor(
            options, host.clock(), clocks.stamping(parts.fence()), parts.backgroundRate());
    voters.learn(0, "", options.startupMembership(), 0);
  }

  /**
   * Appends a payload to the log. Returns false if the epoch is over; no later proposal of that
   * epoch is then taken either, and {@link quarry.meta.consensus.ReplicaEvents#notLeading} has come
   * or will.
   *
   * @param onCommitted takes the entry's index, in order of proposal, from inside {@link #poll}
   */
  public boolean propose(long epoch, ByteString payload, LongConsumer onCommitted) {
    return raft != null && proposals.propose(raft, epoch, payload, onCommitted);
  }

  public VoterClocks clocks() {
    return clocks;
  }

  /** How well this voter serves, and those that it hears, by id. */
  public Map<String, VoterLatency> latencies() {
    return latencyMonitor.voters();
  }

  /** The voters that another has last said it does not hear. */
  public List<String> unheardBy(String id) {
    return latencyMonitor.unheardBy(id);
  }

  /** Says how to tell that the proposer holds writes that it has not been able to propose yet. */
  public void watchWrites(BooleanSupplier waiting, OldRecordWaits reads) {
    writeReads = reads;
    writesWaiting = waiting;
  }

  /** Call when a request arrives whose answer may rest on what this voter believes. */
  public ConfirmedRequest onceConfirmed(Supplier<AdminResult> request) {
    return new ConfirmedRequest(this, host.clock(), request, null);
  }

  /** The same, and until each voter's disk has shown since then whether it works. */
  public ConfirmedRequest removalOnceConfirmed(Supplier<AdminResult> removal) {
    DiskProof disks = raft == null ? null : new DiskProof(raft, host.clock());
    return new ConfirmedRequest(this, host.clock(), removal, disks);
  }

  public AdminResult addVoter(Peer peer) {
    return raft == null ? CATCHING_UP : raft.addVoter(peer);
  }

  public AdminResult removeVoter(String id) {
    return raft == null ? CATCHING_UP : raft.removeVoter(id);
  }

  /** See {@link Raft#mayBeUndone}. */
  public boolean mayBeUndone(String id, boolean adding, long sinceIndex) {
    return raft != null && raft.mayBeUndone(id, adding, sinceIndex);
  }

  /** Hands over to the given voter, or with null to the one that is furthest along. */
  public AdminResult transferLeadership(@Nullable String id) {
    return raft == null ? CATCHING_UP : raft.transferLeadership(id);
  }

  /**
   * Hands over to the furthest along of these voters that could take over at once, and returns its
   * id; or null if there is none. One that has lately failed to comes last.
   */
  public @Nullable String giveWayToOneOf(List<String> ids) {
    if (raft == null || ids.isEmpty() || !raft.acceptsProposals()) {
      return null;
    }
    String chosen =
        raft.status().followers().stream()
            .filter(follower -> follower.fitToLead() && ids.contains(follower.id()))
            .filter(
                follower ->
                    latencyMonitor.isUndialable(options.self().id())
                        || !latencyMonitor.isUndialable(follower.id()))
            .min(
                Comparator.comparing(RaftStatus.FollowerStatus::failedToTakeOver)
                    .thenComparingLong(follower -> -follower.durableIndex()))
            .map(RaftStatus.FollowerStatus::id)
            .orElse(null);
    if (chosen != null) {
      raft.transferLeadership(chosen);
    }
    return chosen;
  }

  /**
   * What this voter's configuration should record: the membership, once that is known to be
   * committed and current. Only a voter that has just confirmed its state is sure not to be
   * replaying an old change.
   */
  public @Nullable Membership membershipToRecord() {
    RaftStatus status = raftStatus();
    return status != null && status.verified() && status.membershipCommitted() && gate().isServing()
        ? status.membership()
        : null;
  }

  /** Says whether the configuration now durably records a membership, or cannot be written. */
  public void onRecorded(Membership membership, boolean written) {
    Raft present = raft != null ? raft : suspended;
    if (present != null) {
      present.onConfigured(membership.getVotersAdded(), written);
    }
  }

  /** The term in which this voter leads, or 0. */
  public long leadingTerm() {
    return raft != null && raft.isLeader() ? raft.term() : 0;
  }

  /** Null while the voter takes no part in Raft. */
  public @Nullable RaftStatus raftStatus() {
    return raft == null ? null : raft.status();
  }

  @Override
  public void onMessage(Peer from, boolean fromVoter, PeerMessage message) {
    if (!parts.fence().admits(from, fromVoter, message)) {
      return;
    }
    if (raft != null && fromVoter) {
      if (message.hasRaft()) {
        clocks.onMessage(from, message);
        raft.onMessage(from, message.getRaft());
      } else if (message.hasPing()) {
        latencyMonitor.onPing(from, message.getPing());
      } else if (message.hasPong()) {
        clocks.onMessage(from, message);
        latencyMonitor.onPong(from, message.getPong());
      } else if (message.getCatchUp().hasRequest()) {
        // Without a leader, the voter that is catching up may be alone in knowing of this commit.
        learnCommitted(raft, message.getCatchUp().getRequest().getAtLeast());
      }
    } else if (fromVoter && message.hasRaft()) {
      onCalledWhileCopying(from, message.getRaft());
    }
    Raft hearing = raft != null ? raft : attendance.raft();
    if (hearing != null && message.hasRelay()) {
      reportListeners(hearing, from, fromVoter, message);
    }
    parts.onMessage(from, fromVoter, message);
  }

  @Override
  public void onArriving(Peer from, long bytes) {
    if (raft != null) {
      raft.onArriving(from, bytes);
    }
    super.onArriving(from, bytes);
  }

  @Override
  public void onDisconnected(Peer peer) {
    if (raft != null) {
      raft.onDisconnected(peer);
    }
    parts.tree().onDisconnected(peer);
  }

  /** Says whether this machine is short of processor time. It affects only who asks in a check. */
  public void setBusy(boolean busy) {
    parts.checks().setBusy(busy);
  }

  /** Says what share of its packets this machine loses. It affects only who leads and relays. */
  public void setLoss(LossRange loss) {
    latencyMonitor.setLoss(loss);
  }

  /** Says whether a voter answered a new connection. It affects only who leads. */
  public void onDialled(String id, boolean answered) {
    latencyMonitor.onDialled(id, answered);
  }

  /** Says whether other programs fill this machine's cores. It affects only who leads. */
  public void setCpuContended(boolean contended) {
    latencyMonitor.setCpuContended(contended);
  }

  @Override
  public long poll() {
    long raftAt = raft == null ? attendance.poll() : pollRaft(raft);
    if (raft == null && !syncingToJoin && !applier.needsCheckpoint()) {
      syncingToJoin = true;
      host.log().sync(this::joinRaft);
    }
    ReadChecks checks = parts.checks();
    checks.route(null, CheckRoute.VOTERS);
    checks.send(host.clock().nanos());
    if (raft != null) {
      learnCommitted(raft, checks.newestAnswer());
    }
    applier.onLeading(raft != null && raft.isLeader() ? raft.membership() : null);
    return Math.min(raftAt, parts.poll());
  }

  @Override
  ReplicaParts parts() {
    return parts;
  }

  private long pollRaft(Raft active) {
    active.holdBack(unapplied.isFull());
    long deadline = active.poll();
    latencyMonitor.setShortOfSpace(applier.space().isShort());
    long lookAt =
        latencyMonitor.poll(
            active,
            host.log().last().getIndex(),
            applier.applied().getPosition().getIndex(),
            active.isLeader() && writesWaiting.getAsBoolean(),
            writeReads);
    proposals.poll(active, applier.applied().getPosition().equals(host.log().last()));
    publish(
        new RaftView(
            active.term(), active.leader(), active.membership(), host.log().last().getTerm()));
    Position committed = active.checkpointNeeded();
    if (committed != null) {
      parts.catchUp().restartLogAt(committed);
      if (applier.needsCheckpoint()) {
        active.suspend();
        suspended = active;
        raft = null;
      }
    }
    return Math.min(deadline, lookAt);
  }

  private void publish(RaftView view) {
    if (!view.equals(published)) {
      published = view;
      String leaderId = view.leader() == null ? "" : view.leader().id();
      voters.learn(view.term(), leaderId, view.membership(), view.logTerm());
      clocks.setVoters(view.membership());
      parts.tree().reportSoon();
    }
  }

  private void joinRaft() {
    syncingToJoin = false;
    voters.setCaller(null);
    unapplied.allowForSpool();
    StateMetadata stateMetadata = applier.applied();
    if (suspended == null) {
      raft = newRaft(stateMetadata);
    } else {
      suspended.resume(stateMetadata);
      raft = suspended;
      suspended = null;
    }
  }

  private Raft newRaft(StateMetadata stateMetadata) {
    return new Raft(
        options,
        host.clock(),
        host.random(),
        clocks.stamping(parts.fence()),
        host.log(),
        store,
        stateMetadata);
  }

  private void onCalledWhileCopying(Peer from, RaftMessage message) {
    if (message.hasHeartbeat() || message.hasVoteRequest()) {
      voters.setCaller(from);
    }
    if (!syncingToJoin && attendance.isCalledBy(message, suspended)) {
      if (suspended == null) {
        suspended = newRaft(attendance.stateAtBase());
      }
      attendance.begin(suspended);
    }
    attendance.onMessage(from, message);
  }

  /** A listener tells where its log ends when it asks to be fed, and in the directory. */
  private static void reportListeners(
      Raft active, Peer from, boolean fromVoter, PeerMessage message) {
    RelayMessage relay = message.getRelay();
    if (relay.hasFollow() && !fromVoter && !relay.getFollow().getLeftBehind()) {
      active.onListener(from.id(), message.getHistory().getId(), relay.getFollow().getLast());
    }
    for (NodeInfo node : relay.getSubtree().getNodesList()) {
      if (node.hasLast()) {
        active.onListener(node.getId(), node.getLastHistoryId(), node.getLast());
      }
    }
  }

  private static void learnCommitted(Raft active, Position commit) {
    if (commit.getIndex() > active.commitIndex()) {
      active.learnCommitted(commit.getIndex(), commit.getHash());
    }
  }

  private ProbeTarget.@Nullable State probeState() {
    if (raft == null) {
      return null;
    }
    ProbeTarget.Leadership leadership =
        raft.hasCommittedInTerm()
            ? new ProbeTarget.Leadership(
                host.log().positionAt(raft.commitIndex()), raft.membership())
            : null;
    return new ProbeTarget.State(raft.term(), raft.incarnation(), leadership);
  }

  private final class VoterProgress implements LocalProgress {
    @Override
    public NodeInfo.Role role() {
      if (raft != null && raft.isLeader()) {
        return NodeInfo.Role.LEADER;
      }
      return raft != null && raft.isCampaigning()
          ? NodeInfo.Role.CANDIDATE
          : NodeInfo.Role.FOLLOWER;
    }

    @Override
    public long commitIndex() {
      return raft == null ? appliedIndex() : raft.commitIndex();
    }

    @Override
    public long appliedIndex() {
      return applier.applied().getPosition().getIndex();
    }

    @Override
    public @Nullable History committedHistory() {
      Raft present = raft != null ? raft : suspended;
      if (present != null) {
        return present.keptHistory();
      }
      return store.initial().hasHistory() ? store.initial().getHistory() : null;
    }

    @Override
    public long distanceNanos() {
      return latencyMonitor.distanceNanos();
    }

    @Override
    public boolean needsParent() {
      return needsCheckpoint() && !attendance.isOn();
    }

    @Override
    public boolean needsCheckpoint() {
      return applier.needsCheckpoint();
    }
  }
}
