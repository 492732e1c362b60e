package peers.others;

import static peers.harness.Cluster.NODES;
import static peers.harness.Cluster.VOTERS;

import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import peers.harness.Cluster;
import peers.harness.Peer;

/** The client of an {@link EmbeddedNode} cluster. It polls the voters to follow the leader. */
final class EmbeddedPeer implements Peer {
  private final Class<? extends EmbeddedNode> nodeClass;

  /** Whether the front end packs writes into shared log entries and shares read-index calls. */
  private final boolean batched;

  private final Connection[] connections = new Connection[NODES];
  private volatile int leader = -1;

  EmbeddedPeer(Class<? extends EmbeddedNode> nodeClass, boolean batched) {
    this.nodeClass = nodeClass;
    this.batched = batched;
  }

  @Override
  public void start(Cluster cluster) throws Exception {
    for (int i = 0; i < NODES; i++) cluster.spawnJava(i, nodeClass.getName(), "" + i);
    for (int i = 0; i < NODES; i++) {
      int node = i;
      Cluster.await("node " + node, () -> (connections[node] = new Connection(node)) != null);
    }
    Cluster.daemon(
        () -> {
          for (int i = 0; ; i = (i + 1) % VOTERS) {
            int node = i;
            connections[node].call(
                Wire.IS_LEADER,
                Wire.EMPTY,
                (ok, ignored) -> {
                  if (ok) leader = node;
                });
            LockSupport.parkNanos(4_000_000);
          }
        });
    Cluster.await("a leader", () -> leader >= 0);
  }

  @Override
  public Mode mode() {
    return batched ? Mode.SHARED : Mode.FRESH;
  }

  @Override
  public int leader() {
    return leader;
  }

  @Override
  public void put(byte[] key, byte[] value, Reply reply) {
    connections[leader].call(
        batched ? Wire.PUT_SHARED : Wire.PUT, EmbeddedNode.command(key, value), reply);
  }

  @Override
  public void create(byte[] key, byte[] value, Reply reply) {
    connections[leader].call(Wire.PUT_SHARED, EmbeddedNode.command(key, value), reply);
  }

  @Override
  public void get(int replica, Mode mode, byte[] key, Reply reply) {
    connections[VOTERS + replica].call(
        mode == Mode.SHARED ? Wire.GET_SHARED : Wire.GET_FRESH, key, reply);
  }

  private static final class Connection {
    private final Map<Long, Reply> pending = new ConcurrentHashMap<>(1 << 14);
    private final AtomicLong ids = new AtomicLong();
    private final Wire wire;

    Connection(int node) throws IOException {
      wire =
          new Wire(
              new Socket(Cluster.HOST, Cluster.clientPort(node)),
              (from, type, id, body) ->
                  pending.remove(id).done(type == Wire.OK, body.length == 0 ? null : body));
    }

    void call(byte type, byte[] body, Reply reply) {
      long id = ids.incrementAndGet();
      pending.put(id, reply);
      if (!wire.send(type, id, body)) pending.remove(id).done(false, null);
    }
  }
}
