package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Builds and compares stored keys. The first byte gives the {@link RowKind}. A bucket's key is 'b'
 * and its name. An object's is 'o', its bucket's name, a zero byte and its own.
 *
 * <p>Objects carry the bucket's name, not a number, so that a stat which hits reads one row. The
 * store's prefix compression makes the name nearly free.
 */
public final class Keys {
  public static final byte BUCKET = 'b';
  public static final byte OBJECT = 'o';

  private Keys() {}

  /** Returns the lowest key of a kind. */
  public static byte[] first(byte kind) {
    return new byte[] {kind};
  }

  /** Returns the lowest key above those of a kind. */
  public static byte[] end(byte kind) {
    return afterPrefix(first(kind), 1);
  }

  public static byte[] of(byte kind, ByteString rest) {
    byte[] key = new byte[1 + rest.size()];
    key[0] = kind;
    rest.copyTo(key, 1);
    return key;
  }

  public static byte[] numbered(byte kind, long number) {
    return new ByteWriter(1 + Long.BYTES).u8(kind).fixed64(number).toArray();
  }

  public static byte[] bucket(ByteString name) {
    return of(BUCKET, name);
  }

  static byte[] inBucket(byte kind, ByteString bucket, ByteString key) {
    byte[] stored = new byte[nameOffset(bucket) + key.size()];
    stored[0] = kind;
    bucket.copyTo(stored, 1);
    key.copyTo(stored, nameOffset(bucket));
    return stored;
  }

  public static byte[] object(ByteString bucket, ByteString key) {
    return inBucket(OBJECT, bucket, key);
  }

  /** The same, without a copy of the bucket's name, which must be valid and so is ASCII. */
  public static byte[] object(String bucket, ByteString key) {
    byte[] stored = new byte[bucket.length() + 2 + key.size()];
    stored[0] = OBJECT;
    for (int i = 0; i < bucket.length(); i++) {
      stored[1 + i] = (byte) bucket.charAt(i);
    }
    key.copyTo(stored, bucket.length() + 2);
    return stored;
  }

  /** Returns where the user's key starts in the stored keys of a bucket's objects. */
  public static int nameOffset(ByteString bucket) {
    return bucket.size() + 2;
  }

  /** Returns where the user's key starts in an object's stored key. */
  public static int nameOffset(byte[] key, int length) {
    for (int i = 1; i < length; i++) {
      if (key[i] == 0) {
        return i + 1;
      }
    }
    throw new MalformedException("an object's key names no bucket");
  }

  /** Returns the bucket's name in the key of a row that a bucket owns. */
  public static ByteString bucketOf(byte[] key) {
    int end = 1;
    while (end < key.length && key[end] != 0) {
      end++;
    }
    return ByteString.copyFrom(key, 1, end - 1);
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the lowest key above all that start with the first {@code length} bytes of a key. */
  public static byte[] afterPrefix(byte[] key, int length) {
    while (key[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] after = Arrays.copyOf(key, length);
    after[length - 1]++;
    return after;
  }

  public static boolean startsWith(byte[] key, int keyLength, byte[] prefix, int prefixLength) {
    return keyLength >= prefixLength
        && Arrays.equals(key, 0, prefixLength, prefix, 0, prefixLength);
  }

  public static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }

  public static byte[] max(byte[] first, byte[] second) {
    return isBelow(first, second) ? second : first;
  }
}
