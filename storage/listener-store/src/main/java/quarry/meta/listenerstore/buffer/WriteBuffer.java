package quarry.meta.listenerstore.buffer;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.run.Buffered;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.Found;
import quarry.meta.listenerstore.run.KeyHash;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.buffer.Chunks;
import quarry.meta.namespace.store.buffer.KeyTable;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * Recent changes, with the versions that older views need. One thread at a time adds and takes
 * snapshots; any thread reads a snapshot.
 */
public final class WriteBuffer {
  private static final int MIN_KEYS = 64;

  private static final AtomicLong SERIALS = new AtomicLong();

  private final long serial = SERIALS.incrementAndGet();
  private final RowArena arena;
  private final KeyOrder order;
  private final FolderFilter folders;
  private final AtomicInteger users = new AtomicInteger(1);
  private final long[] hashes = new long[RowArena.FETCHED_TOGETHER];
  private KeyTable table;
  private int keys;

  /** The {@link RowArena#end} before the last delete of a bucket, or -1. */
  private int bucketDeletedAt = -1;

  @SuppressWarnings("unused")
  private int touched;

  /** Makes room for some keys at once, since growing holds up a write for milliseconds. */
  public WriteBuffer(Chunks chunks, long fullBytes, int expectedKeys) {
    folders = new FolderFilter(fullBytes);
    arena = new RowArena(chunks);
    order = new KeyOrder(arena, folders, new LeafHints(fullBytes));
    table = new KeyTable(arena, Math.max(MIN_KEYS, 2 * Integer.highestOneBit(expectedKeys)));
  }

  public void add(List<Row> rows) {
    if (keys == 0 && !rows.isEmpty()) {
      order.start();
    }
    for (int from = 0; from < rows.size(); from += hashes.length) {
      int count = Math.min(hashes.length, rows.size() - from);
      for (int i = 0; i < count; i++) {
        byte[] key = rows.get(from + i).key();
        hashes[i] = KeyHash.ofKey(key, 0, key.length);
      }
      touched = table.prefetch(hashes, count, arena.end());
      for (int i = 0; i < count; i++) {
        add(rows.get(from + i), hashes[i]);
      }
      order.publish();
    }
  }

  public long bytes() {
    return arena.bytes();
  }

  public int keys() {
    return keys;
  }

  /** Returns the changes as they are now. The caller must close it. */
  public Snapshot snapshot() {
    users.incrementAndGet();
    return new Snapshot();
  }

  /** Frees the memory once every snapshot has been closed. Its maker calls this once. */
  public void release() {
    if (users.decrementAndGet() == 0) {
      arena.free();
    }
  }

  private void add(Row row, long hash) {
    boolean isDelete = row.value() == null;
    if (isDelete && row.key().length > 0 && row.key()[0] == Keys.BUCKET) {
      bucketDeletedAt = arena.end();
    }
    int address = table.find(row.key(), hash, arena.end());
    if (address == RowArena.NONE) {
      if (keys++ == table.capacity()) {
        table = table.doubled();
      }
      address = arena.addKey(row.key());
      arena.addVersion(address, row.value());
      table.insert(hash, address);
      order.note(row.key(), address, row.prior(), isDelete, Entries.weight(isDelete, row.prior()));
      return;
    }
    boolean wasDelete = arena.isDelete(arena.versionBelow(address, arena.end()));
    arena.addVersion(address, row.value());
    order.note(row.key(), address, row.prior(), isDelete, (wasDelete ? 1 : 0) - (isDelete ? 1 : 0));
  }

  /** The buffer at one moment. */
  public final class Snapshot implements Buffered, AutoCloseable {
    private final KeyTable known = table;
    private final int end = arena.end();
    private final int changes = order.changeCount();
    private final long bytes = arena.bytes();
    private final int lastBucketDelete = bucketDeletedAt;

    public WriteBuffer buffer() {
      return WriteBuffer.this;
    }

    public long bytes() {
      return bytes;
    }

    /** It sees the versions whose addresses are below this. */
    public int end() {
      return end;
    }

    /** For a caller that is sure of another user. Each use ends with {@link #close}. */
    public Snapshot retain() {
      users.incrementAndGet();
      return this;
    }

    RowArena arena() {
      return arena;
    }

    /** Returns the address of the version that it sees of one of its keys. */
    int versionOf(byte[] key, int length) {
      int address = known.find(key, 0, length, KeyHash.ofKey(key, 0, length), end);
      return arena.versionBelow(address, end);
    }

    @Override
    public Found get(byte[] key, int length, long hash, RunPages pages, ByteWriter out) {
      return get(key, 0, length, hash, out);
    }

    @Override
    public Found get(byte[] key, int at, int length, long hash, ByteWriter out) {
      int address = known.find(key, at, length, hash, end);
      if (address == RowArena.NONE) {
        return Found.NOTHING;
      }
      int version = arena.versionBelow(address, end);
      if (arena.isDelete(version)) {
        return Found.DELETE;
      }
      out.raw(arena.chunk(version), arena.start(version), arena.length(version));
      return Found.VALUE;
    }

    @Override
    public int sift(long[] hashes, int count, int[] likely, int[] scratch) {
      return known.prefetchValues(hashes, count, end, likely, scratch);
    }

    @Override
    public Entries entries(byte @Nullable [] to, RunPages pages) {
      return new BufferEntries(arena, order, end, to, false);
    }

    @Override
    public Walks reuse(@Nullable Walks earlier) {
      return earlier instanceof BufferWalks own
          ? own.reset(arena, order, end)
          : new BufferWalks(arena, order, end);
    }

    @Override
    public long moment() {
      return serial << Integer.SIZE | end;
    }

    @Override
    public boolean partsOf(ByteWriter first, ByteWriter last, int[] parts) {
      return order.leavesOf(first, last, parts);
    }

    @Override
    public boolean isUnchangedSince(long moment, int[] parts) {
      return follows(moment) && order.areUnchanged(parts, (int) moment);
    }

    @Override
    public boolean isFolderUnchangedSince(long moment, long folder) {
      return follows(moment) && folders.isUnchanged(folder, (int) moment);
    }

    @Override
    public boolean hasEveryBucketOf(long moment) {
      return follows(moment) && lastBucketDelete < (int) moment;
    }

    private boolean follows(long moment) {
      return moment >>> Integer.SIZE == serial && (int) moment <= end;
    }

    @Override
    public boolean mayHoldFolder(long hash) {
      return folders.mayHold(hash);
    }

    @Override
    public long weightBelow(byte[] key, RunPages pages) {
      return order.weightBelow(key, end, changes);
    }

    @Override
    public List<byte[]> landmarks(int tier, byte[] from, byte[] to, RunPages pages) {
      return order.keysBetween(TIERS - tier, from, to);
    }

    @Override
    public int extraCost() {
      return order.changeCount() - changes;
    }

    @Override
    public void close() {
      release();
    }
  }
}
