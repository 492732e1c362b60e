package quarry.meta.namespace.read;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;

/**
 * Guards against a sweep that frees each blob for which a snapshot of its bucket has no record.
 * Once the bucket shares blobs, something else may hold one.
 */
final class Sweeps {
  private Sweeps() {}

  /** Whether a read under a pin shows locations. */
  static boolean maySweep(Request request) {
    return request.getListObjects().getFullRecords() || request.getScan().getFullRecords();
  }

  /** Refuses such a read if it covers a bucket that shares blobs, even an empty one. */
  static @Nullable Reply refusalOf(Request request, StoreView rows) {
    if (request.hasListObjects()) {
      ListObjects list = request.getListObjects();
      return rows.get(BlobRows.markKey(list.getBucketBytes()).bytes()) == null
          ? null
          : Replies.needsObjectModel(list.getBucket());
    }
    RowKind kind = RowKind.OBJECT_MODEL_MARK;
    Scan scan = request.getScan();
    byte[] from = kind.key(Keys.bucketOf(kind.key(scan.getFrom())));
    byte[] to = scan.getTo().isEmpty() ? kind.end() : kind.key(scan.getTo());
    if (!Keys.isBelow(from, to)) {
      return null;
    }
    try (StoreCursor marks =
        LimitedCursor.of(rows.cursor(from, to), from[0], request.getCallerBucketsList())) {
      return marks.next()
          ? Replies.needsObjectModel(Keys.bucketOf(marks.copyKey()).toStringUtf8())
          : null;
    }
  }
}
