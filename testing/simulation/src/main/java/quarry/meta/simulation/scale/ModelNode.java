package quarry.meta.simulation.scale;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.ListenerReplica;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Replica;
import quarry.meta.consensus.ReplicaEvents;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.VoterReplica;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.raft.RaftOptions;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.disk.Drive;
import quarry.meta.simulation.disk.SimLog;
import quarry.meta.simulation.disk.SimVoterStore;
import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/** A production replica on a core thread that pays for every message, with reads at its gate. */
final class ModelNode implements ReplicaEvents {
  private static final int CACHED_ENTRIES = 2_000;
  private static final long WAKE_NANOS = 20 * World.MICROS;

  private record Read(long ticket, long arrivedAt, long committedAtArrival) {}

  private record Route(Peer to, Lane lane) {}

  private final ModelCluster cluster;
  private final World world;
  private final Peer peer;
  private final Machines machine;
  private final SimProcess process;
  private final ModelState state;
  private final Replica replica;
  private final Deque<Read> parked = new ArrayDeque<>();
  private final Set<Route> usedInTurn = new HashSet<>();
  private boolean refusesConnections;
  private long epoch;

  /** The work of the current turn of the core thread. */
  private long turnNanos;

  /** Work of other threads on the same core, which follows the turn. */
  private long otherNanos;

  private long stallNanos;
  private long handshakes;
  private long cpuNanos;
  private long sentBytes;
  private long messagesReceived;
  private long lastServedAt;

  ModelNode(ModelCluster cluster, ReplicaSettings settings, boolean voter, Machines machine) {
    this.machine = machine;
    this.cluster = cluster;
    this.world = cluster.world();
    this.peer = settings.self();
    MachineClock clock = new MachineClock(world, Model.DRIFT_DIVISOR);
    this.process = new SimProcess(world, clock, WAKE_NANOS);
    this.state = new ModelState(world, process, this::chargeOtherThread);
    Drive drive =
        new Drive(
            world,
            peer.id(),
            process,
            new Disk(world, peer.id()),
            Model.SYNC_NANOS,
            () -> FormatLevel.NEWEST);
    Log log = new SimLog(drive, CACHED_ENTRIES, _ -> {}, _ -> {});
    Host host = new Host(clock, world.dice().fork(), this::send, log, state, state, this);
    this.replica =
        voter
            ? new VoterReplica(
                settings,
                host,
                new SimVoterStore(drive),
                RaftOptions.defaults(peer, settings.seeds(), 0, false))
            : new ListenerReplica(settings, host);
    process.start(this::poll);
    watchLoad();
    if (machine.stallEveryNanos() > 0) {
      stallNowAndThen(world.dice().fork());
    }
  }

  static long wireBytes(PeerMessage message) {
    return (long) message.getSerializedSize() + Model.MESSAGE_OVERHEAD_BYTES;
  }

  Peer peer() {
    return peer;
  }

  Replica replica() {
    return replica;
  }

