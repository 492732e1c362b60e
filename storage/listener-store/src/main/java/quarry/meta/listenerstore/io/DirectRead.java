package quarry.meta.listenerstore.io;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import quarry.meta.listenerstore.run.FileChecksum;

/** Asks the device what a file holds, where the page cache may say otherwise. */
public final class DirectRead {
  public static final int PIECE_BYTES = 256 << 10;

  private DirectRead() {}

  /** Whether the device can give the piece that starts at an offset. Throws if it cannot open. */
  public static boolean canReadPiece(Path path, long offset) throws IOException {
    long length = Math.min(PIECE_BYTES, Files.size(path) - offset);
    try (DiskFile file = DiskFile.open(path, Libc.O_RDONLY, true);
        Arena arena = Arena.ofConfined()) {
      MemorySegment piece = arena.allocate(PIECE_BYTES, DiskFile.ALIGNMENT);
      try {
        return Libc.pread(file.fd, piece, offset) >= length;
      } catch (IOException unreadable) {
        return false;
      }
    }
  }

  /** The {@link FileChecksum} of a whole file. Without direct I/O, the page cache may answer. */
  public static long checksum(Path path) throws IOException {
    return checksumOf(path, true);
  }

  /** The same, of what other readers see. */
  public static long cachedChecksum(Path path) throws IOException {
    return checksumOf(path, false);
  }

  private static long checksumOf(Path path, boolean tryDirect) throws IOException {
    FileChecksum checksum = new FileChecksum();
    long size = Files.size(path);
    byte[] bytes = new byte[PIECE_BYTES];
    try (DiskFile file = DiskFile.open(path, Libc.O_RDONLY, tryDirect);
        Arena arena = Arena.ofConfined()) {
      MemorySegment piece = arena.allocate(PIECE_BYTES, DiskFile.ALIGNMENT);
      for (long at = 0; at < size; ) {
        int count = (int) Libc.pread(file.fd, piece, at);
        if (count == 0) {
          throw new EOFException(path + " ends before byte " + size);
        }
        MemorySegment.copy(piece, ValueLayout.JAVA_BYTE, 0, bytes, 0, count);
        checksum.update(bytes, count);
        at += count;
      }
    }
    return checksum.value();
  }

  /** Whether the file begins with these bytes. False if its file system has no direct I/O. */
  public static boolean matches(Path path, ByteBuffer expected) throws IOException {
    MemorySegment rest = MemorySegment.ofBuffer(expected);
    try (DiskFile file = DiskFile.open(path, Libc.O_RDONLY, true);
        Arena arena = Arena.ofConfined()) {
      MemorySegment piece = arena.allocate(PIECE_BYTES, DiskFile.ALIGNMENT);
      for (long at = 0; file.direct && rest.byteSize() > 0; at += PIECE_BYTES) {
        long length = Math.min(PIECE_BYTES, rest.byteSize());
        if (Libc.pread(file.fd, piece, at) < length
            || MemorySegment.mismatch(piece, 0, length, rest, 0, length) >= 0) {
          return false;
        }
        rest = rest.asSlice(length);
      }
      return file.direct;
    }
  }
}
