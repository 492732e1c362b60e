package quarry.meta.storage.rocks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

/**
 * Gathers writes on the heap, and hands them to RocksDB in large sorted batches on a thread of its
 * own. Every default read waits for the apply step, and this takes RocksDB out of that step. Large
 * batches also cost it half as much per row. Views see the gathered rows at once, and a batch is
 * made of whole writes, so a crash still loses only whole writes from the end.
 */
final class WriteBehind implements AutoCloseable {
  /** About 4,000 rows: few enough to search quickly, and to add little to a collector's pause. */
  private static final long BATCH_BYTES = 1 << 20;

  /** A writer that gets further ahead of RocksDB than this waits. */
  private static final int MAX_BATCHES_QUEUED = 3;

  /** A buffer on its way to RocksDB, and the view that will include it. */
  private record Batch(RowBuffer rows, CompletableFuture<StoreView> written) {}

  private final Function<List<Row>, StoreView> sink;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("store-write").daemon().factory());

  // Guarded by this. From oldest to newest, rows are in `base`, `queued` and `active`.
  private Base base;
  private final Deque<Batch> queued = new ArrayDeque<>();
  private RowBuffer active = new RowBuffer();
  private long writes;

  /**
   * @param written the rows that RocksDB has now
   * @param sink writes sorted rows, and returns a view that includes them
   */
  WriteBehind(StoreView written, Function<List<Row>, StoreView> sink) {
    this.base = new Base(written);
    this.sink = sink;
  }

  /** Also throws what an earlier batch failed with. */
  synchronized void write(List<Row> rows) {
    while (!queued.isEmpty()
        && (queued.getFirst().written.isDone() || queued.size() >= MAX_BATCHES_QUEUED)) {
      retireOldest();
    }
    writes++;
    for (Row row : rows) {
      active.add(row, writes);
    }
    if (active.bytes() >= BATCH_BYTES) {
      sendAll();
    }
  }

  synchronized StoreView view() {
    List<RowBuffer> buffers = new ArrayList<>(queued.size() + 1);
    queued.forEach(batch -> buffers.add(batch.rows));
    buffers.add(active);
    base.users.incrementAndGet();
    return new View(base, buffers, writes);
  }

  /** Sends what has been gathered. The result completes when RocksDB has every earlier write. */
  synchronized CompletableFuture<?> sendAll() {
    CompletableFuture<?> previous =
        queued.isEmpty() ? CompletableFuture.completedFuture(base) : queued.getLast().written;
    if (active.bytes() == 0) {
      return previous;
    }
    RowBuffer rows = active;
    active = new RowBuffer();
    // Chained, so that nothing is written after a failure.
    queued.add(new Batch(rows, previous.thenApplyAsync(_ -> sink.apply(rows.newest()), writer)));
    return queued.getLast().written;
  }

  /** Runs a task on the writing thread, once RocksDB has every earlier write. */
  CompletableFuture<?> afterAll(Runnable task) {
    return sendAll().thenRunAsync(task, writer);
  }

  /** Waits for a result, and throws its failure as it was thrown. */
  static <T> T await(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreException failure ? failure : e;
    }
  }

  /** Writes what it can. Rows that are lost to a failure are still in the log. */
  @Override
  public synchronized void close() {
    sendAll().handle((_, _) -> true).join();
    writer.close();
    while (!queued.isEmpty() && !queued.getFirst().written.isCompletedExceptionally()) {
      retireOldest();
    }
    base.release();
  }

  private void retireOldest() {
    Base next = new Base(await(queued.getFirst().written));
    queued.removeFirst();
    base.release();
    base = next;
  }

  /** A view of RocksDB, which is closed when its last user lets go. */
  private record Base(StoreView rows, AtomicInteger users) {
    Base(StoreView rows) {
      this(rows, new AtomicInteger(1));
    }

    void release() {
      if (users.decrementAndGet() == 0) {
        rows.close();
      }
    }
  }

  /** The buffers, oldest first, laid over the base. */
  private record View(Base base, List<RowBuffer> buffers, long lastWrite) implements StoreView {
    @Override
    public byte @Nullable [] get(byte[] key) {
      for (int i = buffers.size() - 1; i >= 0; i--) {
        Row row = buffers.get(i).get(key, lastWrite);
        if (row != null) {
          return row.value();
        }
      }
      return base.rows.get(key);
    }

    @Override
    public Cursor cursor(byte[] from, byte[] to) {
      Cursor cursor = base.rows.cursor(from, to);
      for (RowBuffer buffer : buffers) {
        cursor = new OverlayCursor(buffer, lastWrite, cursor, from, to);
      }
      return cursor;
    }

    @Override
    public void close() {
      base.release();
    }
  }
}