  boolean isVoter() {
    return replica instanceof VoterReplica;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  boolean isLeading() {
    return epoch != 0 && isAlive();
  }

  boolean refusesConnections() {
    return refusesConnections;
  }

  long cpuNanos() {
    return cpuNanos;
  }

  long messagesReceived() {
    return messagesReceived;
  }

  long sentBytes() {
    return sentBytes;
  }

  /** When the newest read that it has answered arrived. */
  long lastServedAt() {
    return lastServedAt;
  }

  /** Ends the process. Its connections close, unless the whole machine has gone. */
  void kill(boolean machine) {
    process.kill();
    refusesConnections = !machine;
    if (!machine) {
      cluster.network().close(this);
    }
  }

  long handshakes() {
    return handshakes;
  }

  void shakeHands() {
    handshakes++;
    process.run(() -> otherNanos += machine.handshakeNanos());
  }

  void receive(ModelNode from, PeerMessage message, boolean ownPacket) {
    process.run(
        () -> {
          messagesReceived++;
          charge(message, ownPacket);
          replica.onMessage(from.peer, from.isVoter(), message);
        });
  }

  void disconnected(Peer other) {
    process.run(() -> replica.onDisconnected(other));
  }

  void write(ByteString payload) {
    long proposedAt = world.now();
    if (replica instanceof VoterReplica voter) {
      process.run(() -> voter.propose(epoch, payload, index -> cluster.written(index, proposedAt)));
    }
  }

  /** On a request thread, so it does not wait for the core thread. */
  void read() {
    ReadGate gate = replica.gate();
    long ticket = gate.ticketFor(ReadGate.LINEARIZABLE, 0);
    if (gate.judge(ticket, 0) == ReadGate.Verdict.REFUSE) {
      cluster.refused();
      return;
    }
    parked.addLast(new Read(ticket, world.now(), cluster.acknowledgedIndex()));
    if (gate.isFirstToWait(ticket)) {
      process.run(replica::requestCheck);
    }
  }

  @Override
  public void leading(long newEpoch) {
    epoch = newEpoch;
  }

  @Override
  public void notLeading() {
    epoch = 0;
  }

  @Override
  public void readsAdvanced() {
    ReadGate gate = replica.gate();
    while (!parked.isEmpty()) {
      ReadGate.Verdict verdict = gate.judge(parked.getFirst().ticket(), 0);
      if (verdict == ReadGate.Verdict.WAIT) {
        return;
      }
      Read read = parked.removeFirst();
      if (verdict == ReadGate.Verdict.REFUSE) {
        cluster.refused();
      } else {
        Violation.unless(
            state.flushedIndex() >= read.committedAtArrival(),
            "P2 fresh reads",
            () -> peer.id() + " answered without entry " + read.committedAtArrival());
        chargeOtherThread(Model.READ_NANOS);
        lastServedAt = read.arrivedAt();
        cluster.served(world.now() - read.arrivedAt());
      }
    }
  }

  private long poll() {
    long deadline = replica.poll();
    long busyNanos = turnNanos + otherNanos;
    if (busyNanos + stallNanos > 0) {
      process.work(busyNanos + stallNanos);
    }
    cpuNanos += busyNanos;
    turnNanos = 0;
    otherNanos = 0;
    stallNanos = 0;
    usedInTurn.clear();
    return deadline;
  }

  private void watchLoad() {
    long cpuBefore = cpuNanos;
    process.after(
        World.SECONDS,
        () -> {
          replica.onLoad((cpuNanos - cpuBefore) / (double) World.SECONDS);
          watchLoad();
        });
  }

  private void stallNowAndThen(RandomGenerator random) {
    process.after(
        (long) (random.nextExponential() * machine.stallEveryNanos()),
        () -> {
          stallNanos += (long) (random.nextExponential() * machine.stallNanos());
          stallNowAndThen(random);
        });
  }

  private void send(Peer to, Lane lane, PeerMessage message) {
    boolean ownPacket = usedInTurn.add(new Route(to, lane));
    charge(message, ownPacket);
    turnNanos +=
        machine.oneCore() || !message.hasCatchUp()
            ? message.getSerializedSize() * machine.sendByteNanos()
            : 0;
    sentBytes += wireBytes(message);
    cluster.network().send(this, to, lane, message, world.now() + turnNanos, ownPacket);
  }

  /** Checkpoint files are encrypted and copied on another thread. */
  private void charge(PeerMessage message, boolean ownPacket) {
    long bytes = message.hasCatchUp() ? 0 : message.getSerializedSize();
    turnNanos += Model.CPU_NANOS_PER_MESSAGE + bytes * Model.CPU_NANOS_PER_BYTE;
    turnNanos += ownPacket ? machine.packetNanos() : 0;
  }

  private void chargeOtherThread(long nanos) {
    otherNanos += machine.oneCore() ? nanos : 0;
  }
}
