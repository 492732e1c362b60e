package quarry.meta.protocol.budget;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bytes that all connections draw on. Large holders are stopped first, so that some room is always
 * left for small ones. Thread-safe.
 */
final class Pool {
  /** How full a claim may leave the pool, in sixteenths. */
  enum Priority {
    LARGE(13),
    /** A small holder, whose credential is a large one through its other connections. */
    ONE_OF_MANY(14),
    SMALL(15),
    /** A refusal, or the outcome of a write. The alternative is to close the connection. */
    ESSENTIAL(16);

    private final int sixteenths;

    Priority(int sixteenths) {
      this.sixteenths = sixteenths;
    }
  }

  private final long capacity;

  /**
   * Who waits for how many bytes. Credentials are in the order of their turns, and each has its
   * longest wait first. None is empty.
   */
  private final Map<String, Map<Runnable, Long>> line = new LinkedHashMap<>();

  /** What the connections of each credential have drawn. None is zero. */
  private final Map<String, Long> byCredential = new HashMap<>();

  /** The capacity, or less while the heap is needed for something else. */
  private long available;

  private long used;
  private long denials;

  Pool(long capacity) {
    this.capacity = capacity;
    this.available = capacity;
  }

  /** On an idle node. */
  long ceiling(Priority priority) {
    return capacity / 16 * priority.sixteenths;
  }

  private long ceilingNow(Priority priority) {
    return (priority == Priority.ESSENTIAL ? capacity : available) / 16 * priority.sixteenths;
  }

  /** Holders of more than is left count as in the way, so that slow ones are closed. */
  synchronized void limitTo(double share) {
    available = (long) (capacity * share);
    denials += used > available ? 1 : 0;
    wakeFirst();
  }

  /** A connection that holds more than this is a large holder. */
  long smallBytes() {
    return capacity / 16;
  }

  /** A connection that holds more than this gets no more. */
  long shareBytes() {
    return capacity / 4;
  }

  synchronized void attribute(String credential, long change) {
    byCredential.merge(credential, change, Long::sum);
    byCredential.remove(credential, 0L);
  }

  /** Callers with no credential cannot be told apart, so each connection counts alone. */
  synchronized Priority priorityOfSmall(String credential, long bytes) {
    return credential.isEmpty() || byCredential.getOrDefault(credential, 0L) + bytes <= smallBytes()
        ? Priority.SMALL
        : Priority.ONE_OF_MANY;
  }

  synchronized boolean take(long bytes, Priority priority) {
    boolean fits = used + bytes <= ceilingNow(priority);
    used += fits ? bytes : 0;
    denials += fits ? 0 : 1;
    return fits;
  }

  /**
   * Takes bytes in turn with others who wait. If this returns false the waiter is in line, until it
   * succeeds or leaves, and is run whenever it should ask again.
   */
  synchronized boolean takeInTurn(long bytes, String credential, Runnable waiter) {
    boolean isTurn = line.isEmpty() || first().getKey().equals(waiter);
    if (isTurn && take(bytes, Priority.LARGE)) {
      Map<Runnable, Long> own = line.remove(credential);
      if (own != null) {
        // Its other connections go behind every other credential.
        line.put(credential, own);
        leaveLine(credential, waiter);
      }
      return true;
    }
    line.computeIfAbsent(credential, absent -> new LinkedHashMap<>()).put(waiter, bytes);
    return false;
  }

  synchronized void leaveLine(String credential, Runnable waiter) {
    Map<Runnable, Long> own = line.get(credential);
    if (own != null && own.remove(waiter) != null) {
      if (own.isEmpty()) {
        line.remove(credential);
      }
      wakeFirst();
    }
  }

  synchronized void give(long bytes) {
    used -= bytes;
    if (used < 0) {
      throw new IllegalStateException("more was given back than was taken");
    }
    wakeFirst();
  }

  synchronized long used() {
    return used;
  }

  /** Differs from its last value if anybody has gone short since, or is waiting now. */
  synchronized long shortages() {
    return line.isEmpty() ? denials : ++denials;
  }

  private Map.Entry<Runnable, Long> first() {
    return line.values().iterator().next().entrySet().iterator().next();
  }

  private void wakeFirst() {
    if (!line.isEmpty()) {
      Map.Entry<Runnable, Long> first = first();
      if (used + first.getValue() <= ceilingNow(Priority.LARGE)) {
        first.getKey().run();
      }
    }
  }
}
