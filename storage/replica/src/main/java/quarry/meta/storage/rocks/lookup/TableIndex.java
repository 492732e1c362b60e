package quarry.meta.storage.rocks.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static quarry.meta.storage.rocks.lookup.TableBlocks.require;
import static quarry.meta.storage.rocks.lookup.TableBlocks.withoutTrailer;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import quarry.meta.storage.rocks.lookup.BlockCursor.Layout;

/**
 * A checked copy of one table's filter and index, which tells the one block that may have a key.
 */
final class TableIndex {
  private static final int LINE_BYTES = 64;
  private static final int FILTER_FOOTER_BYTES = 5;
  private static final int MAX_PROBES = 30;
  private static final int PROBE_FACTOR = 0x9e3779b9;

  /** Where some blocks lie in the file, with their trailers. */
  record Span(long offset, long bytes) {}

  /**
   * What a table's smaller blocks say about it.
   *
   * @param index its parts, and then {@code top}, which lists them
   */
  record Outline(Span filter, Span index, Span top, Layout layout, KeyHull deleted) {
    long bytes() {
      return filter.bytes + index.bytes;
    }
  }

  private final TableBlocks blocks;
  private final Outline outline;
  private final MemorySegment filter;
  private final long lines;
  private final int probes;
  private final MemorySegment index;
  private final MemorySegment top;

  TableIndex(TableBlocks blocks, Outline outline, Arena arena) throws IOException {
    this.blocks = blocks;
    this.outline = outline;
    filter = read(outline.filter, arena);
    blocks.requirePlain(outline.filter.offset, filter);
    // See GetBloomBitsReader in RocksDB's filter_policy.cc.
    long bits = withoutTrailer(filter).byteSize() - FILTER_FOOTER_BYTES;
    require(bits >= LINE_BYTES, "the filter is empty");
    lines = bits / LINE_BYTES;
    int kindAndProbes = filter.get(BlockCursor.INT, bits + 1);
    probes = kindAndProbes >>> Byte.SIZE;
    require(
        filter.get(JAVA_BYTE, bits) == -1
            && (byte) kindAndProbes == 0
            && probes >= 1
            && probes <= MAX_PROBES,
        "the filter is of another kind");

    index = read(outline.index, arena);
    top = checkedPart(outline.top.offset, outline.top.bytes);
    BlockCursor parts = new BlockCursor();
    for (parts.open(top, outline.layout); parts.next(); ) {
      checkedPart(parts.blockOffset(), parts.blockBytes());
    }
  }

  /** Throws for a table that has no filter, or whose index is not in parts. */
  static Outline outline(TableBlocks blocks) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment directory = blocks.readDirectory(arena);
      BlockCursor cursor = new BlockCursor();
      require(!find(cursor, directory, "rocksdb.compression_dict"), "the table has a dictionary");
      Span filter = named(directory, "fullfilter.rocksdb.BuiltinBloomFilter");
      Span top = named(directory, "rocksdb.index");
      Span about = named(directory, "rocksdb.properties");
      MemorySegment properties = blocks.read(about.offset, about.bytes, arena);
      require(
          find(cursor, properties, "rocksdb.index.partitions")
              && isSet(properties, "rocksdb.index.value.is.delta.encoded"),
          "the index is of another kind");
      Layout layout =
          isSet(properties, "rocksdb.index.key.is.user.key") ? Layout.INDEX : Layout.TAGGED_INDEX;
      cursor.open(blocks.read(top.offset, top.bytes, arena), layout);
      require(cursor.next(), "the index is empty");
      Span index = new Span(cursor.blockOffset(), top.offset + top.bytes - cursor.blockOffset());

      KeyHull deleted = KeyHull.EMPTY;
      if (find(cursor, directory, "rocksdb.range_del")) {
        cursor.readValueAsHandle();
        cursor.open(blocks.read(cursor.blockOffset(), cursor.blockBytes(), arena), Layout.ROWS);
        while (cursor.next()) {
          deleted = deleted.with(cursor.key(), cursor.value());
        }
      }
      return new Outline(filter, index, top, layout, deleted);
    }
  }

  TableBlocks blocks() {
    return blocks;
  }

  boolean mayDeleteByRange(byte[] key) {
    return outline.deleted.contains(key);
  }

  /** Reads a byte of what {@link #mayHave} will, and returns it. */
  byte touchFilter(long hash) {
    return filter.get(JAVA_BYTE, lineOf(hash));
  }

  /** As FastLocalBloomImpl in RocksDB's bloom_impl.h, for a {@link RocksFunctions#filterHash}. */
  boolean mayHave(long hash) {
    long line = lineOf(hash);
    int probe = (int) (hash >>> Integer.SIZE);
    for (int i = 0; i < probes; i++, probe *= PROBE_FACTOR) {
      int bit = probe >>> 23;
      if ((filter.get(JAVA_BYTE, line + (bit >>> 3)) & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Leaves the cursor at the entry of the key's block, or returns false if no block can have it.
   */
  boolean locate(byte[] key, long sequence, BlockCursor cursor) throws IOException {
    cursor.open(top, outline.layout);
    if (!cursor.seek(key, sequence)) {
      return false;
    }
    cursor.open(withoutTrailer(part(cursor.blockOffset(), cursor.blockBytes())), outline.layout);
    require(cursor.seek(key, sequence), "a part of the index ends too soon");
    return true;
  }

  private long lineOf(long hash) {
    return (((hash & 0xffffffffL) * lines) >>> Integer.SIZE) * LINE_BYTES;
  }

  private MemorySegment part(long offset, long bytes) {
    return index.asSlice(offset - outline.index.offset, bytes);
  }

  private MemorySegment checkedPart(long offset, long bytes) throws IOException {
    blocks.requirePlain(offset, part(offset, bytes));
    return withoutTrailer(part(offset, bytes));
  }

  private MemorySegment read(Span span, Arena arena) throws IOException {
    MemorySegment memory = arena.allocate(span.bytes, LINE_BYTES);
    blocks.file().read(span.offset, memory);
    return memory;
  }

  private static Span named(MemorySegment directory, String name) throws IOException {
    BlockCursor cursor = new BlockCursor();
    require(find(cursor, directory, name), "the table has no " + name);
    cursor.readValueAsHandle();
    return new Span(cursor.blockOffset(), cursor.blockBytes());
  }

  private static boolean isSet(MemorySegment properties, String name) throws IOException {
    BlockCursor cursor = new BlockCursor();
    require(find(cursor, properties, name), "the table has no " + name);
    return cursor.value()[0] != 0;
  }

  private static boolean find(BlockCursor cursor, MemorySegment block, String name)
      throws IOException {
    byte[] key = name.getBytes(US_ASCII);
    cursor.open(block, Layout.NAMES);
    return cursor.seek(key, 0) && cursor.isAt(key);
  }
}
