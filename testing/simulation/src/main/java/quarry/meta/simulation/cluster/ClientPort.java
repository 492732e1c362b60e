package quarry.meta.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.simulation.check.BoundedMemory;

/** A node's native port: the product's {@link Budget}, and the connections that draw on it. */
public final class ClientPort {
  private final Cluster cluster;
  private final Node node;
  private final Budget budget;

  /** A closed one stays for as long as it holds anything. */
  private final List<SimSocket> sockets = new ArrayList<>();

  ClientPort(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    this.budget = new Budget(cluster.setup().budget());
  }

  /** Takes a connection that has yet to say who it is. Called while the node's process runs. */
  public SimSocket accept(String address, SimSocket.Caller caller) {
    SimSocket socket = new SimSocket(cluster.world(), node, address, caller);
    sockets.add(socket);
    check();
    return socket;
  }

  public Budget budget() {
    return budget;
  }

  /** Whether no memory is taken, and only open connections are counted. */
  public boolean isAllGivenBack() {
    return budget.usedBytes() == 0
        && budget.connections() == sockets.stream().filter(SimSocket::isOpen).count();
  }

  void check() {
    sockets.removeIf(
        socket -> !socket.isOpen() && socket.requestBytes() + socket.replyBytes() == 0);
    BoundedMemory.check(node.machine().id(), budget.limits(), sockets);
  }
}
