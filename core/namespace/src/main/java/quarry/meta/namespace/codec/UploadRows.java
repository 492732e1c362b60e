package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * Lays out the rows of uploads, and of removals of parts. Both have {@link NumberedKeys}, with the
 * upload's id.
 *
 * <p>An upload's value is a record with its parts' count and size. In place of an etag it has the
 * sum of their {@link #fingerprint}s, so a completion that names every part need not read any.
 */
public final class UploadRows {

  static final class Codec implements RowCodec.Streamed, RowCodec.Counted {
    @Override
    public long versionInKey(byte[] key) {
      return idOf(key);
    }

    @Override
    public int countedObjects(byte[] value) {
      return 0;
    }

    @Override
    public long countedBytes(byte[] value) {
      return Records.size(value);
    }

    @Override
    public boolean needsObjectModel() {
      return true;
    }

    @Override
    public Change.Kind kindOf(Effect effect) {
      return Change.Kind.UPLOAD;
    }

    @Override
    public void writeChange(Effect effect, boolean fullEntries, ByteWriter out) {
      NumberedKeys.writeNames(effect, out);
      write(Change.BEFORE_FIELD_NUMBER, effect.before(), out);
      write(Change.AFTER_FIELD_NUMBER, effect.after(), out);
    }

    private static void write(int field, byte @Nullable [] value, ByteWriter out) {
      if (value != null) {
        ByteString record = show(value).build().toByteString();
        out.fieldHeader(field, record.size()).raw(record);
      }
    }
  }

  static final class RemovalCodec implements RowCodec.Streamed {
    @Override
    public long versionInKey(byte[] key) {
      return idOf(key);
    }

    @Override
    public boolean needsObjectModel() {
      return true;
    }

    @Override
    public Change.Kind kindOf(Effect effect) {
      return Change.Kind.PARTS_FREED;
    }

    @Override
    public void writeChange(Effect effect, boolean fullEntries, ByteWriter out) {
      NumberedKeys.writeNames(effect, out);
    }
  }

  private UploadRows() {}

  public static RowKey key(ByteString bucket, ByteString key, long id) {
    return NumberedKeys.key(RowKind.UPLOAD, bucket, key, id);
  }

  public static RowKey removalKey(ByteString bucket, ByteString key, long id) {
    return NumberedKeys.key(RowKind.PART_REMOVAL, bucket, key, id);
  }

  /** Returns the key of a removal of either kind. */
  public static RowKey removalKey(RowKind kind, ByteString bucket, ByteString key, long id) {
    return NumberedKeys.key(kind, bucket, key, id);
  }

  /** Returns how the rows of the uploads under a prefix begin. */
  public static byte[] start(ByteString bucket, ByteString prefix) {
    return NumberedKeys.shifted(RowKind.UPLOAD.key(bucket, prefix));
  }

  public static long idOf(byte[] row) {
    return NumberedKeys.numberOf(row, row.length);
  }

  /** Returns an upload as callers see it, without its key. */
  public static ObjectRecord.Builder show(byte[] value) {
    return Records.decode(value).toBuilder().clearEtag();
  }

  /** A caller who contrives a collision only completes his own upload with all its parts. */
  public static long fingerprint(Part part) {
    byte[] named = new ByteWriter(64).varint(part.getNumber()).raw(part.getEtagBytes()).toArray();
    return RowKey.hash(named, named.length);
  }

  public static long fingerprints(ObjectRecord upload) {
    return Long.parseUnsignedLong(upload.getEtag(), 16);
  }

  public static byte[] encode(ObjectRecord.Builder upload, long fingerprints, long version) {
    return Records.encode(
        upload.setEtag(Long.toHexString(fingerprints)).build(), version, upload.getModifiedMs());
  }
}
