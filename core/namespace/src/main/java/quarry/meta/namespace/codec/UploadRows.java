package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * Lays out the rows of uploads, and of removals of parts. Both keys are the bucket, a zero byte,
 * the object's key with 1 added to each byte, a zero byte and the upload's id. A key may hold
 * zeros, but UTF-8 has no 0xFF, so the rows keep the order of the keys.
 *
 * <p>An upload's value is a record with its parts' count and size. In place of an etag it has the
 * sum of their {@link #fingerprint}s, so a completion that names every part need not read any.
 */
public final class UploadRows {
  private static final int SUFFIX_BYTES = 1 + Long.BYTES;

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
      writeHead(effect, out);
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
      writeHead(effect, out);
    }
  }

  private UploadRows() {}

  public static RowKey key(ByteString bucket, ByteString key, long id) {
    return key(RowKind.UPLOAD, bucket, key, id);
  }

  public static RowKey removalKey(ByteString bucket, ByteString key, long id) {
    return key(RowKind.PART_REMOVAL, bucket, key, id);
  }

  /** Returns the key of a removal of either kind. */
  public static RowKey removalKey(RowKind kind, ByteString bucket, ByteString key, long id) {
    return key(kind, bucket, key, id);
  }

  /** Returns how the rows of the uploads under a prefix begin. */
  public static byte[] start(ByteString bucket, ByteString prefix) {
    return shifted(RowKind.UPLOAD.key(bucket, prefix));
  }

  /** Returns where a scan position lies among the uploads. */
  public static byte[] at(ByteString position) {
    return shifted(RowKind.UPLOAD.key(position));
  }

  /** Returns the scan position of the row's object. */
  public static byte[] positionOf(byte[] row) {
    byte[] position = Arrays.copyOfRange(row, 1, row.length - SUFFIX_BYTES);
    for (int i = Keys.nameOffset(row, row.length) - 1; i < position.length; i++) {
      position[i]--;
    }
    return position;
  }

  public static ByteString keyOf(byte[] row) {
    return ByteString.copyFrom(positionOf(row)).substring(Keys.nameOffset(row, row.length) - 1);
  }

  public static long idOf(byte[] row) {
    return ByteBuffer.wrap(row).getLong(row.length - Long.BYTES);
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

  private static RowKey key(RowKind kind, ByteString bucket, ByteString key, long id) {
    byte[] start = shifted(kind.key(bucket, key));
    return new RowKey(
        new ByteWriter(start.length + SUFFIX_BYTES).raw(start).u8(0).fixed64(id).toArray());
  }

  /** A scan position may hold any bytes, and stays above the same keys if 0xFF is left as it is. */
  private static byte[] shifted(byte[] key) {
    for (int i = Keys.bucketOf(key).size() + 2; i < key.length; i++) {
      key[i] = (byte) Math.min(0xFF, (key[i] & 0xFF) + 1);
    }
    return key;
  }

  private static void writeHead(Effect effect, ByteWriter out) {
    byte[] row = effect.key().bytes();
    out.raw(
        Change.newBuilder()
            .setBucketBytes(Keys.bucketOf(row))
            .setKey(keyOf(row))
            .build()
            .toByteString());
  }
}
