package quarry.meta.consensus.raft;

import quarry.meta.consensus.latency.StallTimer;
import quarry.meta.consensus.wire.Ack;

/**
 * Whether a leader's entries reach one member, and whether it stores them. The two are timed apart,
 * since another leader may cure the first, and none can cure the second.
 */
final class LinkProgress {
  private final StallTimer delivery = new StallTimer();
  private final StallTimer storing = new StallTimer();

  // The most that this run of the member has reported, so that a repeat is no progress.
  private long receivedIndex;
  private long arrivingBytes;
  private long durableIndex;

  void onAck(Ack ack, long now) {
    if (ack.getMatched() > receivedIndex) {
      receivedIndex = ack.getMatched();
      arrivingBytes = ack.getArrivingBytes();
      delivery.onProgress(now);
    } else if (ack.getArrivingBytes() > arrivingBytes || !ack.hasArrivingBytes()) {
      // A release that reports no bytes may be receiving a large entry.
      arrivingBytes = ack.getArrivingBytes();
      delivery.onProgress(now);
    }
    if (ack.getDurable() > durableIndex) {
      durableIndex = ack.getDurable();
      storing.onProgress(now);
    }
    storing.setOwed(durableIndex < receivedIndex, now);
  }

  /** Nothing that has failed to arrive so far is held against the link. */
  void excuseDelivery(long now) {
    delivery.onProgress(now);
  }

  /** Takes the index up to which the member should be getting entries. */
  void owe(long index, long now) {
    delivery.setOwed(receivedIndex < index, now);
  }

  long undeliveredNanos(long now) {
    return delivery.stalledNanos(now);
  }

  long unstoredNanos(long now) {
    return storing.stalledNanos(now);
  }
}
