package quarry.meta.namespace.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PackedEntry;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Builds one page of objects and common prefixes, by the rules of S3's ListObjectsV2. It can stop
 * after any entry, and go on later with a new cursor.
 */
final class ObjectLister {
  static final Reply BAD_TOKEN =
      Replies.error(
          ErrorCode.INVALID_ARGUMENT,
          "the continuation token is damaged, or belongs to another cluster, bucket or pin");

  /**
   * A page's size is unknown until it is done, so it is built in {@code page}, then copied once.
   */
  private record Scratch(ByteWriter page, ByteWriter lastKey) {}

  /** Fits a page of usual keys. Dozens of workers that each kept more would fill a small heap. */
  private static final int KEPT_SCRATCH_BYTES = 256 << 10;

  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(() -> new Scratch(new ByteWriter(0), new ByteWriter(0)));

  private final ListObjects request;
  private final boolean packed;
  private final Tokens tokens;
  private final byte[] prefix;
  private final byte[] delimiter;
  private final int nameOffset;
  private final int maxKeys;
  private final byte[] to;

  /** Where the next entry is looked for. */
  private byte[] from;

  private int count;

  /** The name of the page's last entry, once it is full. What remains is whether any follows. */
  private @Nullable ByteString last;

  /** The entries so far, if it has stopped with some. */
  private @Nullable ByteWriter held;

  private ObjectLister(Request asked, Tokens tokens, ByteString startAfter) {
    this.request = asked.getListObjects();
    this.packed = asked.getPackedPage() && !request.getFullRecords();
    this.tokens = tokens;
    this.prefix = Keys.object(request.getBucketBytes(), request.getPrefix());
    this.delimiter = request.getDelimiter().toByteArray();
    this.nameOffset = Keys.nameOffset(request.getBucketBytes());
    this.maxKeys = maxKeys(request);
    this.to = Keys.afterPrefix(prefix, prefix.length);
    this.from =
        startAfter.isEmpty()
            ? prefix
            : Keys.max(prefix, positionAfter(Keys.object(request.getBucketBytes(), startAfter)));
  }

  /** Returns null if the answer is {@link #BAD_TOKEN}. */
  static @Nullable ObjectLister of(Request request, Tokens tokens) {
    ByteString startAfter = tokens.startAfter(request.getListObjects());
    return startAfter == null ? null : new ObjectLister(request, tokens, startAfter);
  }

  static int maxKeys(ListObjects request) {
    long asked =
        request.hasMaxKeys() ? Integer.toUnsignedLong(request.getMaxKeys()) : Long.MAX_VALUE;
    return (int) Math.min(asked, Limits.PAGE_KEYS);
  }

  /** Returns the encoded {@link ObjectPage}, which is empty if nothing matched. */
  ByteString page(StoreView rows) {
    ByteString page = requireNonNull(advance(rows, () -> false, Integer.MAX_VALUE));
    if (page.size() > KEPT_SCRATCH_BYTES) {
      SCRATCH.remove();
    }
    return page;
  }

  /**
   * As {@link #page}, or returns null if it stopped.
   *
   * @param isIncomplete whether a cursor that has ended only lacked a page
   * @param entries the most to add before it stops
   */
  @Nullable ByteString advance(StoreView rows, BooleanSupplier isIncomplete, int entries) {
    if (maxKeys == 0 || !Keys.isBelow(from, to)) {
      return held == null ? ByteString.EMPTY : held.finish();
    }
    Scratch scratch = SCRATCH.get();
    ByteWriter out = held == null ? scratch.page.clear() : held;
    // Other listings have used the scratch since the last turn, so this turn's first name is whole.
    scratch.lastKey.clear();
    int before = count;
    boolean more;
    try (StoreCursor cursor = rows.cursor(from, to)) {
      if (!request.getFullRecords()) {
        cursor.wantOnlyHeads();
      }
      more = cursor.next();
      while (more && last == null && count - before < entries) {
        more = addAndMove(cursor, out, scratch.lastKey);
      }
    }
    if (more && last != null) {
      byte[] token = tokens.encode(request, last);
      out.bytesField(ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER, token, 0, token.length);
    } else if (more || isIncomplete.getAsBoolean()) {
      if (count > before) {
        from = positionAfter(scratch.lastKey.toArray());
        held = held == null ? new ByteWriter(2 * out.size()).raw(out.toArray()) : held;
      }
      return null;
    }
    return held == null ? UnsafeByteOperations.unsafeWrap(out.toArray()) : held.finish();
  }

  int heldBytes() {
    return held == null ? 0 : held.size();
  }

  /** Adds the cursor's entry, and returns whether the cursor found another. */
  private boolean addAndMove(StoreCursor cursor, ByteWriter out, ByteWriter lastKey) {
    byte[] key = cursor.keyBuffer();
    int groupEnd = groupEnd(key, cursor.keyLength());
    int end = groupEnd < 0 ? cursor.keyLength() : groupEnd;
    boolean full = request.getFullRecords();
    int shared = packed ? Math.max(nameOffset, lastKey.commonPrefix(key, end)) : nameOffset;
    lastKey.clear().raw(key, 0, end);
    if (++count == maxKeys || (full && out.size() > Limits.FULL_PAGE_BYTES)) {
      last = ByteString.copyFrom(key, nameOffset, end - nameOffset);
    }
    if (packed) {
      writePacked(cursor, shared, end, groupEnd >= 0, out);
    } else if (groupEnd < 0) {
      writeObject(ObjectPage.OBJECTS_FIELD_NUMBER, cursor, nameOffset, full, out);
    } else {
      out.bytesField(ObjectPage.PREFIXES_FIELD_NUMBER, key, nameOffset, end - nameOffset);
    }
    return groupEnd < 0 ? cursor.next() : cursor.seek(Keys.afterPrefix(key, groupEnd));
  }

  /** {@code shared} and {@code end} are offsets in the cursor's stored key. */
  private void writePacked(
      StoreCursor cursor, int shared, int end, boolean isPrefix, ByteWriter out) {
    int start = out.beginMessage(ObjectPage.PACKED_FIELD_NUMBER);
    out.varintField(PackedEntry.SHARED_BYTES_FIELD_NUMBER, shared - nameOffset);
    out.bytesField(PackedEntry.TAIL_FIELD_NUMBER, cursor.keyBuffer(), shared, end - shared);
    if (isPrefix) {
      out.varintField(PackedEntry.IS_PREFIX_FIELD_NUMBER, 1);
    } else {
      Records.writePackedFields(cursor.valueBuffer(), cursor.valueLength(), out);
    }
    out.endMessage(start);
  }

  /** Writes the cursor's row as an {@link ObjectRecord} field. */
  static void writeObject(
      int field, StoreCursor cursor, int nameOffset, boolean full, ByteWriter out) {
    int start = out.beginMessage(field);
    int nameLength = cursor.keyLength() - nameOffset;
    out.bytesField(ObjectRecord.KEY_FIELD_NUMBER, cursor.keyBuffer(), nameOffset, nameLength);
    Records.writeFields(cursor.valueBuffer(), cursor.valueLength(), full, out);
    out.endMessage(start);
  }

  /** A key inside a group hides the whole group, whose common prefix is not greater than it. */
  private byte[] positionAfter(byte[] key) {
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
