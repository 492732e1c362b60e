package quarry.meta.simulation.scale;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.simulation.world.World;

/**
 * Connections that keep their order and lose nothing, between machines that each send at a limited
 * rate. Checkpoint files yield to other traffic, as small flows do under fair queueing.
 */
final class ModelNetwork {
  private record Connection(ModelNode from, ModelNode to, Lane lane) {}

  /** One machine's way out. */
  private static final class Port {
    long freeAt;
    long bulkFreeAt;
  }

  private final World world;
  private final RandomGenerator random;
  private final int linkMbit;
  private final Dialling dialling;
  private final Map<String, ModelNode> nodes = new HashMap<>();
  private final Map<ModelNode, Port> ports = new HashMap<>();
  private final Map<Connection, Long> lastArrivals = new LinkedHashMap<>();

  ModelNetwork(World world, Model model) {
    this.world = world;
    this.random = world.dice().fork();
    this.linkMbit = model.linkMbit();
    this.dialling = new Dialling(world, model.firstContactMillis() * World.MILLIS);
  }

  void attach(ModelNode node) {
    nodes.put(node.peer().address(), node);
    ports.put(node, new Port());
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
    Port port = Objects.requireNonNull(ports.get(from));
    long wireNanos = ModelNode.wireBytes(message) * Byte.SIZE * 1_000L / linkMbit;
    long sentAt;
    if (lane == Lane.BULK) {
      port.bulkFreeAt = Math.max(port.bulkFreeAt, readyAt) + wireNanos;
      sentAt = port.bulkFreeAt;
    } else {
      port.bulkFreeAt += wireNanos;
      port.freeAt = Math.max(port.freeAt, readyAt) + wireNanos;
      sentAt = port.freeAt;
    }
    long arrival =
        lastArrivals.merge(
            new Connection(from, to, lane), Math.max(sentAt, openAt) + oneWayNanos(), Math::max);
    world.after(arrival - world.now(), () -> to.receive(from, message, ownPacket));
  }

  /** Tells every machine that has sent to a dead process that its connection has closed. */
  void close(ModelNode dead) {
    for (Connection connection : lastArrivals.keySet()) {
      if (connection.to().equals(dead)) {
        world.after(oneWayNanos(), () -> connection.from().disconnected(dead.peer()));
      }
    }
  }
}
