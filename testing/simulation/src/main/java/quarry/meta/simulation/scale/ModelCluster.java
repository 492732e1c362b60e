package quarry.meta.simulation.scale;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.protocol.Zones;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/** Five voters, their listeners, and the load on them. */
final class ModelCluster {
  private static final long STEP_NANOS = 10 * World.MILLIS;

  private final Model model;
  private final StoreSize store;
  private final World world;
  private final RandomGenerator random;
  private final ModelNetwork network;
  private final List<Peer> voterPeers;
  private final List<ModelNode> voters = new ArrayList<>();
  private final List<ModelNode> listeners = new ArrayList<>();
  private final Histogram readMicros = new Histogram(3);
  private final Histogram writeMicros = new Histogram(3);
  private long acknowledgedIndex;
  private long refusedReads;

  ModelCluster(Model model, long seed) {
    this(model, StoreSize.SMALL, seed);
  }

  ModelCluster(Model model, StoreSize store, long seed) {
    this.store = store;
    this.model = model;
    this.world = new World(seed, null);
    world.scaleEventLimit(1 + model.listeners());
    this.random = world.dice().fork();
    this.network = new ModelNetwork(world, model);
    this.voterPeers =
        IntStream.rangeClosed(1, Model.VOTERS).mapToObj(n -> peer("voter-" + n)).toList();
    voterPeers.forEach(peer -> voters.add(start(peer, voterPeers, true, model.voterChildren(), 0)));
    runUntil(() -> voters.stream().anyMatch(ModelNode::isLeading), 10 * World.SECONDS);
  }

  World world() {
    return world;
  }

  StoreSize store() {
    return store;
  }

  ModelNetwork network() {
    return network;
  }

  ModelNode leader() {
    return voters.stream().filter(ModelNode::isLeading).findFirst().orElseThrow();
  }

  List<ModelNode> voters() {
    return voters;
  }

  /** Those that are alive. */
  List<ModelNode> listeners() {
    return listeners.stream().filter(ModelNode::isAlive).toList();
  }

  /** Starts every listener at once, empty, and knowing only the voters' addresses. */
  void startListeners() {
    startListenersExcept(0);
  }

  /** Starts ordinary listeners until the model lacks only so many. */
  void startListenersExcept(int count) {
    startListeners(model.listeners() - listeners.size() - count, model.listenerChildren());
  }

  /** Starts some more, each of which feeds so many, and returns them. */
  List<ModelNode> startListeners(int count, int maxChildren) {
    return startListeners(count, maxChildren, model.paceMillis());
  }

  List<ModelNode> startListeners(int count, int maxChildren, long paceMillis) {
    int first = listeners.size();
    List<Peer> seeds = voterPeers.stream().map(voter -> new Peer("", voter.address())).toList();
    for (int n = first + 1; n <= first + count; n++) {
      listeners.add(start(peer("listener-" + n), seeds, false, maxChildren, paceMillis));
    }
    return List.copyOf(listeners.subList(first, first + count));
  }

  /** Starts the writes, and the listeners only once the voters have compacted their logs. */
  void startListenersBehindTheLog(long limitNanos) {
    startWrites();
    runUntil(
        () -> voters.stream().allMatch(v -> v.replica().status().logBaseIndex() > 0), limitNanos);
    startListeners();
  }

  void startWrites() {
    write(ByteString.copyFrom(new byte[store.writesPerEntry() * model.bytesPerWrite()]));
  }

  void startReads() {
    if (listeners.isEmpty()) {
      return;
    }
    ModelNode target = listeners.get(random.nextInt(listeners.size()));
    if (target.isAlive()) {
      target.read();
    }
    world.after(
        (long) (random.nextExponential() * World.SECONDS / model.readsPerSecond()),
        this::startReads);
  }

  /** Returns how long it took. */
  long runUntil(BooleanSupplier condition, long limitNanos) {
    long start = world.now();
    while (!condition.getAsBoolean()) {
      Violation.unless(world.now() - start < limitNanos, "progress", () -> "the model is stuck");
      world.runFor(STEP_NANOS);
    }
    return world.now() - start;
  }

  /** Returns how long it takes until every listener has answered a read that arrived after now. */
  long runUntilAllAnswer(long limitNanos) {
    long start = world.now();
    return runUntil(() -> listeners().stream().allMatch(l -> l.lastServedAt() > start), limitNanos);
  }

  long runUntilAllServe(long limitNanos) {
    return runUntil(
        () -> listeners().stream().allMatch(l -> l.replica().gate().isServing()), limitNanos);
  }

  /** Runs for a while, and returns what happened in that time. */
  Measurement measure(long nanos) {
    readMicros.reset();
    writeMicros.reset();
    ModelNode leader = leader();
    long refusedBefore = refusedReads;
    long bytesBefore = leader.sentBytes();
    long cpuBefore = leader.cpuNanos();
    long checksBefore = checksStarted();
    long messagesBefore = messagesReceived();
    long[] listenerCpuBefore = listeners.stream().mapToLong(ModelNode::cpuNanos).toArray();
    world.runFor(nanos);
    return new Measurement(
        readMicros.copy(),
        writeMicros.copy(),
        refusedReads - refusedBefore,
        checksStarted() - checksBefore,
        (messagesReceived() - messagesBefore)
            * World.SECONDS
            / nanos
            / Math.max(1, listeners.size()),
        (leader.sentBytes() - bytesBefore) * World.SECONDS / nanos,
        (leader.cpuNanos() - cpuBefore) / (double) nanos,
        IntStream.range(0, listeners.size())
            .mapToDouble(i -> (listeners.get(i).cpuNanos() - listenerCpuBefore[i]) / (double) nanos)
            .max()
            .orElse(0),
        listeners().stream().mapToInt(l -> l.replica().status().self().getDepth()).max().orElse(0));
  }

  long acknowledgedIndex() {
    return acknowledgedIndex;
  }

  void written(long index, long proposedAt) {
    acknowledgedIndex = index;
    writeMicros.recordValue(asSeenByClient(world.now() - proposedAt));
  }

  void served(long waitedNanos) {
    readMicros.recordValue(asSeenByClient(waitedNanos));
  }

  void refused() {
    refusedReads++;
  }

  private long asSeenByClient(long nanos) {
    return (nanos + network.oneWayNanos() + network.oneWayNanos()) / World.MICROS;
  }

  private long messagesReceived() {
    return listeners.stream().mapToLong(ModelNode::messagesReceived).sum();
  }

  private long checksStarted() {
    return listeners.stream().mapToLong(l -> l.replica().gate().ticket()).sum();
  }

  private void write(ByteString payload) {
    voters.stream().filter(ModelNode::isLeading).forEach(leader -> leader.write(payload));
    world.after(
        World.SECONDS * store.writesPerEntry() / Model.WRITES_PER_SECOND, () -> write(payload));
  }

  private ModelNode start(
      Peer self, List<Peer> seeds, boolean voter, int maxChildren, long paceMillis) {
    ReplicaSettings settings =
        new ReplicaSettings(
            self,
            seeds,
            Model.RETENTION_BYTES,
            Duration.ofSeconds(2),
            maxChildren,
            1,
            model.checkpointBytesPerSecond(),
            ReplicaSettings.DEFAULT_BATCH_BYTES,
            Duration.ofMillis(paceMillis),
            ReplicaSettings.DEFAULT_PROBES_PER_SECOND,
            Zones.NONE,
            0);
    ModelNode node = new ModelNode(this, settings, voter, model.machines(voter));
    network.attach(node);
    return node;
  }

  private static Peer peer(String id) {
    return new Peer(id, id + ":7100");
  }
}
