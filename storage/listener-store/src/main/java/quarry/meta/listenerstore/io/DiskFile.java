package quarry.meta.listenerstore.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A file descriptor that bypasses the page cache where the file system allows. The store keeps its
 * own pages, and a second copy would only take their memory.
 */
final class DiskFile implements Folder.Reader, Folder.Writer {
  /** What direct I/O asks of addresses, offsets and lengths on any device in common use. */
  static final int ALIGNMENT = 4096;

  private static final int PIECE_BYTES = 256 << 10;

  /** Only as long as a thread has needed, since most read single pages. */
  private static final ThreadLocal<MemorySegment> ALIGNED =
      ThreadLocal.withInitial(() -> MemorySegment.NULL);

  final int fd;
  final boolean direct;
  private long written;
  private boolean closed;

  private DiskFile(int fd, boolean direct) {
    this.fd = fd;
    this.direct = direct;
  }

  static DiskFile open(Path file, int mode, boolean tryDirect) throws IOException {
    int flags = Libc.IS_KNOWN_LINUX ? mode | Libc.O_CLOEXEC : mode;
    boolean direct = tryDirect && Libc.IS_KNOWN_LINUX;
    try {
      return new DiskFile(Libc.open(file, direct ? flags | Libc.O_DIRECT : flags), direct);
    } catch (Libc.ErrnoException e) {
      if (e.errno == Libc.EINVAL && direct) {
        return open(file, mode, false);
      }
      throw e.errno == Libc.ENOENT ? new NoSuchFileException(file.toString()) : e;
    }
  }

  @Override
  public void read(long offset, byte[] into, int length) throws IOException {
    for (int done = 0; done < length; ) {
      MemorySegment piece = piece(length - done);
      int count = (int) Libc.pread(fd, piece, offset + done);
      if (count == 0 || count % ALIGNMENT != 0) {
        throw new EOFException("the file ends before byte " + (offset + length));
      }
      MemorySegment.copy(piece, JAVA_BYTE, 0, into, done, count);
      done += count;
    }
  }

  @Override
  public void append(byte[] bytes, int length) throws IOException {
    for (int done = 0; done < length; ) {
      MemorySegment piece = piece(length - done);
      MemorySegment.copy(bytes, done, piece, JAVA_BYTE, 0, (int) piece.byteSize());
      int count = (int) Libc.pwrite(fd, piece, written);
      done += count;
      written += count;
    }
  }

  @Override
  public void sync() throws IOException {
    Libc.fsync(fd);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      Libc.close(fd);
    }
  }

  private static MemorySegment piece(int leftBytes) {
    int length = Math.min(PIECE_BYTES, leftBytes);
    if (ALIGNED.get().byteSize() < length) {
      ALIGNED.set(Arena.ofAuto().allocate(Integer.highestOneBit(2 * length - 1), ALIGNMENT));
    }
    return ALIGNED.get().asSlice(0, length);
  }
}
