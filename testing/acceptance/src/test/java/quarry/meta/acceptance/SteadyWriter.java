package quarry.meta.acceptance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.Session;

/**
 * The only writer of a bucket. It sends one batch at a time, and so knows the bucket's totals at
 * every index without asking the cluster.
 */
final class SteadyWriter implements AutoCloseable {
  private static final int KEYS = 20_000;
  private static final int BATCH_KEYS = 200;
  private static final long PAUSE_NANOS = 40_000_000;

  /** A bucket's totals. */
  record Totals(long objects, long bytes) {}

  private final NavigableMap<Long, Totals> totals =
      new ConcurrentSkipListMap<>(Map.of(0L, new Totals(0, 0)));
  private final long[] sizes = new long[KEYS];
  private final CompletableFuture<Void> running;
  private volatile boolean stopped;

  SteadyWriter(Session session, String bucket) {
    running =
        CompletableFuture.runAsync(() -> write(session, bucket), task -> new Thread(task).start());
  }

  /** The index of the last acknowledged batch. */
  long index() {
    return totals.lastKey();
  }

  /** Waits, if need be, to learn of a batch that may have committed by then. */
  Totals totalsAt(long index) throws InterruptedException {
    while (index() < index && !running.isDone()) {
      Thread.sleep(1);
    }
    return totals.floorEntry(index).getValue();
  }

  private void write(Session session, String bucket) {
    long objects = 0;
    long bytes = 0;
    for (int next = 0; !stopped; ) {
      List<Op> ops = new ArrayList<>();
      for (int i = 0; i < BATCH_KEYS; i++, next++) {
        int slot = (int) (next * 7919L % KEYS);
        String key = "part=" + slot % 50 + "\0/" + "long-name-".repeat(10) + slot;
        long size = next % 7 == 0 ? 0 : next;
        ops.add(size == 0 ? DeleteOp.of(key) : PutOp.of(key, size, "etag-" + next));
        objects += Long.signum(size) - Long.signum(sizes[slot]);
        bytes += size - sizes[slot];
        sizes[slot] = size;
      }
      totals.put(session.batch(bucket, ops).index(), new Totals(objects, bytes));
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /** Fails if any batch did. */
  @Override
  public void close() {
    stopped = true;
    running.join();
  }
}
