package quarry.meta.namespace.codec;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stored key with its hash, which the caches, the digest and the pending effects all use. */
public final class RowKey implements Comparable<RowKey> {
  /** Part of the log format, through the digest. */
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final byte[] bytes;
  private final long hash;

  public RowKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = hash(bytes, bytes.length);
  }

  public static long hash(byte[] bytes, int from, int length) {
    return HASHER.hashBytesToLong(bytes, from, length);
  }

  public static long hash(byte[] bytes, int length) {
    return HASHER.hashBytesToLong(bytes, 0, length);
  }

  public byte[] bytes() {
    return bytes;
  }

  public long hash() {
    return hash;
  }

  public RowKind kind() {
    return RowKind.of(bytes);
  }

  /** Returns what this row adds to the count of objects while it has this value, or none. */
  public int objectsWith(byte @Nullable [] value) {
    return value == null ? 0 : kind().codec().objects();
  }

  /** Returns what this row adds to the digest while it has this value, or none. */
  public long digestWith(byte @Nullable [] value) {
    return value == null || !RowScope.DATA.includes(bytes) ? 0 : digest(hash, value, value.length);
  }

  /** Returns a row's term in the digest, which is the sum over {@link RowScope#DATA}. */
  public static long digest(long keyHash, byte[] value, int valueLength) {
    return HASHER.hashLongLongToLong(keyHash, hash(value, valueLength));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public int compareTo(RowKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
