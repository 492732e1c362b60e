package quarry.meta.storage.rocks.gaps;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.RowReceiver;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

/**
 * Passes a store's writes through a {@link Census}, and gives views whose cursors jump over its
 * gaps. Counting slows writes down, and most voters answer no lists. So it runs only while objects
 * are being listed, and after a mass delete. A range that was emptied before then is counted once a
 * cursor has been slow in it.
 */
public final class DeletedRanges {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedRanges.class);

  /** Counting ends after a period with too few cursors. */
  static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A voter that answers no lists still opens a few, as when a bucket is deleted. */
  static final int MIN_CURSORS_PER_PERIOD = 16;

  /** A mass delete is under way if most of this many changes of objects are deletes. */
  private static final int CHANGES_PER_SAMPLE = 4096;

  /** Its first list may come long after it. */
  static final long AFTER_MASS_DELETE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Consumer<List<Row>> writer;
  private final Supplier<StoreView> views;
  private final Executor counter;
  private final LongSupplier nanoClock;
  private final Census census;

  // Readers use these, and never take the lock, which a write may hold while it waits for the disk.
  private final AtomicInteger cursors = new AtomicInteger();
  private final AtomicReference<byte @Nullable []> suspected = new AtomicReference<>();
  private final AtomicBoolean isCountQueued = new AtomicBoolean();

  // Guarded by this.
  private long index;
  private long periodStartNanos;
  private boolean isListed;
  private long keepUntilNanos;
  private int changes;
  private int deletes;

  /**
   * Takes a store that is written only through this object.
   *
   * @param counter runs one task at a time, and never within the call that submits it
   * @param cellRows about how many deleted keys a listing may step over for each row that it finds
   */
  public DeletedRanges(
      Consumer<List<Row>> writer,
      Supplier<StoreView> views,
      Executor counter,
      LongSupplier nanoClock,
      int cellRows) {
    this.writer = writer;
    this.views = views;
    this.counter = counter;
    this.nanoClock = nanoClock;
    this.census = new Census(cellRows);
    this.periodStartNanos = nanoClock.getAsLong();
    this.keepUntilNanos = periodStartNanos;
  }

  /** Writes to the store, and keeps the counts exact. */
  public synchronized void write(List<Row> rows) {
    index++;
    try {
      writer.accept(rows);
    } catch (RuntimeException e) {
      // Later views may or may not show the rows.
      census.clear();
      throw e;
    }
    noteDeletes(rows);
    noteCursors();
    if (isListed) {
      census.apply(rows, index);
      countIfWanted();
    }
  }

  /** Returns the rows as they are now. */
  public synchronized StoreView view() {
    return new View(views.get(), index, false);
  }

  /** The same from another source, which may have none. Only its listing cursors jump. */
  public synchronized @Nullable StoreView lastingView(Supplier<@Nullable StoreView> source) {
    StoreView rows = source.get();
    return rows == null ? null : new View(rows, index, true);
  }

  /** Drops every count, and every count that is wanted. */
  public synchronized void forget() {
    suspected.set(null);
    census.clear();
  }

  private void noteDeletes(List<Row> rows) {
    for (Row row : rows) {
      if (row.key()[0] == Keys.OBJECT) {
        deletes += row.value() == null ? 1 : 0;
        if (++changes == CHANGES_PER_SAMPLE) {
          if (deletes > CHANGES_PER_SAMPLE / 2) {
            isListed = true;
            keepUntilNanos = nanoClock.getAsLong() + AFTER_MASS_DELETE_NANOS;
          }
          changes = 0;
          deletes = 0;
        }
      }
    }
  }

  private void noteCursors() {
    boolean hasEnough = cursors.get() >= MIN_CURSORS_PER_PERIOD;
    long now = nanoClock.getAsLong();
    isListed |= hasEnough;
    if (now - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = now;
      cursors.set(0);
      if (!hasEnough && now - keepUntilNanos >= 0) {
        isListed = false;
        census.clear();
      }
    }
  }

  private void onSlowMove(byte[] from) {
    suspected.set(from);
    queueCount();
  }

  private void countIfWanted() {
    if (census.wantsCount()) {
      queueCount();
    }
  }

  private void queueCount() {
    if (!isCountQueued.getAndSet(true)) {
      counter.execute(this::count);
    }
  }

  private void count() {
    isCountQueued.set(false);
    Stretch stretch;
    StoreView rows;
    synchronized (this) {
      byte[] start = suspected.getAndSet(null);
      if (start != null) {
        if (!isListed) {
          isListed = true;
          periodStartNanos = nanoClock.getAsLong();
        }
        census.suspect(start);
      }
      stretch = census.begin();
      if (stretch == null) {
        return;
      }
      rows = views.get();
    }
    try (rows) {
      stretch.count(rows);
    } catch (StoreException e) {
      LOG.warn("Cannot count rows, so lists may be slow behind deleted keys", e);
      forget();
    }
    synchronized (this) {
      census.finish(index);
      countIfWanted();
    }
  }

  private final class View implements StoreView {
    private final StoreView rows;
    private final long viewIndex;
    private final boolean isLasting;

    View(StoreView rows, long viewIndex, boolean isLasting) {
      this.isLasting = isLasting;
      this.rows = rows;
      this.viewIndex = viewIndex;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public byte[] @Nullable [] getAll(List<byte[]> keys) {
      return rows.getAll(keys);
    }

    @Override
    public void getEach(List<byte[]> keys, RowReceiver receiver) {
      rows.getEach(keys, receiver);
    }

    @Override
    public StoreCursor cursor(byte[] from, byte[] to) {
      return isLasting ? rows.cursor(from, to) : listingCursor(from, to);
    }

    @Override
    public StoreCursor listingCursor(byte[] from, byte[] to) {
      if (from.length == 0 || from[0] != Keys.OBJECT) {
        return rows.cursor(from, to);
      }
      if (cursors.get() < MIN_CURSORS_PER_PERIOD) {
        cursors.incrementAndGet();
      }
      StoreCursor cursor = census.gaps().cursor(rows, viewIndex, from, to);
      return new TimedCursor(cursor, from, nanoClock, DeletedRanges.this::onSlowMove);
    }

    @Override
    public long weigh(byte[] from, byte[] to) {
      return rows.weigh(from, to);
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
