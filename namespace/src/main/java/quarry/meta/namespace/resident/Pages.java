package quarry.meta.namespace.resident;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/** Numbered pages of native memory. One thread at a time allocates and writes; any thread reads. */
final class Pages {
  /**
   * Holds the longest entry. With its stamp a page is 33 cache lines, which spreads them over sets.
   */
  static final int PAGE_BYTES = 33 * 64 - Long.BYTES;

  private static final int STRIDE = PAGE_BYTES + Long.BYTES;

  /** One huge page, where the system gives them. */
  private static final int CHUNK_BYTES = 2 << 20;

  private static final int PAGES_PER_CHUNK = CHUNK_BYTES / STRIDE;

  private static final int SPARE_CHUNKS = 2;

  /** The memory budget is used up. The tree is then half changed, and must be dropped. */
  static final class FullException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private final Arena arena = Arena.ofShared();
  private final MemorySegment[] chunks;
  private int allocated;

  /** How many chunks exist. Raised under this object's monitor. */
  private volatile int reserved;

  /** How many chunks are in use. */
  private volatile int used;

  /** Free pages form a list through their first bytes. Negative if there are none. */
  private int firstFree = -1;

  Pages(long maxBytes) {
    int maxChunks = Integer.MAX_VALUE / PAGES_PER_CHUNK;
    chunks = new MemorySegment[Math.clamp(maxBytes / CHUNK_BYTES, 1, maxChunks)];
  }

  int allocate() throws FullException {
    if (firstFree >= 0) {
      int page = firstFree;
      firstFree = chunk(page).get(ValueLayout.JAVA_INT, offset(page) + Long.BYTES);
      return page;
    }
    if (allocated == chunks.length * PAGES_PER_CHUNK) {
      throw new FullException();
    }
    if (allocated % PAGES_PER_CHUNK == 0) {
      used = allocated / PAGES_PER_CHUNK + 1;
      while (reserved < used) {
        reserve();
      }
    }
    return allocated++;
  }

  /** Gets one more chunk ahead of need, since fresh memory can take milliseconds. Any thread. */
  synchronized void reserve() {
    int next = reserved;
    if (arena.scope().isAlive() && next < Math.min(chunks.length, used + SPARE_CHUNKS)) {
      chunks[next] = arena.allocate(CHUNK_BYTES, CHUNK_BYTES);
      reserved = next + 1;
    }
  }

  void free(int page, long generation) {
    stamp(page, generation).set(ValueLayout.JAVA_INT, offset(page) + Long.BYTES, firstFree);
    firstFree = page;
  }

  void write(int page, long generation, byte[] content, int length) {
    MemorySegment.copy(
        content,
        0,
        stamp(page, generation),
        ValueLayout.JAVA_BYTE,
        offset(page) + Long.BYTES,
        length);
  }

  /** Copies a page. Returns false if it has changed since {@code generation}, or is gone. */
  boolean read(int page, long generation, byte[] target) {
    MemorySegment chunk = chunk(page);
    try {
      MemorySegment.copy(
          chunk, ValueLayout.JAVA_BYTE, offset(page) + Long.BYTES, target, 0, PAGE_BYTES);
      VarHandle.loadLoadFence();
      return chunk.get(ValueLayout.JAVA_LONG, offset(page)) <= generation;
    } catch (IllegalStateException closed) {
      return false;
    }
  }

  /** Frees the memory. Safe while others read. */
  synchronized void close() {
    arena.close();
  }

  private MemorySegment stamp(int page, long generation) {
    MemorySegment chunk = chunk(page);
    chunk.set(ValueLayout.JAVA_LONG, offset(page), generation);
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
