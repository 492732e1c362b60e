package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Shrinks a payload once, at the leader, for every link and log that it then passes through. A
 * compressed one is its format byte, the plain length, and one LZ4 block.
 */
final class Compression {
  /** A plain payload starts with another byte. */
  private static final int FORMAT = 2;

  /** Less than this is a write or two, which have nothing in common to remove. */
  private static final int MIN_BYTES = 512;

  /** Replicas limit memory by an entry's size in the log, so one that shrinks more stays plain. */
  private static final int MAX_RATIO = 16;

  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private Compression() {}

  static ByteString pack(ByteWriter plain) {
    if (plain.size() < MIN_BYTES) {
      return plain.finish();
    }
    byte[] block = LZ4.fastCompressor().compress(plain.toArray());
    if (block.length >= plain.size() || plain.size() > (long) block.length * MAX_RATIO) {
      return plain.finish();
    }
    return new ByteWriter(block.length + 16).u8(FORMAT).varint(plain.size()).raw(block).finish();
  }

  static byte[] unpack(ByteString encoded) {
    byte[] bytes = encoded.toByteArray();
    ByteReader in = new ByteReader(bytes);
    if (in.u8() != FORMAT) {
      return bytes;
    }
    long length = in.varint();
    if (length < 0 || length > Math.min(Integer.MAX_VALUE, (long) in.remaining() * MAX_RATIO)) {
      throw new MalformedException("a compressed entry claims an impossible length");
    }
    byte[] plain = new byte[(int) length];
    try {
      if (LZ4.safeDecompressor().decompress(bytes, in.position(), in.remaining(), plain, 0)
          == length) {
        return plain;
      }
    } catch (LZ4Exception e) {
      throw new MalformedException("a compressed entry is damaged: " + e.getMessage());
    }
    throw new MalformedException("a compressed entry is shorter than it claims");
  }
}
