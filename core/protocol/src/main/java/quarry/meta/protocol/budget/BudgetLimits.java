package quarry.meta.protocol.budget;

import quarry.meta.protocol.Limits;

/**
 * The size of a node's budget.
 *
 * @param requestBytes for requests, from their first byte until they are answered
 * @param replyBytes for replies, from before they are built until the socket has taken them
 * @param anonymousBytes for what has shown no credential: unfinished HTTP heads, and open pages
 * @param connections on all ports, those that other nodes opened included
 */
public record BudgetLimits(
    long requestBytes, long replyBytes, long anonymousBytes, int connections) {
  /** The gap between ticks, in which every wait below is counted. */
  public static final long TICK_MS = 250;

  /** One request may take a minute to arrive, and one reply a minute to leave. */
  static final int TRANSFER_TICKS = 240;

  /**
   * While others go short of the memory that a transfer holds, it must move {@link
   * #MIN_PROGRESS_BYTES} in this long. A time limit alone would close healthy callers whenever the
   * node's own link is full.
   */
  static final int STALL_TICKS = 4;

  static final int MIN_PROGRESS_BYTES = 256 << 10;

  /** An address's only connection keeps its place for three seconds, which ends a short call. */
  static final int NEWCOMER_TICKS = 12;

  /** A read waits for its reply's room long enough for a stalled holder to be closed. */
  static final int RESERVATION_TICKS = 2 * STALL_TICKS;

  /**
   * What each connection may hold of each kind without asking the node: a put of 6 KiB, a score of
   * stats, or one buffer of replies. No other caller can take this away.
   */
  public static final int ALLOWANCE_BYTES = 16 << 10;

  /** A connection's allowances and its TLS state take at most a quarter of this from the heap. */
  private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;

  /**
   * The store and the log get half of the descriptors, up to this many. Ten billion keys take about
   * 22,500, and a pin can double that.
   */
  private static final long DESCRIPTORS_FOR_FILES = 65_536;

  public BudgetLimits {
    Limits.require(
        Limits.FULL_RECORD_BYTES + Costs.CALL_BYTES <= ALLOWANCE_BYTES,
        "an allowance must hold a stat's reply");
  }

  /** Caches and the store's buffers take up to two fifths of the heap, and this as much again. */
  public static BudgetLimits of(long heapBytes, long descriptors) {
    long sockets = descriptors - Math.min(descriptors / 2, DESCRIPTORS_FOR_FILES);
    int connections = (int) Math.min(heapBytes / HEAP_BYTES_PER_CONNECTION, sockets);
    return new BudgetLimits(heapBytes / 4, heapBytes / 8, heapBytes / 64, connections);
  }

  public long bytes() {
    return requestBytes + replyBytes + anonymousBytes;
  }

  /** A sixteenth is kept for connections that have yet to say who they are. */
  int knownConnections() {
    return connections - connections / 16;
  }

  /** A further sixteenth is kept for other nodes. */
  public int clientConnections() {
    return connections - connections / 8;
  }
}
