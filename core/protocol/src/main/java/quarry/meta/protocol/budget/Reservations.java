package quarry.meta.protocol.budget;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * One connection's reads that wait for room for their replies. A connection stands in the pool's
 * line once, for its oldest read, so a credential's connections share its turns however many reads
 * each has.
 */
final class Reservations {
  private record Claim(long bytes, Runnable onGranted, Runnable onRefused) {}

  private final Pool pool;
  private final Account unsent;
  private final Supplier<String> credential;
  private final Runnable wake;
  private final ArrayDeque<Claim> waiting = new ArrayDeque<>(0);
  private long reserved;
  private int ticksInLine;
  private boolean inLine;
  private boolean granting;

  /** Whose name it stands in line under. An HTTP connection may change its credential. */
  private String inLineFor = "";

  /** {@code wake} is run, on any thread, when {@link #grant} should be called. */
  Reservations(Pool pool, Account unsent, Supplier<String> credential, Runnable wake) {
    this.credential = credential;
    this.pool = pool;
    this.unsent = unsent;
    this.wake = wake;
  }

  /** The worst case is rare, so on a node too small for it, it is tried with all that there is. */
  long limit(long bytes) {
    return Math.min(bytes, pool.ceiling(Pool.Priority.LARGE) - pool.smallBytes());
  }

  void add(long bytes, Runnable onGranted, Runnable onRefused) {
    waiting.add(new Claim(bytes, onGranted, onRefused));
    if (waiting.size() == 1) {
      grant();
    }
  }

  /** The reply has been built, and its account keeps as much of the room as it has used. */
  void finish(long bytes, Runnable send) {
    reserved -= bytes;
    unsent.adopt(bytes);
    try {
      send.run();
    } finally {
      unsent.give(0);
      grant();
    }
  }

  void grant() {
    // A read may be answered from inside this loop.
    if (granting || waiting.isEmpty()) {
      return;
    }
    granting = true;
    try {
      while (!waiting.isEmpty() && tryReserve(waiting.getFirst().bytes)) {
        waiting.removeFirst().onGranted.run();
      }
    } finally {
      granting = false;
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Returns whether the wait has been too long. */
  boolean tick() {
    return inLine && ++ticksInLine > BudgetLimits.RESERVATION_TICKS;
  }

  void refuseAll() {
    leaveLine();
    Claim[] refused = waiting.toArray(Claim[]::new);
    waiting.clear();
    for (Claim claim : refused) {
      claim.onRefused.run();
    }
  }

  private boolean tryReserve(long bytes) {
    if (reserved > pool.shareBytes() || unsent.isFull()) {
      // It waits for itself, and must not hold up those behind it.
      leaveLine();
      return false;
    }
    if (!inLine) {
      inLineFor = credential.get();
    }
    inLine = !pool.takeInTurn(bytes, inLineFor, wake);
    if (!inLine) {
      reserved += bytes;
      ticksInLine = 0;
    }
    return !inLine;
  }

  private void leaveLine() {
    if (inLine) {
      pool.leaveLine(inLineFor, wake);
    }
    inLine = false;
    ticksInLine = 0;
  }
}
