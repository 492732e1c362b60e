package quarry.meta.namespace.resident;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static quarry.meta.namespace.resident.PageFormat.PAGE_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/** Numbered pages of native memory. One thread at a time allocates and writes; any thread reads. */
final class Pages {
  private static final int LINE_BYTES = 64;

  /** Memory is first touched this many pages at a time, which is about one huge page. */
  private static final int PAGES_PER_STEP = 1000;

  /** The memory budget is used up. The tree is then half changed, and must be dropped. */
  static final class FullException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private final Arena arena = Arena.ofShared();
  private final int capacity;

  /** Any access throws {@link IllegalStateException} once the pages are closed. */
  final MemorySegment memory;

  /** The generation that is being written, or was written last. */
  volatile long newestGeneration;

  private volatile int allocated;

  /** How many pages have memory behind them. Raised under this object's monitor. */
  private volatile int reserved;

  /** Free pages form a list through their headers. Negative if there are none. */
  private int firstFree = -1;

  Pages(long maxBytes) {
    int wanted = Math.clamp(maxBytes / PAGE_BYTES, PAGES_PER_STEP, Integer.MAX_VALUE / 2);
    MemorySegment block =
        NativeMemory.allocate(offset(wanted) + PageFormat.MAX_REACH + LINE_BYTES, arena);
    capacity = block.byteSize() == 0 ? 0 : wanted;
    memory = block.asSlice(-block.address() & (LINE_BYTES - 1));
  }

  static long offset(int page) {
    return (long) page * PAGE_BYTES;
  }

  int allocate() throws FullException {
    int page = firstFree;
    if (page >= 0) {
      firstFree = memory.get(JAVA_INT_UNALIGNED, offset(page) + PageFormat.BODIES);
      return page;
    }
    page = allocated;
    if (page == capacity) {
      throw new FullException();
    }
    allocated = page + 1;
    if (page == reserved) {
      reserve();
    }
    return page;
  }

  /** Gets some memory ahead of need, since fresh memory can take milliseconds. Any thread. */
  synchronized void reserve() {
    int from = reserved;
    if (arena.scope().isAlive() && from < allocated + 2 * PAGES_PER_STEP) {
      int to = Math.min(capacity, from + PAGES_PER_STEP);
      memory.asSlice(offset(from), offset(to - from)).fill((byte) 0);
      reserved = to;
    }
  }

  /** Later changes belong to a new generation, and readers of earlier ones will not use them. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time writes.
  void beginGeneration() {
    newestGeneration++;
  }

  void free(int page) {
    stamp(page);
    memory.set(JAVA_INT_UNALIGNED, offset(page) + PageFormat.BODIES, firstFree);
    firstFree = page;
  }

  /** Replaces all of a page but its stamp with the same bytes of {@code content}. */
  void write(int page, byte[] content) {
    stamp(page);
    int from = PageFormat.COUNT;
    MemorySegment.copy(content, from, memory, JAVA_BYTE, offset(page) + from, PAGE_BYTES - from);
  }

  /** Copies a page. A reader must then ask whether it {@link #isUnchanged}. */
  void read(int page, byte[] target) {
    MemorySegment.copy(memory, JAVA_BYTE, offset(page), target, 0, PAGE_BYTES);
  }

  /** Must come before any change to a page, so that readers of earlier generations notice. */
  void stamp(int page) {
    memory.set(JAVA_LONG_UNALIGNED, offset(page) + PageFormat.STAMP, newestGeneration);
    VarHandle.storeStoreFence();
  }

  /** Whether all that was read from a page so far is as it was in {@code generation}. */
  boolean isUnchanged(int page, long generation) {
    VarHandle.loadLoadFence();
    return memory.get(JAVA_LONG_UNALIGNED, offset(page) + PageFormat.STAMP) <= generation;
  }

  /**
   * Has the processor fetch pages, all at the same time; a negative number is harmless. Java has no
   * prefetch, so this reads them, and tests their sum lest the reads be optimized away.
   */
  void fetch(int[] numbers) {
    int sum = 0;
    // The first lines first, since finding a page takes longer than reading on in it.
    for (int page : numbers) {
      sum += memory.get(JAVA_BYTE, offset(Math.max(0, page)));
    }
    for (int page : numbers) {
      long base = offset(Math.max(0, page));
      for (int line = LINE_BYTES; line < PAGE_BYTES; line += LINE_BYTES) {
        sum += memory.get(JAVA_BYTE, base + line);
      }
    }
    if (sum == Integer.MIN_VALUE) {
      throw new AssertionError("so few bytes cannot add up to this");
    }
  }

  /** Frees the memory. Safe while others read. */
  synchronized void close() {
    arena.close();
  }
}
