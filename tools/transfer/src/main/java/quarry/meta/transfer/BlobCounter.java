package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.store.Row;
import quarry.meta.sort.RowSorter;

/** Counts each blob's holders for a load, which has no leader to do that. Thread-safe. */
final class BlobCounter implements Closeable {
  private static final byte[] ONE = count(1);

  private final RowSorter counts;

  BlobCounter(Path scratch) {
    this.counts =
        new RowSorter(
            scratch,
            RowSorter.BUFFER_BYTES,
            (a, b) -> count(BlobRows.decodeCount(a) + BlobRows.decodeCount(b)));
  }

  synchronized void addHolder(ByteString location) throws IOException {
    if (!location.isEmpty()) {
      counts.add(BlobRows.countKey(location).bytes(), ONE);
    }
  }

  synchronized void writeTo(Loader loader) throws IOException {
    RowSorter.Rows sorted = counts.sorted();
    for (RowSorter.Item count = sorted.next(); count != null; count = sorted.next()) {
      loader.add(new Row(count.key(), count.value()));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    counts.close();
  }

  /** The files may give the same location to a bucket without counts. */
  private static byte[] count(long holders) {
    return BlobRows.encodeCount(holders, /* needsProof= */ true);
  }
}
