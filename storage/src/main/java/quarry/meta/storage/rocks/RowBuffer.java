package quarry.meta.storage.rocks;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row;

/**
 * Recent rows in key order, with the versions that older views need. One thread adds; any thread
 * reads.
 */
final class RowBuffer {
  /** What a row costs beside its bytes. */
  private static final int ROW_OVERHEAD_BYTES = 96;

  /** A row as of one write, and what it replaced in this buffer. */
  record Version(Row row, long write, @Nullable Version older) {
    /** Returns the row that a view made after {@code lastWrite} sees, if it sees any. */
    @Nullable Row asOf(long lastWrite) {
      Version version = this;
      while (version != null && version.write > lastWrite) {
        version = version.older;
      }
      return version == null ? null : version.row;
    }
  }

  private final ConcurrentSkipListMap<byte[], Version> rows =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private long bytes;

  void add(Row row, long write) {
    rows.compute(row.key(), (_, older) -> new Version(row, write, older));
    bytes += ROW_OVERHEAD_BYTES + row.key().length + (row.value() == null ? 0 : row.value().length);
  }

  long bytes() {
    return bytes;
  }

  @Nullable Row get(byte[] key, long lastWrite) {
    Version newest = rows.get(key);
    return newest == null ? null : newest.asOf(lastWrite);
  }

  /** Returns the rows, deletes included, from {@code from} on. */
  Iterator<Version> from(byte[] from) {
    return rows.tailMap(from).values().iterator();
  }

  /** Returns each key's newest row, in key order. */
  List<Row> newest() {
    return rows.values().stream().map(Version::row).toList();
  }
}
