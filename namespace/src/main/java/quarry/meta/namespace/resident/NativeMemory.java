package quarry.meta.namespace.resident;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Gets a large range of addresses that takes memory only as it is used, which {@link
 * Arena#allocate} cannot, since it clears what it gives. It is one block because the C library asks
 * for huge pages only for large ones.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  private static final MethodHandle MALLOC =
      libc("malloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG));
  private static final MethodHandle FREE = libc("free", FunctionDescriptor.ofVoid(ADDRESS));

  private NativeMemory() {}

  /** The content is undefined. The result is empty if the system refuses. */
  static MemorySegment allocate(long bytes, Arena arena) {
    try {
      MemorySegment block = (MemorySegment) MALLOC.invokeExact(bytes);
      return block.reinterpret(block.address() == 0 ? 0 : bytes, arena, NativeMemory::free);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call malloc", e);
    }
  }

  private static void free(MemorySegment block) {
    try {
      FREE.invokeExact(block);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call free", e);
    }
  }

  private static MethodHandle libc(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
