package quarry.meta.namespace.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A store on the heap, for tests and the simulator. Rows live in an immutable tree, so views and
 * copies cost nothing. Nothing is durable until {@link #requestFlush}.
 */
public final class MemoryStore implements OrderedStore {
  private volatile RowTree rows;
  private volatile RowTree flushed;
  private volatile Runnable beforeEachRow = () -> {};

  private final AtomicInteger outdatings = new AtomicInteger();

  public MemoryStore() {
    this(RowTree.EMPTY);
  }

  private MemoryStore(RowTree rows) {
    this.rows = rows;
    this.flushed = rows;
  }

  /** Returns an independent, fully flushed copy, as a checkpoint is. */
  public MemoryStore copy() {
    return new MemoryStore(rows);
  }

  /** Returns what a restart after a crash would find. */
  public MemoryStore crash() {
    return new MemoryStore(flushed);
  }

  /** Has every cursor run a task before it moves, as if that took time. */
  public void beforeEachRow(Runnable task) {
    beforeEachRow = task;
  }

  /** Makes the views that are open now {@linkplain StoreView#isOutdated outdated}. */
  public void outdateViews() {
    outdatings.incrementAndGet();
  }

  @Override
  public void write(List<Row> changes) {
    RowTree changed = rows;
    for (Row row : changes) {
      changed = changed.with(row);
    }
    rows = changed;
  }

  @Override
  public void discard(byte[] from, byte[] to) {
    try (StoreCursor cursor = view().cursor(from, to)) {
      while (cursor.next()) {
        write(List.of(new Row(cursor.copyKey(), null)));
      }
    }
  }

  @Override
  public StoreView view() {
    int before = outdatings.get();
    return new View(rows, () -> beforeEachRow.run(), () -> outdatings.get() > before);
  }

  @Override
  public byte @Nullable [] getFlushed(byte[] key) {
    return flushed.get(key);
  }

  @Override
  public void requestFlush() {
    flushed = rows;
  }

  @Override
  public List<byte[]> splits(int ranges) {
    // By bytes, as the real stores go.
    NavigableMap<Long, byte[]> byStart = new TreeMap<>();
    long bytes = 0;
    try (StoreCursor cursor = view().cursor(new byte[0], new byte[] {-1})) {
      while (cursor.next()) {
        byStart.put(bytes, cursor.copyKey());
        bytes += cursor.keyLength() + cursor.valueLength();
      }
    }
    long total = bytes;
    int parts = Math.min(ranges, byStart.size());
    return IntStream.range(1, parts)
        .mapToObj(i -> byStart.floorEntry(i * total / parts).getValue())
        .distinct()
        .toList();
  }

  @Override
  public void close() {}

  private record View(RowTree rows, Runnable beforeEachRow, BooleanSupplier outdated)
      implements StoreView {
    @Override
    public boolean isOutdated() {
      return outdated.getAsBoolean();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.get(key);
    }

    /** Uses all the freedom that a real store has. */
    @Override
    public void getEach(List<byte[]> keys, RowReceiver receiver) {
      for (int place = keys.size() - 1; place >= 0; place--) {
        if (place % 3 == 1) {
          receiver.onDeclined(place);
        } else {
          receiver.onRow(place, get(keys.get(place)));
          receiver.beforeWait();
        }
      }
    }

    @Override
    public StoreCursor cursor(byte[] from, byte[] to) {
      return new TreeCursor(this, from, to);
    }

    @Override
    public void close() {}
  }

  private static final class TreeCursor implements StoreCursor {
    private final View view;
    private final byte[] to;
    private byte[] nextFrom;
    private byte[] key = {};
    private byte[] value = {};

    TreeCursor(View view, byte[] from, byte[] to) {
      this.view = view;
      this.nextFrom = from;
      this.to = to;
    }

    @Override
    public boolean next() {
      return seek(nextFrom);
    }

    @Override
    public boolean seek(byte[] target) {
      view.beforeEachRow.run();
      Row row = view.rows.ceiling(target);
      if (row == null || Arrays.compareUnsigned(row.key(), to) >= 0) {
        return false;
      }
      key = row.key();
      value = requireNonNull(row.value());
      nextFrom = Arrays.copyOf(key, key.length + 1);
      return true;
    }

    @Override
    public byte[] keyBuffer() {
      return key;
    }

    @Override
    public int keyLength() {
      return key.length;
    }

    @Override
    public byte[] valueBuffer() {
      return value;
    }

    @Override
    public int valueLength() {
      return value.length;
    }

    @Override
    public void close() {}
  }
}
