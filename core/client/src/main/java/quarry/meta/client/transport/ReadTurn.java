package quarry.meta.client.transport;

/**
 * Chooses the lane for each read of one calling thread. Reads in a row go to one lane, so that they
 * share a packet and few loops are woken. But a loop decodes its replies one by one, so a turn ends
 * at about a millisecond of that work. See journal/pages-in-the-client.md.
 */
final class ReadTurn {
  /** What any thread may ask of a lane. */
  interface Lane {
    /** Whether a call that is offered now needs no waking of the loop. */
    boolean isTaking();

    /** Its unfinished calls. One with a long request counts as several. */
    int inFlight();

    /** Of its recent reads. */
    int meanReplyBytes();
  }

  /** A turn ends once its replies are expected to be this long. */
  private static final int TURN_BYTES = 64 << 10;

  /** However short its reply is, a read costs the loop as much as decoding this many bytes. */
  private static final int MIN_READ_BYTES = 256;

  private long lane;
  private int bytes;

  ReadTurn(long firstLane) {
    lane = firstLane;
  }

  /** Returns an index. A thread may use several clients, so the lanes may differ each time. */
  int next(Lane[] lanes) {
    int current = Math.floorMod(lane, lanes.length);
    // A turn lasts up to twice as long while its reads can still share a packet.
    if (bytes >= TURN_BYTES && (bytes >= 2 * TURN_BYTES || !lanes[current].isTaking())) {
      lane += stepsToLeastBusy(lanes, current);
      current = Math.floorMod(lane, lanes.length);
      bytes = 0;
    }
    bytes += Math.max(MIN_READ_BYTES, lanes[current].meanReplyBytes());
    return current;
  }

  /** Threads that rotate blindly meet on one lane, and then move on together. */
  private static int stepsToLeastBusy(Lane[] lanes, int current) {
    int best = 1;
    int fewest = Integer.MAX_VALUE;
    for (int steps = 1; steps < lanes.length && fewest > 0; steps++) {
      int inFlight = lanes[(current + steps) % lanes.length].inFlight();
      if (inFlight < fewest) {
        best = steps;
        fewest = inFlight;
      }
    }
    return best;
  }
}
