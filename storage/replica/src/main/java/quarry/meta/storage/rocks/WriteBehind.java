package quarry.meta.storage.rocks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.RowReceiver;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.namespace.store.buffer.Chunks;

/**
 * Gathers writes in {@link RowBuffer}s, and hands them to RocksDB in sorted batches on a thread of
 * its own. Every default read waits for the apply step, and this takes RocksDB out of that step.
 * Views see the gathered rows at once, and a batch is made of whole writes, so a crash still loses
 * only whole writes from the end.
 */
final class WriteBehind implements AutoCloseable {
  /** About 6,000 rows: few enough for cursors to keep in order as they arrive. */
  static final long SMALL_BATCH_BYTES = 1 << 20;

  /** A writer with a full batch waits while more than this has yet to reach RocksDB. */
  private static final long MAX_QUEUED_BYTES = 4 * SMALL_BATCH_BYTES;

  /** Each lasting view ends a batch, and even the smallest takes a whole chunk of the heap. */
  static final int MAX_BATCHES_FOR_VIEWS = 8;

  /**
   * Waiting for a whole large batch would stop the writer for seconds, and look like a failed disk.
   * So while one is being written, the next slows down from half full, to this when it is full.
   */
  private static final double MAX_DELAY_NANOS_PER_BYTE = 100;

  /** Where batches go. Called on the writing thread. */
  interface Sink {
    /** Writes distinct rows in key order, all or none, and returns a view that includes them. */
    StoreView write(List<Row> sorted, long bytes);
  }

  /** A buffer on its way to RocksDB, and the view that will include it. */
  private record Batch(RowBuffer rows, Base written) {}

