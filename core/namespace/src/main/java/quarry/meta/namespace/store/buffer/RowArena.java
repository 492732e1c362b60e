package quarry.meta.namespace.store.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a write buffer: keys, each with a chain of versions from the newest back. Both are
 * named by addresses, which rise in the order of writing and are multiples of four. One thread
 * adds; any thread reads what was published to it.
 *
 * <pre>
 * a key        its newest version, its length, its bytes
 * a version    the one before it or NONE, its length or DELETED, its bytes
 * </pre>
 */
public final class RowArena {
  public static final int NONE = -1;

  /** About as many loads as a processor can have waiting for memory. */
  public static final int FETCHED_TOGETHER = 32;

  private static final int CACHE_LINE_BYTES = 64;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int LENGTH = Integer.BYTES;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int DELETED = -1;

  private final Chunks pool;
  private final int offsetBits;
  private final byte[][] chunks;
  private int chunkCount;
  private byte[] current = {};
  private int used;
  private long bytes;

  /** Above every address that has been given out. */
  private int end;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private int touched;

  public RowArena(Chunks pool) {
    this.pool = pool;
    this.offsetBits = pool.offsetBits;
    this.chunks = new byte[Integer.MAX_VALUE >>> offsetBits][];
  }

  public long bytes() {
    return bytes;
  }

  public int end() {
    return end;
  }

  public int addKey(byte[] key) {
    return append(NONE, key);
  }

  /** Adds a value, or a delete if it is null. */
  public void addVersion(int key, byte @Nullable [] value) {
    int version = append(link(key), value);
    // A reader of an older view may follow the link at once. It is aligned, so it cannot tear.
    VarHandle.releaseFence();
    INT.set(chunk(key), offset(key), version);
  }

  /**
   * Returns a key's newest version below an {@link #end}, or {@link #NONE}. Given a version in
   * place of the key, it looks only at the older versions.
   */
  public int versionBelow(int key, int viewEnd) {
    int version = link(key);
    VarHandle.acquireFence();
    while (version >= viewEnd) {
      version = link(version);
    }
    return version;
  }

  /** Whether a version is a delete. */
  public boolean isDelete(int version) {
    return length(version) == DELETED;
  }

  /** Starts to load a typical key or version into the processor's cache. */
  public void prefetch(int address) {
    touched += touch(address);
  }

  /** As {@link #prefetch}, for threads that should not share a field. */
  public int touch(int address) {
    byte[] chunk = chunk(address);
    int at = offset(address);
    int last = chunk.length - 1;
    return chunk[at]
        + chunk[Math.min(at + CACHE_LINE_BYTES, last)]
        + chunk[Math.min(at + 2 * CACHE_LINE_BYTES, last)];
  }

  /** As {@link #touch}, for two lines and not three. */
  public int touchKey(int address) {
    byte[] chunk = chunk(address);
    int at = offset(address);
    return chunk[at] + chunk[Math.min(at + CACHE_LINE_BYTES, chunk.length - 1)];
  }

  /**
   * Touches some keys, and then their newest versions below an {@link #end}, which take their
   * places in the array. Loops without a branch to mispredict let the most loads wait together.
   */
  public int touchWithVersions(int[] keys, int from, int to, int viewEnd) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += touch(keys[i]);
    }
    for (int i = from; i < to; i++) {
      keys[i] = versionBelow(keys[i], viewEnd);
    }
    for (int i = from; i < to; i++) {
      sum += touchKey(Math.max(0, keys[i]));
    }
    return sum;
  }

  /** Returns where a key first differs from another, or -1. */
  public int mismatch(int key, byte[] other, int length) {
    int start = start(key);
    return Arrays.mismatch(chunk(key), start, start + length(key), other, 0, length);
  }

  /** Returns one of a key's bytes, or -1 past its end. */
  public int byteAt(int key, int position) {
    return position < length(key) ? chunk(key)[start(key) + position] & 0xFF : -1;
  }

  /** Returns a copy of a key or a version; null for a delete. */
  public byte @Nullable [] copy(int address) {
    int start = start(address);
    int length = length(address);
    return length == DELETED ? null : Arrays.copyOfRange(chunk(address), start, start + length);
  }

  public int compare(int key, byte[] other) {
    return compare(key, other, 0, other.length);
  }

  public int compare(int key, byte[] other, int at, int length) {
    int start = start(key);
    return Arrays.compareUnsigned(chunk(key), start, start + length(key), other, at, at + length);
  }

  public int compare(int key, int other) {
    int start = start(key);
    int otherStart = start(other);
    return Arrays.compareUnsigned(
        chunk(key),
        start,
        start + length(key),
        chunk(other),
        otherStart,
        otherStart + length(other));
  }

  /** Returns the array that holds a key or a version. */
  public byte[] chunk(int address) {
    return chunks[address >>> offsetBits];
  }

  /** Returns where its bytes start in {@link #chunk}. */
  public int start(int address) {
    return offset(address) + HEADER_BYTES;
  }

  /** Negative for a delete. */
  public int length(int address) {
    return (int) INT.get(chunk(address), offset(address) + LENGTH);
  }

  /** Gives the memory back. Nobody may be reading. */
  public void free() {
    for (int i = 0; i < chunkCount; i++) {
      pool.giveBack(chunks[i]);
    }
    Arrays.fill(chunks, 0, chunkCount, new byte[0]);
  }

  private int append(int link, byte @Nullable [] content) {
    int length = content == null ? 0 : content.length;
    int size = HEADER_BYTES + Math.ceilDiv(length, Integer.BYTES) * Integer.BYTES;
    if (size > current.length - used) {
      if (chunkCount == chunks.length) {
        throw new IllegalStateException("one write holds more rows than can be buffered");
      }
      current = pool.take(size);
      chunks[chunkCount++] = current;
      used = 0;
    }
    INT.set(current, used, link);
    INT.set(current, used + LENGTH, content == null ? DELETED : length);
    if (content != null) {
      System.arraycopy(content, 0, current, used + HEADER_BYTES, length);
    }
    int address = (chunkCount - 1) << offsetBits | used;
    used += size;
    bytes += size;
    end = address + 1;
    return address;
  }

  private int link(int address) {
    return (int) INT.get(chunk(address), offset(address));
  }

  private int offset(int address) {
    return address & ((1 << offsetBits) - 1);
  }
}
