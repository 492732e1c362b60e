package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.TombstoneRows;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Request;

/**
 * While a bucket is being imported, a blob without a record may still have a row to come. The
 * invariant: a blob that an import drops, or that anybody drops during a migration, is not
 * announced until the migration is finished or the bucket is removed. Parts hold it meanwhile, and
 * their removal waits. See journal/bugs/import-frees-a-renamed-objects-blob.md.
 */
public final class DeferredFrees {
  private final boolean isImport;

  DeferredFrees(Request request) {
    this.isImport = Writes.isOfImport(request);
  }

  /** Returns the rows that {@link #defer} reads. */
  static List<RowKey> rows(ByteString bucket) {
    return List.of(BlobRows.markKey(bucket), TombstoneRows.trackingKey(bucket));
  }

  /** Returns whether what the write drops from the bucket must wait, and if so marks the bucket. */
  boolean defer(ByteString bucket, Transaction txn) {
    byte[] mark = txn.get(BlobRows.markKey(bucket));
    DeleteTracking tracking =
        TombstoneRows.decodeTracking(txn.get(TombstoneRows.trackingKey(bucket)));
    if (mark == null || !(isImport || tracking.getState() == DeleteTracking.State.MIGRATING)) {
      return false;
    } else if (!BlobRows.isDeferring(mark)) {
      txn.put(BlobRows.markKey(bucket), BlobRows.deferringMark());
    }
    return true;
  }

  /** Lets all of the bucket's removals go on. */
  public static void release(ByteString bucket, Transaction txn) {
    if (BlobRows.isDeferring(txn.get(BlobRows.markKey(bucket)))) {
      txn.put(BlobRows.markKey(bucket), BlobRows.mark());
    }
  }
}
