package quarry.meta.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaEvents;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.replica.ListenerReplica;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.WritePath;
import quarry.meta.simulation.check.NoRelayLoop;
import quarry.meta.simulation.disk.Drive;
import quarry.meta.simulation.disk.SimCheckpoints;
import quarry.meta.simulation.disk.SimLog;
import quarry.meta.simulation.disk.SimState;
import quarry.meta.simulation.disk.SimVoterStore;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.World;

/** One run of a node's process, from its start to its death. */
public final class Node {
  private final Cluster cluster;
  private final Machine machine;
  private final PeerTransport transport;
  private final SimProcess process;
  private final SimLog log;
  private final SimVoterStore voterStore;
  private final SimState state;
  private final SimCheckpoints checkpoints;
  private final Configuration configuration;
  private final Replica replica;
  private final WritePort writes;
  private final ReadPort reads;
  private final ClientPort clients;
  private final SimRanges ranges;
  private final List<Runnable> onDeath = new ArrayList<>();

  Node(Cluster cluster, Machine machine, boolean trustDisk) {
    this.cluster = cluster;
    this.machine = machine;
    World world = cluster.world();
    Setup setup = cluster.setup();
    process = new SimProcess(world, machine.clock());
    Drive drive =
        new Drive(world, machine.id(), process, machine.disk(), setup.syncNanosOf(machine.id()));
    voterStore = new SimVoterStore(drive);
    log =
        new SimLog(
            drive,
            setup.cachedEntries(),
            this::onAppended,
            entry -> cluster.checkers().onDurable(machine.id(), entry));
    RandomGenerator random = world.dice().fork();
    long cacheBytes = world.dice().scale(1, 1 << 16);
    NamespaceOptions options =
        new NamespaceOptions(Cluster.ID, cacheBytes, machine.clock()::nanos, random::nextLong);
    state =
        new SimState(
            drive,
            machine.isVoter() ? null : newPool(),
            options,
            entries -> entries.forEach(this::onCommitted));
    checkpoints =
        new SimCheckpoints(
            drive, machine.isVoter(), state, cluster::corruptsChunk, this::onInstalled);
    if (cluster.setup().mixedPaces()) {
      checkpoints.setCores(random.nextBoolean() ? 1 : 4);
      if (!machine.isVoter() && random.nextInt(4) == 0) {
        fitOnlyOneStore();
      }
    }
    configuration = machine.configuration();
    transport = new PeerTransport(cluster, machine);
    replica =
        newReplica(
            new Host(machine.clock(), random, transport, log, state, checkpoints, new Events()),
            trustDisk);
    writes = new WritePort(cluster, this);
    reads = new ReadPort(cluster, this);
    clients = new ClientPort(cluster, this);
    ranges = new SimRanges(cluster, this, random);
    process.start(this::poll);
    if (cluster.routesByRange()) {
      ranges.start();
    }
    varyLoad(random.nextDouble());
    if (machine.isVoter()) {
      new ConfigurationWriter(cluster, this).start();
    }
  }

  /** A run takes five pages, so most pools of a cluster that routes by range are too small. */
  private PagePool newPool() {
    return new PagePool(
        cluster.world().dice().scale(1 << 13, cluster.routesByRange() ? 24 << 10 : 1 << 19));
  }

  /** Often, so that a paced listener goes through all its paces in a short run. */
  private void varyLoad(double load) {
    replica.onLoad(load);
    process.after(World.SECONDS / 4, () -> varyLoad((load + 0.07) % 1));
  }

  public Machine machine() {
    return machine;
  }

  public SimProcess process() {
    return process;
  }

  public Replica replica() {
    return replica;
  }

  public ReadPort reads() {
    return reads;
  }

  public ClientPort clients() {
    return clients;
  }

  /** Leaves a listener no room for a checkpoint beside its store, until it restarts. */
  public void fitOnlyOneStore() {
    checkpoints.fitOnlyOneStore(
        () -> {
          if (process.isAlive()) {
            machine.kill();
            machine.disk().damageState();
            machine.start();
          }
        });
  }

  public SimCheckpoints checkpoints() {
    return checkpoints;
  }

  SimState state() {
    return state;
  }

  public Namespace namespace() {
    return state.namespace();
  }

  /** Only for a node that runs as a voter. */
  public VoterReplica voter() {
    return (VoterReplica) replica;
  }

  /** Null for a listener, and for a voter that is starting or catching up. */
  public @Nullable RaftStatus raftStatus() {
    return machine.isVoter() ? voter().raftStatus() : null;
  }

  public boolean isVerified() {
    RaftStatus status = raftStatus();
    return status != null && status.verified();
  }

  public WritePath writePath() {
    return writes.path();
  }

  /** Whether it is deciding writes. */
  public boolean isLeading() {
    return writes.isLeading();
  }

  /** Takes a client's request. The answer never comes if the process dies first. */
  public void handle(Request request, Consumer<Reply> done) {
    process.run(() -> serve(Call.of(request, done)));
  }

  void serve(Call call) {
    Request request = call.request();
    switch (request.getOperationCase()) {
      case WRITE -> writes.submit(request, call::finish);
      case DISCOVER -> call.finish(Replies.ok(0, directory()));
      default -> {
        ranges.onRead(call);
        reads.submit(call);
      }
    }
  }

