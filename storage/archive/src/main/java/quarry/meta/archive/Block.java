package quarry.meta.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import quarry.meta.protocol.wire.ChangePage;

/**
 * The header of a compressed {@link ChangePage}. A file of changes is a row of blocks, and a reader
 * finds its place from their headers alone.
 *
 * @param afterIndex the previous block's {@code lastIndex}
 * @param timeMs the log's time at {@code lastIndex}
 * @param checksum of the compressed bytes
 */
record Block(
    long afterIndex, long lastIndex, long timeMs, int pageBytes, int packedBytes, int checksum) {
  static final int HEADER_BYTES = 3 * Long.BYTES + 5 * Integer.BYTES;

  /** "QMA" and the version. */
  private static final int MAGIC = 0x514d4101;

  /** Level 9 saves 5% more, for five times the work. */
  private static final int LEVEL = 3;

  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  /** Returns a whole block: the header, and then the page. */
  static ByteBuffer encode(long afterIndex, long timeMs, ChangePage page) {
    byte[] plain = page.toByteArray();
    byte[] packed = Zstd.compress(plain, LEVEL);
    ByteBuffer block = ByteBuffer.allocate(HEADER_BYTES + packed.length);
    block.putInt(MAGIC).putLong(afterIndex).putLong(page.getLastIndex()).putLong(timeMs);
    block.putInt(plain.length).putInt(packed.length).putInt(checksum(ByteBuffer.wrap(packed)));
    return block.putInt(checksum(block.slice(0, CHECKED_BYTES))).put(packed).flip();
  }

  static Block parseHeader(ByteBuffer header) throws IOException {
    if (header.getInt(CHECKED_BYTES) != checksum(header.slice(0, CHECKED_BYTES))
        || header.getInt() != MAGIC) {
      throw new IOException("a block's header fails its checksum");
    }
    return new Block(
        header.getLong(),
        header.getLong(),
        header.getLong(),
        header.getInt(),
        header.getInt(),
        header.getInt());
  }

  /** Checks and parses the bytes that follow this header. */
  ChangePage decode(byte[] packed) throws IOException {
    if (checksum(ByteBuffer.wrap(packed)) != checksum) {
      throw new IOException("the block after index " + afterIndex + " fails its checksum");
    }
    try {
      return ChangePage.parseFrom(Zstd.decompress(packed, pageBytes));
    } catch (ZstdException e) {
      throw new IOException("the block after index " + afterIndex + " cannot be unpacked", e);
    }
  }

  /** The CRC32C of what remains in a buffer, which is consumed. */
  static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
