package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Adds to a scan's page the open uploads of its stretch, so that one scan gives all that is billed.
 */
final class UploadScans {
  /** What an upload takes in memory, besides its key, while its page is built. */
  private static final int UPLOAD_OVERHEAD_BYTES = 256;

  private record Found(ByteString position, ByteString bucket, ObjectRecord upload) {}

  private UploadScans() {}

  /** Returns an encoded {@link ScanPage}, given how to make one of the objects alone. */
  static ByteString page(
      StoreView rows,
      Scan request,
      List<String> patterns,
      int limit,
      Function<Scan, ByteString> objects) {
    List<Found> found = new ArrayList<>();
    ByteString cut = find(rows, request, patterns, limit, found);
    if (found.isEmpty()) {
      return objects.apply(request);
    }
    ScanPage.Builder page;
    try {
      page =
          ScanPage.newBuilder()
              .mergeFrom(
                  objects.apply(cut == null ? request : request.toBuilder().setTo(cut).build()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a scan's own page is unreadable", e);
    }
    if (page.getNext().isEmpty() && cut != null) {
      page.setNext(cut);
    }
    BucketObjects.Builder run = null;
    for (Found each : found) {
      if (!page.getNext().isEmpty()
          && ByteString.unsignedLexicographicalComparator().compare(each.position, page.getNext())
              >= 0) {
        break;
      }
      if (run == null || !run.getBucketBytes().equals(each.bucket)) {
        run = page.addUploadsBuilder().setBucketBytes(each.bucket);
      }
      run.addObjects(each.upload);
    }
    return page.build().toByteString();
  }

  /** Returns the position of the first key whose uploads did not fit, or null if all did. */
  private static @Nullable ByteString find(
      StoreView rows, Scan request, List<String> patterns, int limit, List<Found> found) {
    byte[] from = NumberedKeys.at(RowKind.UPLOAD, request.getFrom());
    byte[] to =
        request.getTo().isEmpty()
            ? RowKind.UPLOAD.end()
            : NumberedKeys.at(RowKind.UPLOAD, request.getTo());
    if (!Keys.isBelow(from, to)) {
      return null;
    }
    try (StoreCursor cursor = LimitedCursor.of(rows.cursor(from, to), from[0], patterns)) {
      for (int bytes = 0; cursor.next(); bytes += UPLOAD_OVERHEAD_BYTES + cursor.keyLength()) {
        byte[] row = cursor.copyKey();
        ByteString position = ByteString.copyFrom(NumberedKeys.positionOf(row));
        if (bytes >= limit && !found.isEmpty() && !position.equals(found.getLast().position)) {
          return position;
        }
        ObjectRecord whole =
            Records.decode(Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength()));
        ObjectRecord.Builder upload =
            ObjectRecord.newBuilder()
                .setKey(NumberedKeys.keyOf(row))
                .setSize(whole.getSize())
                .setStorageClass(whole.getStorageClass());
        found.add(new Found(position, Keys.bucketOf(row), upload.build()));
      }
    }
    return null;
  }
}
