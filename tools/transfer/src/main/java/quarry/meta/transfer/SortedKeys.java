package quarry.meta.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.sort.StableSort;

/** Cuts sorted rows into chunks of whole keys. For one thread. */
final class SortedKeys {
  private static final int CHUNK_BYTES = 32 << 20;

  /** One key's rows are held together. */
  private static final int MAX_KEY_BYTES = 64 << 20;

  private static final int ROW_OVERHEAD_BYTES = 200;

  /** A decoded entry of user metadata is several objects, however short it is. */
  private static final int ENTRY_OVERHEAD_BYTES = 150;

  private final StableSort.Values values;
  private final RowPacking packing;

  private final int chunkRows;
  private StableSort.@Nullable Value ahead;
  private long taken;
  private boolean slices;

  /** The last row of a slice that another follows. */
  private @Nullable Row joint;

  SortedKeys(StableSort.Values values, RowPacking packing, int chunkRows) throws IOException {

    this.values = values;
    this.packing = packing;

    this.chunkRows = chunkRows;
    this.ahead = values.next();
  }

  /** Hands out an export's long history as {@link KeyRows.Slice}s, each ending its chunk. */
  SortedKeys inSlices() {
    slices = true;
    return this;
  }

  /** How many rows have been handed out in chunks. */
  long taken() {
    return taken;
  }

  boolean hasMore() {
    return ahead != null;
  }

  /** The next keys in order, each with all of its rows. */
  Chunk next() throws IOException {
    Chunk chunk = new Chunk();
    long end = taken + chunkRows;
    for (long bytes = 0; ahead != null && taken < end && bytes < CHUNK_BYTES; ) {
      bytes += moveKey(ahead, chunk);
    }
    return chunk;
  }

  /** Returns about how much memory the key's rows take. */
  private long moveKey(StableSort.Value first, Chunk chunk) throws IOException {
    List<Row> rows = new ArrayList<>(1);
    boolean isFirst = joint == null;
    if (joint != null) {
      rows.add(joint);
      joint = null;
    }
    long count = rows.size();
    long bytes = 0;
    boolean mayCut = slices;
    for (; ahead != null && ahead.hasKeyOf(first); advance()) {
      if (mayCut && bytes >= CHUNK_BYTES && count == rows.size()) {
        joint = rows.getLast();
        break;
      }
      count++;
      bytes += ahead.bytes().length + ROW_OVERHEAD_BYTES;
      if (bytes <= MAX_KEY_BYTES) {
        Row row = packing.unpack(ahead);
        bytes += (long) row.state().record().getUserMetadataCount() * ENTRY_OVERHEAD_BYTES;
        mayCut &= row.rank() != 0 && (rows.isEmpty() || row.rank() < rows.getLast().rank());
        rows.add(row);
      }
    }
    if (count == rows.size()) {
      chunk.add(first.bucket(), new KeyRows(rows, new KeyRows.Slice(isFirst, joint == null)));
    } else {
      chunk.leftOut.unsettled(
          rows.getFirst().place(),
          "the key has " + count + " rows, which are too many to settle; keep only the newest",
          count);
    }
    return bytes;
  }

  private void advance() throws IOException {
    taken++;
    ahead = values.next();
  }
}
