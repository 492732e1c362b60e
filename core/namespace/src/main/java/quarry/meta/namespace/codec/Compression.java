package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.function.Function;
import net.jpountz.lz4.LZ4Compressor;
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

  /** Readers take a larger claim for damage, so one that shrinks more stays plain. */
  private static final int MAX_RATIO = 16;

  private static final int HEADER_BYTES = 16;

  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  /** Takes all but the largest entries. */
  private static final int MAX_SCRATCH_BYTES = 512 << 10;

  private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[0]);

  private Compression() {}

  static ByteString pack(ByteWriter plain) {
    if (plain.size() < MIN_BYTES) {
      return plain.finish();
    }
    LZ4Compressor compressor = LZ4.fastCompressor();
    byte[] block = scratch(compressor.maxCompressedLength(plain.size()));
    int length = compressor.compress(plain.room(0), 0, plain.size(), block, 0);
    if (length >= plain.size() || plain.size() > (long) length * MAX_RATIO) {
      return plain.finish();
    }
    return new ByteWriter(length + HEADER_BYTES)
        .u8(FORMAT)
        .varint(plain.size())
        .raw(block, 0, length)
        .finish();
  }

  /** Lends the plain bytes to a reader, which must not pack or unpack. */
  static <T> T unpack(ByteString encoded, Function<PlainBytes, T> reader) {
    ByteReader header = headerOf(encoded);
    if (header.u8() != FORMAT) {
      return reader.apply(new PlainBytes(encoded.asReadOnlyByteBuffer()));
    }
    long length = header.varint();
    ByteString block = encoded.substring(header.position());
    if (length < 0 || length > Math.min(Integer.MAX_VALUE, (long) block.size() * MAX_RATIO)) {
      throw new MalformedException("a compressed entry claims an impossible length");
    } else if (length > MAX_SCRATCH_BYTES) {
      return unpackOutsideHeap(block, (int) length, reader);
    }
    byte[] plain = scratch((int) length);
    decompress(ByteBuffer.wrap(block.toByteArray()), ByteBuffer.wrap(plain), (int) length);
    return reader.apply(new PlainBytes(new ByteReader(plain, (int) length)));
  }

  /** A small heap has room for an entry and its rows, and not for two more copies. */
  private static <T> T unpackOutsideHeap(
      ByteString block, int length, Function<PlainBytes, T> reader) {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer packed = arena.allocate(block.size()).asByteBuffer();
      block.copyTo(packed);
      ByteBuffer plain = arena.allocate(length).asByteBuffer();
      decompress(packed.flip(), plain, length);
      return reader.apply(new PlainBytes(plain));
    }
  }

  private static void decompress(ByteBuffer block, ByteBuffer plain, int length) {
    try {
      if (LZ4.safeDecompressor().decompress(block, 0, block.limit(), plain, 0, length) != length) {
        throw new MalformedException("a compressed entry is shorter than it claims");
      }
    } catch (LZ4Exception e) {
      throw new MalformedException("a compressed entry is damaged: " + e.getMessage());
    }
  }

  /** Returns the length of what {@link #unpack} would give. */
  static long plainBytes(ByteString encoded) {
    ByteReader header = headerOf(encoded);
    return header.u8() == FORMAT ? header.varint() : encoded.size();
  }

  private static ByteReader headerOf(ByteString encoded) {
    return new ByteReader(
        encoded.substring(0, Math.min(encoded.size(), HEADER_BYTES)).toByteArray());
  }

  private static byte[] scratch(int bytes) {
    if (bytes > MAX_SCRATCH_BYTES) {
      return new byte[bytes];
    }
    if (SCRATCH.get().length < bytes) {
      SCRATCH.set(new byte[Math.min(2 * bytes, MAX_SCRATCH_BYTES)]);
    }
    return SCRATCH.get();
  }
}
