package quarry.meta.client.routing;

/**
 * Weighs the trips to a disk that routing by key range would save against the packets that it would
 * add. Each costs a listener about a system call and an interrupt, so they count alike. Neither
 * figure depends on whether reads are being routed, so the verdict cannot undo itself. See
 * journal/routing-by-key-range.md.
 */
final class RoutingGain {
  /** Enough for chance to move the mean by much less than the margin. */
  private static final int READS_PER_VERDICT = 256;

  /** The verdict changes only once the other choice is better by this factor. */
  private static final double MARGIN = 1.15;

  private long burstAt;

  /** The chance that no read of this burst has the next one's owner. */
  private double chanceOfNewOwner;

  private int reads;
  private double addedPackets;
  private boolean pays;

  RoutingGain(long now) {
    burstAt = now;
  }

  /**
   * Counts a read. Unrouted, the reads of a burst share a packet. Routed, each owner needs one.
   *
   * @param memoryShare the share of the store that one listener's memory holds
   */
  void onRead(int owners, double memoryShare, long now) {
    if (now - burstAt > Balancer.BURST_NANOS) {
      burstAt = now;
      chanceOfNewOwner = 1;
    } else {
      addedPackets += chanceOfNewOwner;
    }
    chanceOfNewOwner *= 1 - 1.0 / owners;
    if (++reads == READS_PER_VERDICT) {
      double savedTrips = reads * (Math.min(1, owners * memoryShare) - memoryShare);
      pays = savedTrips > (pays ? addedPackets / MARGIN : addedPackets * MARGIN);
      reads = 0;
      addedPackets = 0;
    }
  }

  boolean pays() {
    return pays;
  }
}
