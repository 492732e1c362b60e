package quarry.meta.client.routing;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * How many nodes a client's reads need. A small client connects to two, so more listeners hold more
 * clients.
 */
final class ReadSpread {
  /** A hedge or a failure then finds a connection open. */
  private static final int MIN_NODES = 2;

  /** A handshake costs a node about as much as this many single reads. */
  private static final int READS_PER_FURTHER_NODE = 50;

  /** When so many more are slow too, all are, and further connections would add to their load. */
  private static final int MAX_NODES_FOR_SPEED = 2;

  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long periodAt;
  private int reads;
  private int earlierReads;
  private int mostReads;
  private long mostReadsAt;

  ReadSpread(long now) {
    periodAt = now;
  }

  void onRead(long now) {
    if (now - periodAt > PERIOD_NANOS) {
      earlierReads = now - periodAt > 2 * PERIOD_NANOS ? 0 : reads;
      reads = 0;
      periodAt = now;
    }
    if (++reads >= mostReadsLately(now)) {
      mostReads = reads;
      mostReadsAt = now;
    }
  }

  /** How many working nodes the busiest recent second may have needed. */
  int mostNeeded(long now) {
    return MIN_NODES + MAX_NODES_FOR_SPEED + mostReadsLately(now) / READS_PER_FURTHER_NODE;
  }

  private int mostReadsLately(long now) {
    return now - mostReadsAt > Remotes.IDLE_NANOS ? earlierReads : mostReads;
  }

  /**
   * The shortest start of the list that has enough working nodes, with a quick node among them if a
   * few more bring one. Valid until the list changes.
   */
  List<Remote> needed(List<Remote> nodes, Predicate<Remote> isQuick, long now) {
    int wanted = MIN_NODES + Math.max(reads, earlierReads) / READS_PER_FURTHER_NODE;
    boolean hasQuick = false;
    int working = 0;
    for (int i = 0; wanted < nodes.size() && i < nodes.size(); i++) {
      Remote node = nodes.get(i);
      if (!node.isDown()
          && !node.isUnresponsive(now)
          && !node.isRefusing(now)
          && !node.isHung(now)) {
        hasQuick |= isQuick.test(node);
        if (++working >= (hasQuick ? wanted : wanted + MAX_NODES_FOR_SPEED)) {
          return nodes.subList(0, i + 1);
        }
      }
    }
    return nodes;
  }
}
