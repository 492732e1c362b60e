package quarry.meta.client.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How many nodes a client's reads need. A small client connects to two, so more listeners hold more
 * clients.
 */
final class ReadSpread {
  /** A hedge or a failure then finds a connection open. */
  private static final int MIN_NODES = 2;

  /** A handshake costs a node about as much as this many single reads. */
  private static final int READS_PER_FURTHER_NODE = 50;

  private static final int DIAL_TOKENS = 2;

  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RetryBudget budget;
  private long periodAt;
  private int reads;
  private int earlierReads;

  ReadSpread(RetryBudget budget, long now) {
    this.budget = budget;
    periodAt = now;
  }

  void onRead(long now) {
    if (now - periodAt > PERIOD_NANOS) {
      earlierReads = now - periodAt > 2 * PERIOD_NANOS ? 0 : reads;
      reads = 0;
      periodAt = now;
    }
    reads++;
  }

  /**
   * The first of the nodes, up to enough working ones. It leaves out those that may not be dialled.
   *
   * @param peers all nodes of their kind, whose connections count against a further one
   */
  List<Remote> needed(List<Remote> nodes, List<Remote> peers, long now) {
    int wanted = MIN_NODES + Math.max(reads, earlierReads) / READS_PER_FURTHER_NODE;
    if (wanted >= peers.size()) {
      return nodes;
    }
    List<Remote> needed = new ArrayList<>();
    for (int i = 0, working = 0; working < wanted && i < nodes.size(); i++) {
      Remote node = nodes.get(i);
      if (node.isForCalls() || dial(node, working == 0 ? wanted + MIN_NODES : wanted, peers, now)) {
        needed.add(node);
        working += node.isWorking(now) ? 1 : 0;
      }
    }
    return needed;
  }

  /**
   * Nodes that have stopped answering may only be overloaded, and a handshake would add to that.
   */
  private boolean dial(Remote node, int free, List<Remote> peers, long now) {
    long held = peers.stream().filter(peer -> peer.mayBeLoaded(now)).count();
    boolean allowed = held < free || budget.trySpend(DIAL_TOKENS);
    if (allowed) {
      node.connect(1, now);
    }
    return allowed;
  }
}
