package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.UsageWriter;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Walks buckets, or the objects of all buckets. A scan position is a bucket's name, a zero byte and
 * a key.
 */
final class Scans {
  /** Room for the record that takes a page over its size. */
  private static final int PAGE_SLACK_BYTES = Limits.FULL_RECORD_BYTES + 2 * Limits.KEY_BYTES;

  /** As objects, buckets take three times the memory. */
  private static final int BUCKETS_ENCODED_AT_ONCE = 256;

  private Scans() {}

  /**
   * Returns an encoded {@link BucketPage}, which is what its parts make when they are joined, or
   * null once it is too long.
   */
  static @Nullable ByteString buckets(
      StoreView rows,
      ListBuckets request,
      @Nullable Map<ByteString, Amount> unlogged,
      List<String> patterns,
      long maxBytes) {
    int left = Limits.pageBuckets(request);
    ByteString encoded = ByteString.EMPTY;
    BucketPage.Builder page = BucketPage.newBuilder();
    try (StoreCursor cursor = bucketCursor(rows, request, patterns)) {
      while (cursor.next()) {
        if (left-- == 0) {
          page.setTruncated(true);
          break;
        } else if (page.getBucketsCount() == BUCKETS_ENCODED_AT_ONCE) {
          encoded = encoded.concat(page.build().toByteString());
          page.clear();
          if (encoded.size() > maxBytes) {
            return null;
          }
        }
        ByteString name = ByteString.copyFrom(cursor.keyBuffer(), 1, cursor.keyLength() - 1);
        page.addBuckets(
            StatBucketRead.describe(
                Records.decodeBucket(name, cursor.valueBuffer(), cursor.valueLength()),
                unlogged,
                rows));
      }
    }
    return encoded.concat(page.build().toByteString());
  }

  /** Returns the names that {@link #buckets} would put on the page. */
  static Set<ByteString> bucketNames(StoreView rows, ListBuckets request, List<String> patterns) {
    Set<ByteString> names = new HashSet<>();
    try (StoreCursor cursor = bucketCursor(rows, request, patterns)) {
      while (names.size() < Limits.pageBuckets(request) && cursor.next()) {
        names.add(ByteString.copyFrom(cursor.keyBuffer(), 1, cursor.keyLength() - 1));
      }
    }
    return names;
  }

  private static StoreCursor bucketCursor(
      StoreView rows, ListBuckets request, List<String> patterns) {
    byte[] prefix = Keys.bucket(request.getPrefixBytes());
    byte[] from = Keys.max(prefix, Keys.after(Keys.bucket(request.getStartAfterBytes())));
    byte[] to = Keys.afterPrefix(prefix, prefix.length);
    return LimitedCursor.of(rows.cursor(from, to), Keys.BUCKET, patterns);
  }

  /** Returns an encoded {@link ScanPage}. It holds at least one object, if any is left. */
  static ByteString objects(
      NamespaceView view, Scan request, List<String> patterns, long maxBytes) {
    int limit = (int) Math.min(Limits.scanPageBytes(request.getMaxBytes()), maxBytes);
    return request.getFullRecords()
        ? onlyObjects(view, request, patterns, limit)
        : OldVersionScans.page(
            view.rows(),
            request,
            patterns,
            limit,
            stretch ->
                UploadScans.page(
                    view.rows(),
                    stretch,
                    patterns,
                    limit,
                    part -> onlyObjects(view, part, patterns, limit)));
  }

  private static ByteString onlyObjects(
      NamespaceView view, Scan request, List<String> patterns, int limit) {
    byte[] from = Keys.of(Keys.OBJECT, request.getFrom());
    byte[] to =
        request.getTo().isEmpty() ? Keys.end(Keys.OBJECT) : Keys.of(Keys.OBJECT, request.getTo());
    StoreCursor rows = view.rows().cursor(from, to);
    if (!request.getFullRecords()) {
      rows.wantOnlyHeads();
    }
    try (StoreCursor cursor = LimitedCursor.of(rows, Keys.OBJECT, patterns)) {
      return request.getUsageOnly()
          ? usagePage(cursor, limit)
          : recordPage(cursor, request.getFullRecords(), limit);
    }
  }

  /** Returns positions that cut the objects into at most {@code ranges} similar parts. */
  static List<ByteString> splits(OrderedStore store, int ranges) {
    return store.splits(Math.clamp(Integer.toUnsignedLong(ranges), 1, Limits.SCAN_RANGES)).stream()
        .filter(key -> key.length > 1 && key[0] == Keys.OBJECT)
        .map(PrefixRange::positionOf)
        .toList();
  }

  /** Reads the head of the cursor's object, and returns {@code into}. */
  static RecordHead readHead(StoreCursor row, RecordHead into) {
    if (into.read(row.valueBuffer(), 0, row.valueLength()) == RecordHead.MALFORMED) {
      throw new MalformedException("a stored record is invalid");
    }
    return into;
  }

  private static ByteString usagePage(StoreCursor cursor, int limit) {
    UsageWriter usage = new UsageWriter();
    boolean more = cursor.next();
    for (; more && !usage.isFull(limit); more = cursor.next()) {
      byte[] key = cursor.keyBuffer();
      Records.writeUsage(
          cursor.valueBuffer(), cursor.valueLength(), key, 1, cursor.keyLength(), usage);
    }
    ScanPage.Builder page = ScanPage.newBuilder().setUsage(usage.finish());
    if (more) {
      page.setNext(ByteString.copyFrom(cursor.keyBuffer(), 1, cursor.keyLength() - 1));
    }
    return page.build().toByteString();
  }

  private static ByteString recordPage(StoreCursor cursor, boolean full, int limit) {
    ByteWriter out = new ByteWriter(limit + PAGE_SLACK_BYTES);
    boolean more = cursor.next();
    while (more && out.size() < limit) {
      more = writeBucket(cursor, full, limit, out);
    }
    if (more) {
      out.bytesField(ScanPage.NEXT_FIELD_NUMBER, cursor.keyBuffer(), 1, cursor.keyLength() - 1);
    }
    return out.finish();
  }

  /** Writes objects until their bucket or the page ends. Returns whether the cursor is on a row. */
  private static boolean writeBucket(StoreCursor cursor, boolean full, int limit, ByteWriter out) {
    byte[] first = cursor.copyKey();
    int nameOffset = Keys.nameOffset(first, first.length);
    int start = out.beginMessage(ScanPage.BUCKETS_FIELD_NUMBER);
    out.bytesField(BucketObjects.BUCKET_FIELD_NUMBER, first, 1, nameOffset - 2);
    boolean more;
    do {
      PageEncoder.writeObject(BucketObjects.OBJECTS_FIELD_NUMBER, cursor, nameOffset, full, out);
      more = cursor.next();
    } while (more
        && out.size() < limit
        && Keys.startsWith(cursor.keyBuffer(), cursor.keyLength(), first, nameOffset));
    out.endMessage(start);
    return more;
  }
}
