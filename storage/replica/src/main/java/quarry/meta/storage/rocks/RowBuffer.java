package quarry.meta.storage.rocks;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.buffer.Chunks;
import quarry.meta.namespace.store.buffer.KeyTable;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * Recent rows, with the versions that older views need. Adding one is an append and a probe of a
 * hash table. Keys are put in order only when a cursor or RocksDB needs that, by the thread that
 * needs it. One thread at a time adds and takes snapshots; any thread reads a snapshot.
 */
final class RowBuffer {
  /** Enough for the smallest batch of typical rows. */
  private static final int MIN_KEYS = 8192;

  /** Sorting more than this takes longer than a reader should wait. */
  private static final int MAX_KEYS_SORTED_AT_ONCE = 16_384;

  /** Picking a range out of all keys this many times takes longer than sorting them. */
  private static final int MAX_SCANS = 48;

  /** A replica that lists from memory still opens a cursor now and then. */
  private static final int CURSORS_OF_A_LISTED_BUFFER = 16;

  private final RowArena arena;
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicInteger cursors = new AtomicInteger();
  private final AtomicInteger scans = new AtomicInteger();

  private KeyTable table;

  /** Addresses, oldest first. */
  private int[] keys;

  private int count;

  /** Some number of the oldest keys, in key order. Threads that race here only repeat work. */
  private volatile int[] order = {};

  /** Held for a long sort, which dozens of readers must not each repeat on the leader's cores. */
  private final Object longSort = new Object();

  // For the group that is being added.
  private final long[] hashes = new long[RowArena.FETCHED_TOGETHER];

  @SuppressWarnings("unused")
  private int touched;

  RowBuffer(Chunks chunks) {
    this(chunks, 0);
  }

  /** Makes room for some keys at once, since growing holds up a write for milliseconds. */
  RowBuffer(Chunks chunks, int expectedKeys) {
    arena = new RowArena(chunks);
    keys = new int[Math.max(MIN_KEYS, 2 * Integer.highestOneBit(expectedKeys))];
    table = new KeyTable(arena, keys.length);
  }

  void add(List<Row> rows) {
    for (int from = 0; from < rows.size(); from += RowArena.FETCHED_TOGETHER) {
      addGroup(rows.subList(from, Math.min(rows.size(), from + RowArena.FETCHED_TOGETHER)));
    }
  }

  long bytes() {
    return arena.bytes();
  }

  /** Returns whether cursors read it often. */
  boolean isListed() {
    return cursors.get() >= CURSORS_OF_A_LISTED_BUFFER;
  }

  /** Returns the rows as they are now. The caller must close it. */
  Snapshot snapshot() {
    users.incrementAndGet();
    return new Snapshot();
  }

  /** Frees the memory once every snapshot has been closed. Its maker calls this once. */
  void release() {
    if (users.decrementAndGet() == 0) {
      arena.free();
    }
  }

  /** Asks for the whole group's slots, and then its known keys, before it waits for any. */
  private void addGroup(List<Row> rows) {
    int size = rows.size();
    for (int i = 0; i < size; i++) {
      hashes[i] = RowKey.hash(rows.get(i).key(), rows.get(i).key().length);
    }
    touched = table.prefetch(hashes, size, arena.end());
    for (int i = 0; i < size; i++) {
      arena.addVersion(findOrAdd(rows.get(i).key(), hashes[i]), rows.get(i).value());
    }
  }

  private int findOrAdd(byte[] key, long hash) {
    if (count == keys.length) {
      grow();
    }
    int address = table.find(key, hash, arena.end());
    if (address == RowArena.NONE) {
      address = arena.addKey(key);
      keys[count++] = address;
      table.insert(hash, address);
    }
    return address;
  }

  /** Snapshots keep the old arrays, which hold everything that they can see. */
  private void grow() {
    keys = Arrays.copyOf(keys, 2 * keys.length);
    table = table.doubled();
  }

  /** The buffer at one moment. */
  final class Snapshot implements AutoCloseable {
    private final KeyTable known = table;
    private final int[] added = keys;
    private final int addedCount = count;
    private final int end = arena.end();

    /**
     * Returns the row, which may be a delete, or null if the buffer has none.
     *
     * @param hash the key's {@link RowKey#hash}
     */
    @Nullable Row get(byte[] key, long hash) {
      int address = known.find(key, hash, end);
      return address == RowArena.NONE
          ? null
          : new Row(key, arena.copy(arena.versionBelow(address, end)));
    }

    /** Returns at least the rows from {@code from} and below {@code to}. */
    SortedRows range(byte[] from, byte[] to) {
      if (!isListed()) {
        cursors.incrementAndGet();
      }
      if (addedCount - order.length <= MAX_KEYS_SORTED_AT_ONCE
          || scans.incrementAndGet() > MAX_SCANS) {
        return all();
      }
      int[] within =
          Arrays.stream(added, 0, addedCount)
              .filter(key -> arena.compare(key, from) >= 0 && arena.compare(key, to) < 0)
              .toArray();
      return new SortedRows(arena, KeySort.sort(arena, within), end);
    }

    SortedRows all() {
      if (addedCount - order.length <= MAX_KEYS_SORTED_AT_ONCE) {
        return sortNewer();
      }
      synchronized (longSort) {
        return sortNewer();
      }
    }

    private SortedRows sortNewer() {
      int[] sorted = order;
      if (sorted.length < addedCount) {
        int[] newer = KeySort.sort(arena, Arrays.copyOfRange(added, sorted.length, addedCount));
        sorted = KeySort.merge(arena, sorted, newer);
        if (sorted.length > order.length) {
          order = sorted;
        }
      }
      return new SortedRows(arena, sorted, end);
    }

    @Override
    public void close() {
      release();
    }
  }
}
