package quarry.meta.simulation.load;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.Call;
import quarry.meta.client.routing.ClusterIdentity;
import quarry.meta.client.routing.Dispatcher;
import quarry.meta.client.routing.Network;
import quarry.meta.client.routing.RoutingOptions;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.SimSocket;
import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.World;

/** The production client's routing and retries, on a host of its own or inside a node. */
public final class SimClient {
  /** Client traffic keeps its order apart from the three lanes between nodes. */
  private static final int LANE = 3;

  private final Cluster cluster;
  private final int host;
  private final SimProcess process;
  private final Dispatcher dispatcher;
  private double breakChance;
  private double holdChance;

  public SimClient(Cluster cluster) {
    this(cluster, cluster.network().addHost(), new MachineClock(cluster.world()));
  }

  /** The one through which a node forwards writes. */
  public SimClient(Cluster cluster, Node node) {
    this(cluster, node.machine().host(), node.machine().clock());
    node.whenDead(process::kill);
  }

  private SimClient(Cluster cluster, int host, MachineClock clock) {
    this.cluster = cluster;
    this.host = host;
    World world = cluster.world();
    process = new SimProcess(world, clock);
    List<String> seeds = cluster.machines().stream().map(Machine::id).toList();
    dispatcher =
        new Dispatcher(
            new RoutingOptions(
                seeds,
                List.of(),
                RoutingOptions.DEFAULT_MAX_LISTENERS,
                1,
                true,
                cluster.setup().zoneOf("host" + host)),
            new ClusterIdentity(),
            Connection::new,
            clock::nanos,
            world.dice().fork());
    process.start(() -> clock.nanos() + dispatcher.poll());
  }

  /** Sets the chance that a connection breaks just as a request has arrived. */
  public void setBreakChance(double chance) {
    breakChance = chance;
  }

  /** Sets the chance that the network holds a write for seconds, even past its connection's end. */
  public void setHoldChance(double chance) {
    holdChance = chance;
  }

  public void send(Request request, long timeoutNanos, Consumer<Reply> done) {
    Call call =
        new Call(request, timeoutNanos) {
          @Override
          protected void complete(Reply reply, String address) {
            cluster.world().after(0, () -> done.accept(reply));
          }
        };
    process.run(() -> dispatcher.submit(call));
  }

  /** A connection belongs to the process that accepted it. */
  private final class Connection implements Network.Connection, SimSocket.Caller {
    private final Machine machine;
    private final Network.Events events;
    private @Nullable Node node;
    private @Nullable SimSocket socket;
    private boolean closed;

    Connection(String address, Network.Events events) {
      this.machine = cluster.machine(address);
      this.events = events;
      toNode(this::accept);
    }

    @Override
    public void send(long id, Request request) {
      World world = cluster.world();
      Runnable delivery = () -> toNode(() -> receive(id, request));
      if (request.hasWriteId() && holdChance > 0 && world.dice().chance(holdChance)) {
        world.after(world.dice().scale(World.SECONDS / 2, 7 * World.SECONDS), delivery);
      } else {
        delivery.run();
      }
    }

    @Override
    public void close() {
      closed = true;
      hangUp();
    }

    @Override
    public void onReply(Reply reply) {
      toClient(() -> events.onReply(reply));
    }

    @Override
    public void onEvicted() {
      reset();
    }

    private void hangUp() {
      if (socket != null) {
        cluster.world().after(0, socket::hangUp);
      }
    }

    /** Returns false if the node has no room for the connection. */
    private boolean open(Node at) {
      socket = at.clients().accept("host" + host, this);
      boolean admitted = socket.budget().admitClient("");
      if (closed || !admitted) {
        hangUp();
      }
      return admitted;
    }

    private void greet(Node at) {
      if (open(at)) {
        int votersAdded = at.replica().votersAdded();
        toClient(
            () -> {
              events.onGrowth(0, votersAdded);
              events.onOpen(Cluster.ID, machine.id());
            });
      } else {
        reset();
      }
    }

    /** A request that was under way may still arrive after its sender has closed. */
    private void deliver(Node at, ByteBuf frame) {
      if (closed && (socket == null || !socket.isOpen())) {
        open(at);
      }
      if (socket == null || !socket.isOpen()) {
        reset();
      } else {
        socket.deliver(frame);
      }
    }

    private void accept() {
      node = machine.node();
      if (node == null) {
        reset();
      } else {
        node.whenDead(() -> cluster.world().after(0, this::reset));
        Node at = node;
        at.process().run(() -> greet(at));
      }
    }

    private void receive(long id, Request request) {
      if (node == null || !node.process().isAlive()) {
        reset();
        return;
      }
      if (cluster.world().dice().chance(breakChance)) {
        reset();
      }
      Node at = node;
      at.process().run(() -> deliver(at, SimSocket.frame(id, request)));
    }

    private void reset() {
      if (machine.isPowered()) {
        toClient(
            () -> {
              close();
              events.onClosed("reset");
            });
      }
    }

    private void toNode(Runnable delivery) {
      cluster.network().carryOnce(host, machine.host(), LANE, delivery);
    }

    private void toClient(Runnable event) {
      Runnable unlessClosed =
          () -> {
            if (!closed) {
              event.run();
            }
          };
      cluster.network().carryOnce(machine.host(), host, LANE, () -> process.run(unlessClosed));
    }
  }
}
