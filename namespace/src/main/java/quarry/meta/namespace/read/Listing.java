package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import quarry.meta.namespace.cache.PageCache;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;

/** Builds one page of objects and common prefixes, by the rules of S3's ListObjectsV2. */
final class Listing {
  /** A page's size is unknown until it is done, so it is built here and then copied once. */
  private static final ThreadLocal<ByteWriter> SCRATCH =
      ThreadLocal.withInitial(() -> new ByteWriter(0));

  private final ListObjects request;
  private final Tokens tokens;
  private final byte[] prefix;
  private final byte[] delimiter;
  private final int nameOffset;
  private final int maxKeys;

  Listing(ListObjects request, Tokens tokens) {
    this.request = request;
    this.tokens = tokens;
    this.prefix = Keys.object(request.getBucketBytes(), request.getPrefix());
    this.delimiter = request.getDelimiter().toByteArray();
    this.nameOffset = Keys.nameOffset(request.getBucketBytes());
    long asked =
        request.hasMaxKeys() ? Integer.toUnsignedLong(request.getMaxKeys()) : Long.MAX_VALUE;
    this.maxKeys = (int) Math.min(asked, Limits.PAGE_KEYS);
  }

  int maxKeys() {
    return maxKeys;
  }

  PageCache.Query query() {
    return PageCache.Query.of(request.toByteArray(), prefix);
  }

  /** Returns the encoded {@link ObjectPage}, which is empty if nothing matched. */
  ByteString page(StoreView rows, ByteString startAfter) {
    byte[] from = startAfter.isEmpty() ? prefix : Keys.max(prefix, positionAfter(startAfter));
    byte[] to = Keys.afterPrefix(prefix, prefix.length);
    ByteWriter out = SCRATCH.get().clear();
    if (maxKeys > 0 && Keys.isBelow(from, to)) {
      try (Cursor cursor = rows.cursor(from, to)) {
        fill(cursor, out);
      }
    }
    return UnsafeByteOperations.unsafeWrap(out.toArray());
  }

  private void fill(Cursor cursor, ByteWriter out) {
    boolean full = request.getFullRecords();
    boolean more = cursor.next();
    for (int count = 1; more; count++) {
      byte[] key = cursor.keyBuffer();
      int groupEnd = groupEnd(key, cursor.keyLength());
      int nameLength = (groupEnd < 0 ? cursor.keyLength() : groupEnd) - nameOffset;
      boolean isLast = count == maxKeys || (full && out.size() > Limits.FULL_PAGE_BYTES);
      ByteString last = isLast ? ByteString.copyFrom(key, nameOffset, nameLength) : null;
      if (groupEnd < 0) {
        writeObject(ObjectPage.OBJECTS_FIELD_NUMBER, cursor, nameOffset, full, out);
        more = cursor.next();
      } else {
        out.bytesField(ObjectPage.PREFIXES_FIELD_NUMBER, key, nameOffset, nameLength);
        more = cursor.seek(Keys.afterPrefix(key, groupEnd));
      }
      if (more && last != null) {
        byte[] token = tokens.encode(request, last);
        out.bytesField(ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER, token, 0, token.length);
        return;
      }
    }
  }

  /** Writes the cursor's row as an {@link ObjectRecord} field. */
  static void writeObject(int field, Cursor cursor, int nameOffset, boolean full, ByteWriter out) {
    int start = out.beginMessage(field);
    int nameLength = cursor.keyLength() - nameOffset;
    out.bytesField(ObjectRecord.KEY_FIELD_NUMBER, cursor.keyBuffer(), nameOffset, nameLength);
    Records.writeFields(cursor.valueBuffer(), cursor.valueLength(), full, out);
    out.endMessage(start);
  }

  /** A name inside a group hides the whole group, whose common prefix is not greater than it. */
  private byte[] positionAfter(ByteString name) {
    byte[] key = Keys.object(request.getBucketBytes(), name);
    boolean underPrefix = Keys.startsWith(key, key.length, prefix, prefix.length);
    int groupEnd = underPrefix ? groupEnd(key, key.length) : -1;
    return groupEnd < 0 ? Keys.after(key) : Keys.afterPrefix(key, groupEnd);
  }

  /** Returns the end of the first delimiter after the prefix, or -1 if there is none. */
  private int groupEnd(byte[] key, int length) {
    int size = delimiter.length;
    for (int i = prefix.length; size > 0 && i + size <= length; i++) {
      if (key[i] == delimiter[0] && Arrays.equals(key, i, i + size, delimiter, 0, size)) {
        return i + size;
      }
    }
    return -1;
  }
}
