package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.SplitMessage;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.wire.OldVersionSum;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Adds to a scan's page the sums of the old versions in its stretch, so that one scan gives all
 * that is billed. A page ends only between keys, so a key has one sum for each class, whatever its
 * versions.
 */
final class OldVersionScans {
  private final ScanPage.Builder sums = ScanPage.newBuilder();

  /** The one sum of each class of the key at hand. */
  private final Map<String, OldVersionSum.Builder> open = new HashMap<>();

  private int bytes;

  private OldVersionScans() {}

  /** Returns an encoded {@link ScanPage}, given how to make one without the sums. */
  static ByteString page(
      StoreView rows,
      Scan request,
      List<String> patterns,
      int limit,
      Function<Scan, ByteString> rest) {
    ByteString page = rest.apply(request);
    ByteString next = nextOf(page);
    OldVersionScans found = new OldVersionScans();
    ByteString cut =
        found.read(
            rows, request.getFrom(), next.isEmpty() ? request.getTo() : next, patterns, limit);
    if (cut != null) {
      page = rest.apply(request.toBuilder().setTo(cut).build());
      // The shorter stretch fits in a page, since the longer one did.
      found.sums.setNext(cut);
    }
    return page.concat(found.sums.build().toByteString());
  }

  /** Returns the position of the first key whose versions did not fit, or null if all did. */
  private @Nullable ByteString read(
      StoreView rows, ByteString start, ByteString end, List<String> patterns, int limit) {
    RowKind kind = RowKind.OLD_VERSION;
    byte[] from = NumberedKeys.at(kind, start);
    byte[] to = end.isEmpty() ? kind.end() : NumberedKeys.at(kind, end);
    if (!Keys.isBelow(from, to)) {
      return null;
    }
    try (StoreCursor cursor = LimitedCursor.of(rows.cursor(from, to), from[0], patterns)) {
      byte[] position = {};
      for (long examined = 0; cursor.next(); examined++) {
        byte[] row = cursor.copyKey();
        byte[] own = NumberedKeys.positionOf(row);
        if (!Arrays.equals(own, position)) {
          if (examined > 0 && (bytes >= limit || examined >= Limits.EXAMINED_KEYS)) {
            return ByteString.copyFrom(own);
          }
          position = own;
          open.clear();
        }
        if (!Records.isMarker(cursor.valueBuffer(), cursor.valueLength())) {
          add(
              row,
              Records.storageClass(cursor.valueBuffer(), cursor.valueLength()),
              Records.size(cursor.valueBuffer()));
        }
      }
    }
    return null;
  }

  private void add(byte[] row, String storageClass, long size) {
    OldVersionSum.Builder sum = open.get(storageClass);
    if (sum == null) {
      sum =
          sums.addOldVersionsBuilder()
              .setBucketBytes(Keys.bucketOf(row))
              .setKey(NumberedKeys.keyOf(row))
              .setStorageClass(storageClass);
      open.put(storageClass, sum);
      bytes += Costs.PART_BYTES + row.length + storageClass.length();
    }
    long total = sum.getBytes() + size;
    // Both are below 2^63, so the sign bit is the carry, which is worth two units.
    sum.setVersions(sum.getVersions() + 1)
        .setBytes(total & Long.MAX_VALUE)
        .setLargeUnits(sum.getLargeUnits() + (total < 0 ? 2 : 0));
  }

  private static ByteString nextOf(ByteString page) {
    try {
      List<ByteString> next = SplitMessage.of(page, ScanPage.NEXT_FIELD_NUMBER).parts();
      return next.isEmpty() ? ByteString.EMPTY : next.getLast();
    } catch (IOException e) {
      throw new IllegalStateException("a scan's own page is unreadable", e);
    }
  }
}
