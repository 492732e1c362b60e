package quarry.meta.namespace.resident;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/** Numbered pages of native memory. One thread at a time allocates and writes; any thread reads. */
final class Pages {
  /** Holds the longest entry. With its stamp a page is 33 cache lines, which spreads them over sets. */
  static final int PAGE_BYTES = 33 * 64 - Long.BYTES;

  private static final int STRIDE = PAGE_BYTES + Long.BYTES;

  /** A stamp is a generation, above this many bits for the length of the page's content. */
  private static final int LENGTH_BITS = 12;

  /** One huge page, where the system gives them. */
  private static final int CHUNK_BYTES = 2 << 20;

  private static final int PAGES_PER_CHUNK = CHUNK_BYTES / STRIDE;
  private static final int SPARE_CHUNKS = 2;

  /** The memory budget is used up. The tree is then half changed, and must be dropped. */
  static final class FullException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Where pages of one kind come from. */
  private static final class Supply {
    /** The next page never yet used, unless that would begin a chunk. */
    int next;

    /** Free pages form a list through their first bytes. Negative if there are none. */
    int firstFree = -1;
  }

  private final Arena arena = Arena.ofShared();
  private final MemorySegment[] chunks;

  // Branches have chunks of their own, so that the processor can keep their addresses translated.
  private final Supply leaves = new Supply();
  private final Supply branches = new Supply();

  /** How many chunks exist. Raised under this object's monitor. */
  private volatile int reserved;

  /** How many chunks are in use. */
  private volatile int used;

  Pages(long maxBytes) {
    int maxChunks = Integer.MAX_VALUE / PAGES_PER_CHUNK;
    chunks = new MemorySegment[Math.clamp(maxBytes / CHUNK_BYTES, 2, maxChunks)];
  }

  int allocate(boolean isBranch) throws FullException {
    Supply supply = isBranch ? branches : leaves;
    if (supply.firstFree >= 0) {
      int page = supply.firstFree;
      supply.firstFree = chunk(page).get(ValueLayout.JAVA_INT, offset(page) + Long.BYTES);
      return page;
    }
    if (supply.next % PAGES_PER_CHUNK == 0) {
      supply.next = takeChunk() * PAGES_PER_CHUNK;
    }
    return supply.next++;
  }

  /** Gets one more chunk ahead of need, since fresh memory can take milliseconds. Any thread. */
  synchronized void reserve() {
    int next = reserved;
    if (arena.scope().isAlive() && next < Math.min(chunks.length, used + SPARE_CHUNKS)) {
      chunks[next] = arena.allocate(CHUNK_BYTES, CHUNK_BYTES);
      reserved = next + 1;
    }
  }

  void free(int page, boolean isBranch, long generation) {
    Supply supply = isBranch ? branches : leaves;
    stamp(page, generation, 0).set(ValueLayout.JAVA_INT, offset(page) + Long.BYTES, supply.firstFree);
    supply.firstFree = page;
  }

  void write(int page, long generation, byte[] content, int length) {
    MemorySegment chunk = stamp(page, generation, length);
    MemorySegment.copy(content, 0, chunk, ValueLayout.JAVA_BYTE, offset(page) + Long.BYTES, length);
  }

  /**
   * Copies a page. Returns false if it has changed since {@code generation}, or is gone.
   *
   * @param likelyBytes how much to fetch at once, without first waiting to learn the length
   */
  boolean read(int page, long generation, byte[] target, int likelyBytes) {
    try {
      long stamp = copy(page, target, likelyBytes);
      if ((stamp & ((1 << LENGTH_BITS) - 1)) > likelyBytes) {
        stamp = copy(page, target, PAGE_BYTES);
      }
      return stamp >>> LENGTH_BITS <= generation;
    } catch (IllegalStateException closed) {
      return false;
    }
  }

  /** Frees the memory. Safe while others read. */
  synchronized void close() {
    arena.close();
  }

  private int takeChunk() throws FullException {
    int chunk = used;
    if (chunk == chunks.length) {
      throw new FullException();
    }
    used = chunk + 1;
    if (reserved <= chunk) {
      reserve();
    }
    return chunk;
  }

  /** Returns the stamp as it was after the copy. */
  private long copy(int page, byte[] target, int length) {
    MemorySegment chunk = chunk(page);
    MemorySegment.copy(chunk, ValueLayout.JAVA_BYTE, offset(page) + Long.BYTES, target, 0, length);
    VarHandle.loadLoadFence();
    return chunk.get(ValueLayout.JAVA_LONG, offset(page));
  }

  private MemorySegment stamp(int page, long generation, int length) {
    MemorySegment chunk = chunk(page);
    chunk.set(ValueLayout.JAVA_LONG, offset(page), generation << LENGTH_BITS | length);
    VarHandle.storeStoreFence();
    return chunk;
  }

  private MemorySegment chunk(int page) {
    return chunks[page / PAGES_PER_CHUNK];
  }

  private static long offset(int page) {
    return (long) (page % PAGES_PER_CHUNK) * STRIDE;
  }
}
