package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Change;

/**
 * Lays out the rows of a key's versions, other than its current object. They lie apart from
 * objects, so that no plain stat or listing meets them. Three invariants hold for each key.
 *
 * <ol>
 *   <li>Each old version and delete marker has a row, whose value is its record. The rows have
 *       {@link NumberedKeys}, in falling order of {@linkplain VersionIds#rank rank}.
 *   <li>A current object outranks them all. Without one, the first row is a marker.
 *   <li>At most one version is null. If it has such a row, a {@linkplain #nullKey second row} gives
 *       its rank.
 * </ol>
 *
 * See journal/versions.md.
 */
public final class VersionRows {
  /** A marker counts as nothing in totals and bills. */
  static final class Codec implements RowCodec.Streamed, RowCodec.Counted, RowCodec.Holder {
    @Override
    public long versionInKey(byte[] key) {
      return rankOf(key, key.length);
    }

    @Override
    public ByteString location(byte[] value) {
      return Records.location(value);
    }

    /** A marker has only its times and its id, so it is shorter than any value that was cut. */
    @Override
    public int countedObjects(byte[] value) {
      return value.length < Payload.OLD_HEAD_BYTES && Records.isMarker(value) ? 0 : 1;
    }

    @Override
    public long countedBytes(byte[] value) {
      return Records.size(value);
    }

    @Override
    public byte[] loggedOldValue(byte[] value) {
      return Records.withoutBody(value);
    }

    @Override
    public Change.Kind kindOf(Effect effect) {
      return Change.Kind.OLD_VERSION;
    }

    @Override
    public void writeChange(Effect effect, boolean fullEntries, ByteWriter out) {
      NumberedKeys.writeNames(effect, out);
      ObjectCodec.writeRecords(effect, out);
    }
  }

  /** A version's row, which may be an object's, and its record. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  public record Found(RowKey row, byte[] record) {}

  private VersionRows() {}

  public static RowKey key(ByteString bucket, ByteString key, long rank) {
    return NumberedKeys.key(RowKind.OLD_VERSION, bucket, key, ~rank);
  }

  /** Returns how the rows of the keys under a prefix begin. */
  public static byte[] start(ByteString bucket, ByteString prefix) {
    return NumberedKeys.shifted(RowKind.OLD_VERSION.key(bucket, prefix));
  }

  /** Returns where a bound among the objects' stored keys lies among these rows. */
  public static byte[] at(byte[] object) {
    return NumberedKeys.at(RowKind.OLD_VERSION, ByteString.copyFrom(object, 1, object.length - 1));
  }

  /** The same, but above the object's own rows of higher ranks. */
  public static byte[] at(byte[] object, long rank) {
    return new ByteWriter(0).raw(at(object)).u8(0).fixed64(~rank).toArray();
  }

  /** Returns the lowest key above a key's rows. No version has the rank 0. */
  public static RowKey end(ByteString bucket, ByteString key) {
    return key(bucket, key, 0);
  }

  public static long rankOf(byte[] row, int length) {
    return ~NumberedKeys.numberOf(row, length);
  }

  public static RowKey nullKey(ByteString bucket, ByteString key) {
    return new RowKey(RowKind.NULL_VERSION.key(bucket, key));
  }

  public static byte[] encodeRank(long rank) {
    return new ByteWriter(Long.BYTES).varint(rank).toArray();
  }

  public static RowKey markKey(ByteString bucket) {
    return new RowKey(RowKind.VERSIONED_MARK.key(bucket));
  }

  public static byte[] mark() {
    return new byte[] {1};
  }

  /**
   * Returns the row that counts a bucket's markers for its quota. It lies just after the bucket's
   * tracking of deletes, where release 0.6.0 stores it unread, and backups leave it out.
   */
  public static RowKey markerCountKey(ByteString bucket) {
    return new RowKey(RowKind.DELETE_TRACKING.key(bucket, ByteString.EMPTY));
  }

  public static boolean isMarkerCount(RowKey row) {
    return row.kind() == RowKind.DELETE_TRACKING && row.bytes()[row.bytes().length - 1] == 0;
  }

  public static byte[] encodeMarkerCount(long count) {
    return new ByteWriter(Long.BYTES).varint(count).toArray();
  }

  public static long decodeMarkerCount(byte @Nullable [] value) {
    return value == null ? 0 : new ByteReader(value).varint();
  }

  /** Finds a version among the given rows, or returns null. */
  public static @Nullable Found find(
      ByteString bucket, ByteString key, long id, Function<RowKey, byte @Nullable []> rows) {
    RowKey object = new RowKey(Keys.object(bucket, key));
    byte[] current = rows.apply(object);
    if (current != null && Records.versionId(current) == id) {
      return new Found(object, current);
    }
    long rank = id;
    if (id == VersionIds.NULL) {
      byte[] pointer = rows.apply(nullKey(bucket, key));
      if (pointer == null) {
        return null;
      }
      rank = new ByteReader(pointer).varint();
    }
    RowKey row = key(bucket, key, rank);
    byte[] old = rows.apply(row);
    // A null version's rank is no id.
    return old != null && Records.versionId(old) == id ? new Found(row, old) : null;
  }
}
