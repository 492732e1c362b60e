package quarry.meta.listenerstore.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Native memory that the system hands over only as it is touched, in huge pages if it can. */
public final class LazyMemory {
  private static final Logger LOG = LoggerFactory.getLogger(LazyMemory.class);

  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long CACHE_LINE_BYTES = 64;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private LazyMemory() {}

  /** Returns zeros. They are freed only once unreachable, so no late reader can crash the JVM. */
  public static MemorySegment reserve(long bytes) {
    long address = Libc.calloc(bytes + CACHE_LINE_BYTES);
    if (address == 0) {
      throw new OutOfMemoryError("cannot reserve " + bytes + " bytes of native memory");
    }
    MemorySegment memory =
        MemorySegment.ofAddress(address)
            .reinterpret(bytes + CACHE_LINE_BYTES, Arena.ofAuto(), Libc::free)
            .asSlice(-address & (CACHE_LINE_BYTES - 1), bytes);
    advise(memory, MADV_HUGEPAGE);
    return memory;
  }

  /** Gives most of the memory back at once. Its contents are undefined afterwards. */
  public static void discard(MemorySegment memory) {
    advise(memory, MADV_DONTNEED);
  }

  private static void advise(MemorySegment memory, int advice) {
    long start = (memory.address() + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
    long end = (memory.address() + memory.byteSize()) & -HUGE_PAGE_BYTES;
    try {
      if (Libc.IS_KNOWN_LINUX && start < end) {
        Libc.syscall("madvise", Libc.SYS_MADVISE, start, end - start, advice, 0, 0);
      }
    } catch (IOException e) {
      LOG.debug("The kernel takes no advice on the page pool's memory", e);
    }
  }
}
