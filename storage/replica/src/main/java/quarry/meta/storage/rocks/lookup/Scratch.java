package quarry.meta.storage.rocks.lookup;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** What one thread needs to search block after block. It takes memory only for the first. */
final class Scratch implements AutoCloseable {
  /** A usual block, as it is stored and expanded. */
  private static final int BYTES = 12 << 10;

  final BlockCursor cursor = new BlockCursor();
  private @Nullable Arena arena;
  private MemorySegment memory = MemorySegment.NULL;
  private long used;

  /** See {@link Lookup#take}. */
  void search(Lookup lookup, @Nullable MemorySegment stored) {
    if (memory.byteSize() > BYTES) {
      close();
    }
    used = 0;
    lookup.take(stored, cursor, (bytes, _) -> allocate(bytes));
  }

  @Override
  public void close() {
    if (arena != null) {
      arena.close();
      arena = null;
      memory = MemorySegment.NULL;
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // With this object.
  private MemorySegment allocate(long bytes) {
    if (arena == null) {
      arena = Arena.ofConfined();
    }
    if (used + bytes > memory.byteSize()) {
      memory = arena.allocate(Math.max(BYTES, used + bytes));
      used = 0;
    }
    used += bytes;
    return memory.asSlice(used - bytes, bytes);
  }
}
