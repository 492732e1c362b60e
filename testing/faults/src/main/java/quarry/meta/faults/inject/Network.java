package quarry.meta.faults.inject;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import quarry.meta.protocol.Addresses;

/**
 * A loopback proxy in front of each node. A cut holds bytes back rather than drop them, as TCP
 * does, so healing either delivers them late or breaks their connections. Thread-safe.
 */
public final class Network implements AutoCloseable {
  /** The name of every caller that is not a node. */
  public static final String CLIENTS = "clients";

  private static final Duration POLL = Duration.ofMillis(5);

  /** What befalls the bytes that go from one name to another. Compared by identity. */
  public static final class Rule {
    private final BiPredicate<String, String> covers;
    private final Duration delay;

    private Rule(BiPredicate<String, String> covers, Duration delay) {
      this.covers = covers;
      this.delay = delay;
    }
  }

  private final List<ServerSocket> ports = new CopyOnWriteArrayList<>();
  private final List<Rule> cuts = new CopyOnWriteArrayList<>();
  private final List<Rule> delays = new CopyOnWriteArrayList<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  /** Opens a node's proxy, and returns its address. */
  public String proxy(String nodeId, String address) {
    try {
      ServerSocket port = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
      ports.add(port);
      Thread.startVirtualThread(() -> accept(port, nodeId, address));
      return port.getInetAddress().getHostAddress() + ":" + port.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** No byte that is sent after this returns gets through. */
  public Rule cut(BiPredicate<String, String> covers) {
    Rule rule = new Rule(covers, Duration.ZERO);
    cuts.add(rule);
    return rule;
  }

  /** Holds each chunk for a time, which both delays a link and narrows it. */
  Rule slow(BiPredicate<String, String> covers, Duration delay) {
    Rule rule = new Rule(covers, delay);
    delays.add(rule);
    return rule;
  }

  /** Breaks the connections that a rule covers in either direction. */
  void reset(Rule rule) {
    connections.stream().filter(each -> each.joins(rule.covers)).forEach(Connection::close);
  }

  /** Heals a cut for new connections, and for those that it has held only after a delay. */
  void healOpenOnesLate(Rule rule, Duration delay) throws InterruptedException {
    List<Connection> open = connections.stream().filter(each -> each.joins(rule.covers)).toList();
    open.forEach(each -> each.held = true);
    heal(rule);
    try {
      Thread.sleep(delay);
    } finally {
      open.forEach(each -> each.held = false);
    }
  }

  /** Passes no more bytes on the connections that are open now. New ones work. */
  public void swallowOpenConnections() {
    connections.forEach(each -> each.held = true);
  }

  public void heal(Rule rule) {
    cuts.remove(rule);
    delays.remove(rule);
  }

  /** Blocks until a chunk may go on its way, and returns whether a cut held it. */
  boolean pass(String from, String to, Connection connection) throws InterruptedException {
    for (Rule rule : delays) {
      if (rule.covers.test(from, to)) {
        Thread.sleep(rule.delay);
      }
    }
    boolean wasHeld = false;
    while (connection.isOpen()
        && (connection.held || cuts.stream().anyMatch(rule -> rule.covers.test(from, to)))) {
      wasHeld = true;
      Thread.sleep(POLL);
    }
    return wasHeld;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket port : ports) {
      port.close();
    }
    connections.forEach(Connection::close);
  }

  private void accept(ServerSocket port, String nodeId, String address) {
    try {
      while (true) {
        Socket caller = port.accept();
        Connection connection = new Connection(this, caller, nodeId);
        connections.add(connection);
        Thread.startVirtualThread(
            () -> {
              connection.run(Addresses.parse(address));
              connections.remove(connection);
            });
      }
    } catch (IOException e) {
      if (!port.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
