package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import quarry.meta.protocol.wire.Change;

/**
 * Lays out the keys of rows of which one object's key can have many. Such a key is the kind, the
 * bucket, a zero byte, the object's key with 1 added to each byte, a zero byte and a number. A key
 * may hold zeros, but UTF-8 has no 0xFF, so the rows keep the order of the keys.
 */
public final class NumberedKeys {
  private static final int SUFFIX_BYTES = 1 + Long.BYTES;

  private NumberedKeys() {}

  static RowKey key(RowKind kind, ByteString bucket, ByteString key, long number) {
    byte[] start = shifted(kind.key(bucket, key));
    return new RowKey(
        new ByteWriter(start.length + SUFFIX_BYTES).raw(start).u8(0).fixed64(number).toArray());
  }

  /** Returns where a scan position lies among a kind's rows. */
  public static byte[] at(RowKind kind, ByteString position) {
    return shifted(kind.key(position));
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

  /** Writes the stored key of the row's object, whose name starts at this offset in both. */
  public static void writeObjectKey(byte[] row, int length, int nameOffset, ByteWriter out) {
    int start = out.size();
    byte[] key = out.raw(row, 0, length - SUFFIX_BYTES).array();
    key[start] = Keys.OBJECT;
    for (int i = start + nameOffset; i < out.size(); i++) {
      key[i]--;
    }
  }

  static long numberOf(byte[] row, int length) {
    return (long) ByteWriter.LONG.get(row, length - Long.BYTES);
  }

  /** Writes the bucket and the key of a {@link Change}. */
  static void writeNames(Effect effect, ByteWriter out) {
    byte[] row = effect.key().bytes();
    out.raw(
        Change.newBuilder()
            .setBucketBytes(Keys.bucketOf(row))
            .setKey(keyOf(row))
            .build()
            .toByteString());
  }

  /** A scan position may hold any bytes, and stays above the same keys if 0xFF is left as it is. */
  static byte[] shifted(byte[] key) {
    for (int i = Keys.bucketOf(key).size() + 2; i < key.length; i++) {
      key[i] = (byte) Math.min(0xFF, (key[i] & 0xFF) + 1);
    }
    return key;
  }
}
