package quarry.meta.backup;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds a file's LZ4 frames by their blocks' lengths, without unpacking or checking them. */
final class Lz4Frames {
  private static final int MAGIC = 0x184D2204;
  private static final int BLOCK_CHECKSUMS = 1 << 4;
  private static final int CONTENT_SIZE = 1 << 3;
  private static final int CONTENT_CHECKSUM = 1 << 2;

  /** The magic number, the flags, the block size and the header's checksum. */
  private static final int HEADER_BYTES = 7;

  private Lz4Frames() {}

  /**
   * Returns offsets at which frames begin, from 0 and at least {@code leastBytes} apart, and then
   * the file's size. Whatever makes no sense is left in the last stretch, for its reader to refuse.
   */
  static List<Long> cut(Path path, long leastBytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      List<Long> cuts = new ArrayList<>(List.of(0L));
      try {
        for (long at = 0; intAt(file, at) == MAGIC; at = endOfFrame(file, at)) {
          if (at - cuts.getLast() >= leastBytes) {
            cuts.add(at);
          }
        }
      } catch (EOFException _) {
        // A whole file ends so too.
      }
      cuts.add(file.length());
      return cuts;
    }
  }

  private static long endOfFrame(RandomAccessFile file, long start) throws IOException {
    int flags = intAt(file, start + Integer.BYTES);
    long at = start + HEADER_BYTES + ((flags & CONTENT_SIZE) == 0 ? 0 : Long.BYTES);
    for (int length; (length = intAt(file, at) & Integer.MAX_VALUE) != 0; ) {
      at += (long) Integer.BYTES + length + ((flags & BLOCK_CHECKSUMS) == 0 ? 0 : Integer.BYTES);
    }
    return at + Integer.BYTES + ((flags & CONTENT_CHECKSUM) == 0 ? 0 : Integer.BYTES);
  }

  private static int intAt(RandomAccessFile file, long offset) throws IOException {
    byte[] bytes = new byte[Integer.BYTES];
    file.seek(offset);
    file.readFully(bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }
}
