package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Tombstone;

/**
 * Lays out the rows that tell an import which keys were deleted. Their values are the protocol's
 * own messages, and an absent row reads as the empty message.
 *
 * <p>A bucket's tombstones are ordered by a hash of their keys, called a position here. So one
 * number says how far their removal has come, and no step has to pass over rows already removed.
 */
public final class TombstoneRows {
  /** No tombstone's key goes on like this, since no object's key has the byte 0xFF. */
  private static final ByteString ABSENT_DELETE = ByteString.fromHex("ffffffffff");

  private TombstoneRows() {}

  /**
   * Returns a row that never exists. Deleting it changes no store, but records in the log that a
   * key with no record was deleted.
   */
  public static RowKey absentDeleteKey(ByteString bucket, ByteString key) {
    return new RowKey(RowKind.TOMBSTONE.key(bucket, ABSENT_DELETE.concat(key)));
  }

  /** Returns the object's key in an {@link #absentDeleteKey}, or null for any other row. */
  public static @Nullable ByteString absentKeyIn(RowKey row) {
    if (row.kind() != RowKind.TOMBSTONE) {
      return null;
    }
    byte[] key = row.bytes();
    ByteString name = ByteString.copyFrom(key).substring(Keys.nameOffset(key, key.length));
    return name.startsWith(ABSENT_DELETE) ? name.substring(ABSENT_DELETE.size()) : null;
  }

  public static RowKey trackingKey(ByteString bucket) {
    return new RowKey(RowKind.DELETE_TRACKING.key(bucket));
  }

  public static RowKey key(ByteString bucket, ByteString key) {
    int position = (int) RowKey.hash(key.toByteArray(), key.size());
    return new RowKey(RowKind.TOMBSTONE.key(bucket, bytesOf(position).concat(key)));
  }

  /** Returns the lowest key at a position, which is unsigned. */
  public static RowKey firstAt(ByteString bucket, int position) {
    return new RowKey(RowKind.TOMBSTONE.key(bucket, bytesOf(position)));
  }

  /** Returns the lowest key above the bucket's tombstones. */
  public static RowKey end(ByteString bucket) {
    byte[] prefix = RowKind.TOMBSTONE.key(bucket, ByteString.EMPTY);
    return new RowKey(Keys.afterPrefix(prefix, prefix.length));
  }

  public static int positionOf(ByteString bucket, RowKey tombstone) {
    return ByteBuffer.wrap(tombstone.bytes()).getInt(Keys.nameOffset(bucket));
  }

  public static DeleteTracking decodeTracking(byte @Nullable [] value) {
    return value == null
        ? DeleteTracking.getDefaultInstance()
        : decode(value, DeleteTracking.parser());
  }

  public static Tombstone decode(byte @Nullable [] value) {
    return value == null ? Tombstone.getDefaultInstance() : decode(value, Tombstone.parser());
  }

  private static <T> T decode(byte[] value, Parser<T> parser) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a row about deleted keys is unreadable: " + e.getMessage());
    }
  }

  private static ByteString bytesOf(int position) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(position).array());
  }
}
