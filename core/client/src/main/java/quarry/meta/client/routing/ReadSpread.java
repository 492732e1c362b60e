package quarry.meta.client.routing;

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

  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long periodAt;
  private int reads;
  private int earlierReads;

  ReadSpread(long now) {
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

  int nodes() {
    return MIN_NODES + Math.max(reads, earlierReads) / READS_PER_FURTHER_NODE;
  }
}
