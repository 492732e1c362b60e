package quarry.meta.storage.rocks.lookup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.CachedFile;

/** The search for one key through a set of tables, from the newest. It stops for each block. */
final class Lookup {
  enum State {
    NEEDS_BLOCK,
    ANSWERED,
    /** Only RocksDB can say. */
    DECLINED
  }

  private static final byte DELETION = 0;
  private static final byte VALUE = 1;

  private final Table[][] runs;
  private final byte[] key;
  private final long hash;
  private final long sequence;

  /** For each run, the next table that may have the key. A key's versions may span several. */
  private final int[] places;

  private int run;

  /** Keeps the compiler from dropping the loads of {@link #touchFilters}. */
  @SuppressWarnings("unused")
  private int touched;

  private State state = State.NEEDS_BLOCK;
  private @Nullable TableBlocks table;
  private long offset;
  private long bytes;
  private byte @Nullable [] value;

  /** Goes as far as the first block that it needs. */
  Lookup(TableSet tables, byte[] key, long hash, long sequence, BlockCursor cursor) {
    this.runs = tables.runs;
    this.key = key;
    this.hash = hash;
    this.sequence = sequence;
    places = new int[runs.length];
    for (int i = 0; i < places.length; i++) {
      places[i] = firstNotBefore(runs[i]);
    }
    touchFilters();
    try {
      state = advance(cursor);
    } catch (IOException | IndexOutOfBoundsException e) {
      state = State.DECLINED;
    }
  }

  State state() {
    return state;
  }

  /** The answer, which is null for a row that is absent. */
  byte @Nullable [] value() {
    return value;
  }

  CachedFile file() {
    return requireNonNull(table).file();
  }

  /** Of the block that it needs. */
  long offset() {
    return offset;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Searches the block that it needs, and goes on if the key is not there.
   *
   * @param stored the block, or null to read it through the page cache
   */
  void take(@Nullable MemorySegment stored, BlockCursor cursor, SegmentAllocator memory) {
    TableBlocks blocks = requireNonNull(table);
    try {
      cursor.open(
          stored == null
              ? blocks.read(offset, bytes, memory)
              : blocks.contents(offset, stored, memory),
          BlockCursor.Layout.ROWS);
      if (!cursor.seek(key, sequence) || !cursor.isAt(key)) {
        state = advance(cursor);
      } else if (cursor.kind() == VALUE) {
        value = cursor.value();
        state = State.ANSWERED;
      } else {
        state = cursor.kind() == DELETION ? State.ANSWERED : State.DECLINED;
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      state = State.DECLINED;
    }
  }

  /** A dozen waits for memory then overlap. */
  private void touchFilters() {
    int sum = 0;
    for (int i = 0; i < places.length; i++) {
      TableIndex index = places[i] < runs[i].length ? runs[i][places[i]].index() : null;
      sum += index == null ? 0 : index.touchFilter(hash);
    }
    touched = sum;
  }

  private State advance(BlockCursor cursor) throws IOException {
    for (; run < runs.length; run++) {
      Table[] tables = runs[run];
      while (places[run] < tables.length && !tables[places[run]].beginsAfter(key)) {
        Table next = tables[places[run]++];
        if (next.isNewerThan(sequence)) {
          continue;
        }
        TableIndex index = next.index();
        if (index == null || index.mayDeleteByRange(key)) {
          return State.DECLINED;
        }
        if (index.mayHave(hash) && index.locate(key, sequence, cursor)) {
          table = index.blocks();
          offset = cursor.blockOffset();
          bytes = cursor.blockBytes();
          return State.NEEDS_BLOCK;
        }
      }
    }
    return State.ANSWERED;
  }

  private int firstNotBefore(Table[] tables) {
    int low = 0;
    for (int high = tables.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (tables[middle].endsBefore(key)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
