package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Part;

/** Lays out the rows of parts. A part never moves: an object names the id of its upload. */
public final class PartRows {
  /**
   * The parts of a completed upload.
   *
   * @param holders how many objects are made of them
   * @param used by number. Empty if every part of the upload is
   */
  public record PartSet(long holders, BitSet used) {
    public static RowKey key(long id) {
      return new RowKey(RowKind.PART_SET.key(id));
    }

    public static PartSet decode(byte @Nullable [] value) {
      ByteReader in = new ByteReader(value == null ? new byte[1] : value);
      return new PartSet(in.varint(), BitSet.valueOf(in.raw(in.remaining())));
    }

    public byte[] encode() {
      return new ByteWriter(Long.BYTES).varint(holders).raw(used.toByteArray()).toArray();
    }

    public boolean includes(int number) {
      return used.isEmpty() || used.get(number);
    }
  }

  /**
   * What is left to remove of an upload's parts.
   *
   * @param from the lowest number
   * @param kept the numbers to spare
   */
  public record Removal(int from, BitSet kept) {
    /** No part has this number, so earlier releases carry it along and spare nothing for it. */
    private static final int BORROWED = Limits.PARTS + 1;

    /** For parts whose blobs still belong to another store, and so are never announced. */
    public static byte[] ofBorrowed() {
      BitSet flag = new BitSet();
      flag.set(BORROWED);
      return new Removal(1, flag).encode();
    }

    public boolean isOfBorrowed() {
      return kept.get(BORROWED);
    }

    public static byte[] ofAll() {
      return new Removal(1, new BitSet()).encode();
    }

    public static Removal decode(byte[] value) {
      ByteReader in = new ByteReader(value);
      return new Removal((int) in.varint(), BitSet.valueOf(in.raw(in.remaining())));
    }

    public byte[] encode() {
      return new ByteWriter(Long.BYTES).varint(from).raw(kept.toByteArray()).toArray();
    }
  }

  private PartRows() {}

  public static RowKey key(long id, int number) {
    return new RowKey(
        new ByteWriter(16).raw(RowKind.PART.key(id)).u8(number >> Byte.SIZE).u8(number).toArray());
  }

  /** Returns the lowest key above an upload's parts. */
  public static RowKey end(long id) {
    return key(id, Limits.PARTS + 1);
  }

  public static long idOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  /**
   * The value is a byte that says whether the location is counted, and the protocol's own message.
   */
  public static byte[] encode(Part part, boolean isCounted) {
    return new ByteWriter(1 + part.getSerializedSize())
        .u8(isCounted ? 1 : 0)
        .raw(part.toBuilder().clearOffset().build().toByteString())
        .toArray();
  }

  public static Part decode(byte[] value) {
    return decode(value, value.length);
  }

  public static Part decode(byte[] value, int length) {
    try {
      return Part.parseFrom(ByteString.copyFrom(value, 1, length - 1));
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a stored part is invalid: " + e.getMessage());
    }
  }

  /** Empty unless the part has a location that is not counted. */
  public static ByteString uncountedLocation(byte[] value) {
    return value[0] == 0 ? decode(value).getLocation() : ByteString.EMPTY;
  }

  /** Empty unless the part has a location that is counted. */
  public static ByteString countedLocation(byte[] value) {
    return value[0] == 0 ? ByteString.EMPTY : decode(value).getLocation();
  }
}
