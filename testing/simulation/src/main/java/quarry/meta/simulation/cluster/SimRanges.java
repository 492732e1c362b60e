package quarry.meta.simulation.cluster;

import java.util.List;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.requests.ranges.RangeOwnership;
import quarry.meta.requests.ranges.RangePlanner;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/**
 * Stands in for a node's thread for key ranges. A range has about one key, so maps keep changing.
 */
final class SimRanges {
  private static final long PERIOD_NANOS = 200 * World.MILLIS;

  private final World world;
  private final Node node;
  private final RandomGenerator random;
  private final RangeOwnership ownership;
  private final RangePlanner planner;

  SimRanges(Cluster cluster, Node node, RandomGenerator random) {
    this.world = cluster.world();
    this.node = node;
    this.random = random;
    this.ownership =
        new RangeOwnership(node.machine().id(), cluster.setup().zoneOf(node.machine().id()));
    this.planner = new RangePlanner(1, random, this::log, node.machine().clock().nanos());
  }

  void start() {
    node.process().after(PERIOD_NANOS, this::update);
  }

  void describe(Directory.Builder directory) {
    ownership.describe(directory, random);
  }

  void onRead(Call call) {
    ownership.onRead(call, random);
    hitIf(call.request().hasReadKeyRanges(), Probe.RANGES_FETCHED);
  }

  /** Writes and faults fall between the steps of a revision. */
  private void update() {
    Replica replica = node.replica();
    long now = node.machine().clock().nanos();
    List<NodeInfo> listeners = node.servingListeners();
    boolean isServing = replica.status().self().getServing();
    replica.onRanges(ownership.update(node.namespace(), listeners, isServing, now));
    if (ownership.routedRanges() > 0 && ownership.tableForProxy().length == 0) {
      throw new IllegalStateException("reads are routed, but the proxy is told of no owners");
    }
    node.state().preload();
    hitIf(ownership.keptRanges() > 0, Probe.RANGES_KEPT);
    boolean isRevising = node.isLeading() && planner.step(node.namespace(), listeners, now);
    node.process().after(isRevising ? 5 * World.MILLIS : PERIOD_NANOS, this::update);
  }

  private void log(SettingsEdit edit) {
    node.writePath()
        .changeSettings(
            "", edit, reply -> hitIf(reply.getError() == ErrorCode.OK, Probe.RANGES_REVISED));
  }

  private void hitIf(boolean isReached, Probe probe) {
    if (isReached) {
      world.hit(probe, node.machine().id());
    }
  }
}