  private final Sink sink;
  private final long batchBytes;
  private final Chunks chunks;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("store-write").daemon().factory());

  /** An empty buffer with room for as many keys as the last batch had. */
  private final AtomicReference<@Nullable RowBuffer> spare = new AtomicReference<>();

  /** How full the active buffer was at the last write, if a large batch was still queued. */
  private volatile double backlog;

  // Guarded by this. From oldest to newest, rows are in `base`, `queued` and `active`.
  private Base base;
  private final Deque<Batch> queued = new ArrayDeque<>();
  private long queuedBytes;
  private RowBuffer active;

  /**
   * @param written the rows that RocksDB has now
   * @param batchBytes how much to gather unless cursors read it often
   */
  WriteBehind(StoreView written, long batchBytes, Sink sink) {
    this.base = new Base(CompletableFuture.completedFuture(written));
    this.batchBytes = Math.max(batchBytes, SMALL_BATCH_BYTES);
    this.sink = sink;
    this.chunks = new Chunks(batchBytes);
    this.active = new RowBuffer(chunks);
  }

  /** Also throws what an earlier batch failed with. */
  synchronized void write(List<Row> rows) {
    retireWritten();
    long before = active.bytes();
    active.add(rows);
    backlog = queuedBytes > MAX_QUEUED_BYTES ? (double) active.bytes() / batchBytes : 0;
    if (queuedBytes > MAX_QUEUED_BYTES) {
      slowDown(active.bytes() - before);
    }
    boolean keepSmall = active.isListed() && queuedBytes <= MAX_QUEUED_BYTES;
    if (active.bytes() >= (keepSmall ? SMALL_BATCH_BYTES : batchBytes)) {
      while (queuedBytes > MAX_QUEUED_BYTES) {
        retireOldest();
      }
      sendAll();
    }
  }

  /** From 0 to 1: it rises as the next batch fills from a quarter to three quarters. Any thread. */
  double backlog() {
    return Math.clamp(2 * backlog - 0.5, 0, 1);
  }

  synchronized StoreView view() {
    List<RowBuffer.Snapshot> buffers = new ArrayList<>(queued.size() + 1);
    queued.forEach(batch -> buffers.add(batch.rows.snapshot()));
    buffers.add(active.snapshot());
    return new View(base.retain(), buffers);
  }

  /**
   * Returns a view that holds no buffer, or null while too many batches wait. Reading it waits
   * until RocksDB has its rows.
   */
  synchronized @Nullable StoreView lastingView() {
    retireWritten();
    if (active.bytes() > 0 && queued.size() >= MAX_BATCHES_FOR_VIEWS) {
      return null;
    }
    sendAll();
    return new View(newestBase().retain(), List.of());
  }

  /** Sends what has been gathered. The result completes when RocksDB has every earlier write. */
  synchronized CompletableFuture<?> sendAll() {
    long bytes = active.bytes();
    if (bytes > 0) {
      RowBuffer.Snapshot rows = active.snapshot();
      // Chained, so that nothing is written after a failure.
      Base written = new Base(newestBase().rows.thenApplyAsync(_ -> send(rows, bytes), writer));
      queued.add(new Batch(active, written));
      queuedBytes += bytes;
      active = Objects.requireNonNullElseGet(spare.getAndSet(null), () -> new RowBuffer(chunks));
    }
    return newestBase().rows;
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
    while (!queued.isEmpty() && !queued.getFirst().written.rows.isCompletedExceptionally()) {
      retireOldest();
    }
    base.release();
  }

  private void slowDown(long addedBytes) {
    double pressure = Math.min(1, 2.0 * active.bytes() / batchBytes - 1);
    if (pressure > 0) {
      long nanos = (long) (pressure * addedBytes * MAX_DELAY_NANOS_PER_BYTE);
      CompletableFuture<Boolean> ended = queued.getFirst().written.rows.handle((_, _) -> true);
      ended.completeOnTimeout(false, nanos, TimeUnit.NANOSECONDS).join();
    }
  }

  private StoreView send(RowBuffer.Snapshot rows, long bytes) {
    try (rows) {
      List<Row> sorted = rows.all().asList();
      spare.set(new RowBuffer(chunks, sorted.size()));
      return sink.write(sorted, bytes);
    }
  }

  private Base newestBase() {
    return queued.isEmpty() ? base : queued.getLast().written;
  }

  private void retireWritten() {
    while (!queued.isEmpty() && queued.getFirst().written.rows.isDone()) {
      retireOldest();
    }
  }

  private void retireOldest() {
    await(queued.getFirst().written.rows);
    Batch oldest = queued.removeFirst();
    queuedBytes -= oldest.rows.bytes();
    oldest.rows.release();
    base.release();
    base = oldest.written;
  }

  /**
   * A view of RocksDB, now or to come, which is closed when its last user lets go. The first user
   * does so only once it has come.
   */
  private record Base(CompletableFuture<StoreView> rows, AtomicInteger users) {
    Base(CompletableFuture<StoreView> rows) {
      this(rows, new AtomicInteger(1));
    }

    Base retain() {
      users.incrementAndGet();
      return this;
    }

    void release() {
      if (users.decrementAndGet() == 0) {
        await(rows).close();
      }
    }
  }

  /** The buffers, oldest first, laid over the base. */
  private record View(Base base, List<RowBuffer.Snapshot> buffers) implements StoreView {
    @Override
    public byte @Nullable [] get(byte[] key) {
      Row row = buffered(key);
      return row != null ? row.value() : await(base.rows).get(key);
    }

    @Override
    public byte[] @Nullable [] getAll(List<byte[]> keys) {
      byte[] @Nullable [] values = new byte[keys.size()][];
      List<Integer> below = new ArrayList<>(keys.size());
      for (int i = 0; i < values.length; i++) {
        Row row = buffered(keys.get(i));
        if (row == null) {
          below.add(i);
        } else {
          values[i] = row.value();
        }
      }
      byte[] @Nullable [] stored = await(base.rows).getAll(below.stream().map(keys::get).toList());
      for (int i = 0; i < stored.length; i++) {
        values[below.get(i)] = stored[i];
      }
      return values;
    }

    @Override
    public void getEach(List<byte[]> keys, RowReceiver receiver) {
      List<byte[]> below = new ArrayList<>(keys.size());
      int[] places = new int[keys.size()];
      for (int i = 0; i < places.length; i++) {
        Row row = buffered(keys.get(i));
        if (row == null) {
          places[below.size()] = i;
          below.add(keys.get(i));
        } else {
          receiver.onRow(i, row.value());
        }
      }
      await(base.rows).getEach(below, receiver.at(places));
    }

    private @Nullable Row buffered(byte[] key) {
      long hash = RowKey.hash(key, key.length);
      for (int i = buffers.size() - 1; i >= 0; i--) {
        Row row = buffers.get(i).get(key, hash);
        if (row != null) {
          return row;
        }
      }
      return null;
    }

    @Override
    public StoreCursor cursor(byte[] from, byte[] to) {
      StoreCursor cursor = await(base.rows).cursor(from, to);
      for (RowBuffer.Snapshot buffer : buffers) {
        cursor = new OverlayCursor(buffer.range(from, to), cursor, from, to);
      }
      return cursor;
    }

    @Override
    public long weigh(byte[] from, byte[] to) {
      return await(base.rows).weigh(from, to);
    }

    @Override
    public void close() {
      buffers.forEach(RowBuffer.Snapshot::close);
      base.release();
    }
  }
}
