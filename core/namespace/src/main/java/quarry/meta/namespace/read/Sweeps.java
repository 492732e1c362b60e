package quarry.meta.namespace.read;

import org.jspecify.annotations.Nullable;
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
    String bucket = firstMarked(RowKind.OBJECT_MODEL_MARK, request, rows);
    return bucket == null ? null : Replies.needsObjectModel(bucket);
  }

  /**
   * A program that knows no old versions would free their blobs after such a read, and would leave
   * them out of the bills that it makes from any scan.
   */
  static @Nullable Reply refusalOfOldProgram(Request request, StoreView rows) {
    boolean isAtRisk =
        request.getCallerPredatesVersions()
            && (request.hasScan()
                || (maySweep(request) && request.getListObjects().getPinId() != 0));
    String bucket = isAtRisk ? firstMarked(RowKind.VERSIONED_MARK, request, rows) : null;
    return bucket == null ? null : Replies.needsVersions(bucket);
  }

  /** Returns a bucket that the read covers, and that has a row of this kind. */
  private static @Nullable String firstMarked(RowKind kind, Request request, StoreView rows) {
    if (request.hasListObjects()) {
      ListObjects list = request.getListObjects();
      return rows.get(kind.key(list.getBucketBytes())) == null ? null : list.getBucket();
    }

    Scan scan = request.getScan();
    byte[] from = kind.key(Keys.bucketOf(kind.key(scan.getFrom())));
    byte[] to = scan.getTo().isEmpty() ? kind.end() : kind.key(scan.getTo());
    if (!Keys.isBelow(from, to)) {
      return null;
    }
    try (StoreCursor marks =
        LimitedCursor.of(rows.cursor(from, to), from[0], request.getCallerBucketsList())) {
      return marks.next() ? Keys.bucketOf(marks.copyKey()).toStringUtf8() : null;
    }
  }
}
