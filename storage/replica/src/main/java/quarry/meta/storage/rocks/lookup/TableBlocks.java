package quarry.meta.storage.rocks.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static quarry.meta.storage.rocks.lookup.BlockCursor.INT;
import static quarry.meta.storage.rocks.lookup.BlockCursor.TRAILER_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import quarry.meta.listenerstore.io.CachedFile;

/**
 * Checks and expands the blocks of one table, by its footer. See table/format.cc in RocksDB.
 *
 * @param context makes each checksum depend on the file, and on the block's place in it
 * @param directoryBytes the length of the block that names the others, which ends at the footer
 */
record TableBlocks(CachedFile file, int context, long directoryBytes) {
  private static final int FOOTER_BYTES = 53;
  private static final int CONTEXT_AT = 9;
  private static final int DIRECTORY_SIZE_AT = 13;
  private static final int VERSION_AT = 41;
  private static final int VERSION = 7;

  private static final byte XXH3 = 4;
  private static final byte PLAIN = 0;
  private static final byte LZ4 = 4;

  /** RocksDB has checked the footer. A wrong one could only fail every block's checksum here. */
  static TableBlocks of(CachedFile file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment footer = arena.allocate(FOOTER_BYTES);
      file.read(file.size() - FOOTER_BYTES, footer);
      require(footer.get(INT, VERSION_AT) == VERSION, "the table has another format");
      require(footer.get(JAVA_BYTE, 0) == XXH3, "the table has other checksums");
      long directory = Integer.toUnsignedLong(footer.get(INT, DIRECTORY_SIZE_AT));
      return new TableBlocks(file, footer.get(INT, CONTEXT_AT), directory + TRAILER_BYTES);
    }
  }

  static void require(boolean condition, String problem) throws IOException {
    if (!condition) {
      throw new IOException(problem);
    }
  }

  MemorySegment readDirectory(SegmentAllocator memory) throws IOException {
    return read(file.size() - FOOTER_BYTES - directoryBytes, directoryBytes, memory);
  }

  /** Reads through the page cache, and returns the block's {@link #contents}. */
  MemorySegment read(long offset, long bytes, SegmentAllocator memory) throws IOException {
    require(offset >= 0 && offset + bytes <= file.size(), "a block lies outside its table");
    MemorySegment stored = memory.allocate(bytes);
    file.read(offset, stored);
    return contents(offset, stored, memory);
  }

  /** Takes a block with its trailer, and returns it checked and expanded. */
  MemorySegment contents(long offset, MemorySegment stored, SegmentAllocator memory)
      throws IOException {
    if (compression(offset, stored) == PLAIN) {
      return withoutTrailer(stored);
    }
    long at = 0;
    long length = 0;
    for (byte part = -1; part < 0; at++) {
      part = stored.get(JAVA_BYTE, at);
      length |= (part & 0x7fL) << (7 * at);
    }
    MemorySegment expanded = memory.allocate(length);
    require(
        RocksFunctions.expandLz4(withoutTrailer(stored).asSlice(at), expanded),
        "a block does not expand");
    return expanded;
  }

  /** Checks a block that is to be used where it lies. */
  void requirePlain(long offset, MemorySegment stored) throws IOException {
    require(compression(offset, stored) == PLAIN, "an index or a filter is compressed");
  }

  static MemorySegment withoutTrailer(MemorySegment stored) {
    return stored.asSlice(0, stored.byteSize() - TRAILER_BYTES);
  }

  private byte compression(long offset, MemorySegment stored) throws IOException {
    long summed = stored.byteSize() - Integer.BYTES;
    int place = context == 0 ? 0 : context ^ ((int) offset + (int) (offset >>> Integer.SIZE));
    require(
        RocksFunctions.checksum(XXH3, stored.asSlice(0, summed)) + place == stored.get(INT, summed),
        "a block fails its checksum");
    byte kind = stored.get(JAVA_BYTE, summed - 1);
    require(kind == PLAIN || kind == LZ4, "a block has another compression");
    return kind;
  }
}
