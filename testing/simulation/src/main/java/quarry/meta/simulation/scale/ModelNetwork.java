package quarry.meta.simulation.scale;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.simulation.world.Network;
import quarry.meta.simulation.world.World;

/**
 * The model's connections, over the simulator's {@link Network} in calm weather. Checkpoint files
 * yield to other traffic.
 */
final class ModelNetwork {
  private static final List<Lane> LANES = List.of(Lane.values());

  private record Connection(ModelNode from, ModelNode to, Lane lane) {}

  private final World world;
  private final RandomGenerator random;
  private final Network network;
  private final long linkBytesPerSecond;
  private final Dialling dialling;
  private final Map<String, ModelNode> nodes = new HashMap<>();
  private final Map<ModelNode, Integer> hosts = new HashMap<>();
  private final Set<Connection> connections = new LinkedHashSet<>();

  ModelNetwork(World world, Model model) {
    this.world = world;
    this.random = world.dice().fork();
    this.network = new Network(world, this::oneWayNanos, Model.VOTERS + model.listeners());
    this.linkBytesPerSecond = model.linkMbit() * 1_000_000L / Byte.SIZE;
    this.dialling = new Dialling(world, model.firstContactMillis() * World.MILLIS);
  }

  void attach(ModelNode node) {
    nodes.put(node.peer().address(), node);
    hosts.put(node, network.addHost());
    network.setLinkSpeed(hostOf(node), linkBytesPerSecond);
  }

  long oneWayNanos() {
    return Model.LEAST_ONE_WAY_NANOS + (long) (random.nextExponential() * Model.MEAN_JITTER_NANOS);
  }

  /** Sends a message that will be ready at the given time. */
  void send(
      ModelNode from, Peer peer, Lane lane, PeerMessage message, long readyAt, boolean ownPacket) {
    ModelNode to = Objects.requireNonNull(nodes.get(peer.address()));
    if (to.refusesConnections()) {
      world.after(2 * oneWayNanos(), () -> from.disconnected(peer));
      return;
    }
    long openAt = dialling.openAt(from, to, lane);
    if (openAt == Dialling.NEVER) {
      return;
    }
    connections.add(new Connection(from, to, lane));
    network.carry(
        hostOf(from),
        hostOf(to),
        LANES.indexOf(lane),
        ModelNode.wireBytes(message),
        new Network.Departure(readyAt, openAt, lane == Lane.BULK),
        () -> to.receive(from, message, ownPacket));
  }

  /** Tells every machine that has sent to a dead process that its connection has closed. */
  void close(ModelNode dead) {
    for (Connection connection : connections) {
      if (connection.to().equals(dead)) {
        world.after(oneWayNanos(), () -> connection.from().disconnected(dead.peer()));
      }
    }
  }

  private int hostOf(ModelNode node) {
    return Objects.requireNonNull(hosts.get(node));
  }
}