  /** Shows the checkers the entries up to a committed index that they have not seen. */
  public void reportCommitted(long index) {
    for (long next = cluster.checkers().history().lastIndex() + 1; next <= index; next++) {
      onCommitted(log.entry(next));
    }
  }

  public void whenDead(Runnable action) {
    onDeath.add(action);
  }

  public void stallDisk(long nanos) {
    log.stall(nanos);
    voterStore.stall(nanos);
  }

  /** Stalls the log alone, so that a voter still answers. */
  public void stallLog(long nanos) {
    log.stall(nanos);
  }

  /** Stalls the disk that holds the configuration. */
  public void stallWatermark(long nanos) {
    voterStore.stallWatermark(nanos);
  }

  /** Stalls the reads on which writes are decided. */
  public void stallReads(long nanos) {
    writes.stallReads(nanos);
  }

  /** Stalls one of the reads on which writes are decided, and lets the others pass. */
  public void stallNextRead(long nanos) {
    writes.stallNextRead(nanos);
  }

  /** Stalls the reads of entries that have left the log's cache. */
  public void stallLogReads(long nanos) {
    log.stallReads(nanos);
  }

  /** Starts to make what is applied durable. */
  public void flush() {
    state.requestFlush();
  }

  public void stallApply(long nanos) {
    state.stall(nanos);
  }

  /** Stalls a listener's background merges, as reads that take its processor do. */
  public void stallMerges(long nanos) {
    state.stallMerges(nanos);
  }

  String describe() {
    ReplicaStatus status = replica.status();
    RaftStatus raft = raftStatus();
    return "%s term %d log %d-%d commit %d | %s | %s"
        .formatted(
            machine.id(),
            status.term(),
            log.base().getIndex(),
            log.last().getIndex(),
            status.commitIndex(),
            PeerTransport.brief(status.self()),
            raft == null ? "" : (raft.verified() ? "" : "unverified ") + raft.obstacle());
  }

  public SimLog log() {
    return log;
  }

  PeerTransport transport() {
    return transport;
  }

  void receive(Machine from, PeerMessage message) {
    process.run(
        () -> {
          reads.onHeardFromPeer();
          replica.onMessage(from.peer(), from.isVoter(), message);
          if (message.getRelay().hasFeeding()) {
            NoRelayLoop.check(machine.id(), cluster::statusOf);
          }
        });
  }

  void onCommitted(Entry entry) {
    cluster.checkers().onCommitted(machine.id(), entry);
  }

  NodeAddress leaderAddress() {
    Peer leader = replica.status().leader();
    return leader == null ? NodeAddress.getDefaultInstance() : address(leader);
  }

  void crash() {
    process.kill();
    log.crash();
    voterStore.crash();
    checkpoints.crash();
    state.crash();
    namespace().close();
    onDeath.forEach(Runnable::run);
  }

  private Replica newReplica(Host host, boolean trustDisk) {
    Setup setup = cluster.setup();
    ReplicaSettings settings =
        setup.replica(machine.peer(), machine.seeds(), machine.isVoter(), machine.namedHistory());
    return machine.isVoter()
        ? new VoterReplica(
            settings,
            host,
            voterStore,
            setup.raft(machine.peer(), configuration, trustDisk, machine.discarded()))
        : new ListenerReplica(settings, host);
  }

  private long poll() {
    long deadline = Math.min(writes.poll(), replica.poll());
    reads.poll();
    return deadline;
  }

  private void onAppended(Entry entry) {
    if (entry.getKind() == Entry.Kind.MEMBERSHIP) {
      cluster.world().hit(Probe.MEMBERSHIP_APPENDED, machine.id());
    }
    cluster.checkers().onAppended(entry);
  }

  private void onInstalled() {
    Probe probe =
        machine.isVoter() ? Probe.VOTER_INSTALLED_CHECKPOINT : Probe.LISTENER_INSTALLED_CHECKPOINT;
    cluster.world().hit(probe, machine.id());
    cluster.checkers().onInstalled(machine.id(), state.stateMetadata().getPosition());
  }

  private Directory directory() {
    ReplicaStatus status = replica.status();
    Directory.Builder directory =
        Directory.newBuilder()
            .setTerm(status.term())
            .setLeader(leaderAddress())
            .setVotersAdded(replica.appliedVotersAdded());
    status.voters().forEach(voter -> directory.addVoters(address(voter)));
    for (NodeInfo info : servingListeners()) {
      directory.addListeners(
          address(new Peer(info.getId(), info.getAddress())).toBuilder().setZone(info.getZone()));
    }
    ranges.describe(directory);
    return directory.build();
  }

  List<NodeInfo> servingListeners() {
    return replica.directory().stream()
        .filter(info -> info.getRole() == NodeInfo.Role.LISTENER && info.getServing())
        .toList();
  }

  private static NodeAddress address(Peer peer) {
    return NodeAddress.newBuilder().setId(peer.id()).setAddress(peer.address()).build();
  }

  private final class Events implements ReplicaEvents {
    @Override
    public void leading(long epoch) {
      writes.lead(epoch);
    }

    @Override
    public void notLeading() {
      writes.stepDown();
    }

    @Override
    public void readsAdvanced() {
      reads.wake();
    }
  }
}
