package quarry.meta.requests;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the reads that writes are decided on, and carries their results back to the deciding thread.
 * Safe on any thread, unless stated.
 */
final class OldRecordReads {
  private final WritePath.Threads threads;
  private final AtomicLong unfinished = new AtomicLong();
  private final Queue<Runnable> results = new ConcurrentLinkedQueue<>();

  /** Only the first result since a delivery wakes the deciding thread. */
  private final AtomicBoolean isWoken = new AtomicBoolean();

  OldRecordReads(WritePath.Threads threads) {
    this.threads = threads;
  }

  void start(Runnable read) {
    threads.read(counted(read));
  }

  void startBulk(Runnable read) {
    threads.readBulk(counted(read));
  }

  void startSearch(Runnable read) {
    threads.search(counted(read));
  }

  boolean isBusy() {
    return unfinished.get() > 0;
  }

  void addResult(Runnable result) {
    results.add(result);
    if (!isWoken.getAndSet(true)) {
      threads.decide(() -> {});
    }
  }

  /** On the deciding thread. */
  void deliverResults() {
    isWoken.set(false);
    for (Runnable result = results.poll(); result != null; result = results.poll()) {
      result.run();
    }
  }

  private Runnable counted(Runnable read) {
    unfinished.incrementAndGet();
    return () -> {
      try {
        read.run();
      } finally {
        unfinished.decrementAndGet();
      }
    };
  }
}
