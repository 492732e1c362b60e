package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import quarry.meta.client.Session;

/**
 * Gets the whole log into the history, from whichever of several readers is first. Writers wait for
 * it, so that no entry is compacted away unseen. Thread-safe.
 */
final class Witness {
  private static final Duration PATIENCE = Duration.ofMillis(200);

  private final ChangeReader changes;
  private long cursor;

  Witness(ChangeReader changes, long start) {
    this.changes = changes;
    cursor = start;
  }

  Actor reader(Caller caller, Session session) {
    return () -> advance(changes.read(caller, session, cursor()).value().last());
  }

  synchronized long cursor() {
    return cursor;
  }

  /** Waits a short while for the log up to an index, and returns whether it is recorded. */
  synchronized boolean await(long index) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (long left; cursor < index && (left = deadline - System.nanoTime()) > 0; ) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return cursor >= index;
  }

  private synchronized void advance(long index) {
    cursor = Math.max(cursor, index);
    notifyAll();
  }
}
