package quarry.meta.simulation.load;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.check.BoundedMemory;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * Callers that press on one machine's budget: they send too much, too slowly, take no replies, or
 * hoard connections. Among them come a modest caller and another node, who must still be served.
 */
public final class Crowd {
  private static final int MAX_CALLERS = 60;
  private static final int MAX_PADDING_BYTES = 100_000;

  private final World world;
  private final Dice dice;
  private final Machine machine;
  private final Requests requests;
  private final Workload workload;
  private final List<RawCaller> callers = new ArrayList<>();
  private int arrivals;
  private boolean stopped;

  public Crowd(Cluster cluster, Requests requests, Workload workload) {
    this.world = cluster.world();
    this.dice = world.dice();
    this.machine = dice.pick(cluster.inService());
    this.requests = requests;
    this.workload = workload;
  }

  public void start() {
    arrive(dice.scale(10 * World.MILLIS, 200 * World.MILLIS));
  }

  /** No more come, and those that are there mend their manners. */
  public void stop() {
    stopped = true;
    callers.forEach(Crowd::behave);
  }

  public boolean isAnswered() {
    return callers.stream().noneMatch(RawCaller::isWaiting);
  }

  private void arrive(long meanGapNanos) {
    if (stopped || arrivals == MAX_CALLERS) {
      return;
    }
    Node node = machine.node();
    if (node != null && node.process().isRunning()) {
      String address = "caller" + arrivals++;
      switch (dice.between(0, 9)) {
        case 0 -> hoardConnections(node, address);
        case 1 -> connectAsNode(node, address);
        case 2, 3 -> beModest(new RawCaller(node, address));
        default -> beGreedy(new RawCaller(node, address));
      }
    }
    world.after(dice.around(meanGapNanos), () -> arrive(meanGapNanos));
  }

  private void hoardConnections(Node node, String address) {
    boolean greets = dice.chance(0.5);
    for (int i = node.clients().budget().limits().connections(); i >= 0; i--) {
      RawCaller caller = new RawCaller(node, address);
      if (!greets || caller.greet()) {
        world.after(dice.around(World.SECONDS), caller.socket()::hangUp);
      }
    }
  }

  private void connectAsNode(Node node, String address) {
    RawCaller peer = new RawCaller(node, address);
    Violation.unless(
        peer.socket().budget().admitPeer(), BoundedMemory.NAME, () -> "a node was turned away");
    peer.socket().hangUp();
  }

  /** One stat at a time fits a connection's allowance, which nobody can take away. */
  private void beModest(RawCaller caller) {
    if (!caller.greet()) {
      return;
    }
    callers.add(caller);
    caller.add(
        requests.stat(),
        reply ->
            Violation.unless(
                reply.getCause() != Cause.OVERLOADED,
                BoundedMemory.NAME,
                () -> "a modest caller was refused"));
    caller.sendAll();
    world.after(
        dice.around(World.SECONDS),
        () -> {
          Violation.unless(
              !caller.isEvicted(), BoundedMemory.NAME, () -> "a modest caller was closed");
          caller.socket().hangUp();
        });
  }

  private void beGreedy(RawCaller caller) {
    if (!caller.greet()) {
      return;
    }
    callers.add(caller);
    if (dice.chance(0.5)) {
      caller.socket().setWindow(dice.scale(1, 10_000));
    }
    double padded = dice.pick(List.of(0.0, 0.1, 0.5));
    for (long i = dice.scale(1, 40); i > 0; i--) {
      addRequest(caller, dice.chance(padded) ? (int) dice.scale(1_000, MAX_PADDING_BYTES) : 0);
    }
    sendInPieces(caller, dice.between(1, 20), (int) dice.scale(16, 1 << 20));
    world.after(
        dice.scale(10 * World.MILLIS, 4 * World.SECONDS),
        dice.chance(0.3) ? caller.socket()::hangUp : () -> behave(caller));
  }

  private void addRequest(RawCaller caller, int paddingBytes) {
    if (dice.chance(0.1)) {
      Request put = workload.putOrCreateBucket();
      caller.add(put, workload.checked(put, this::onReply));
    } else {
      Request read = dice.chance(0.1) ? requests.largeStatMany() : requests.anyRead(0);
      caller.add(read.toBuilder().setCaller("x".repeat(paddingBytes)).build(), this::onReply);
    }
  }

  private void sendInPieces(RawCaller caller, int pieces, int bytes) {
    if (pieces > 0) {
      caller.send(bytes);
      world.after(dice.around(20 * World.MILLIS), () -> sendInPieces(caller, pieces - 1, bytes));
    }
  }

  private void onReply(Reply reply) {
    if (reply.getCause() == Cause.OVERLOADED) {
      world.hit(Probe.CALLER_REFUSED, machine.id());
    }
  }

  private static void behave(RawCaller caller) {
    caller.socket().setWindow(Long.MAX_VALUE);
    caller.sendAll();
  }
}
