package quarry.meta.listenerstore.io;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that never changes, of which the page cache may hold any part. For any thread. */
public final class CachedFile implements AutoCloseable {
  /** Direct reads begin and end at multiples of this. */
  public static final int PAGE_BYTES = DiskFile.ALIGNMENT;

  private static final int POSIX_FADV_RANDOM = 1;

  /** Never touched, since a fault would stop the whole JVM at its next safepoint. */
  private final MemorySegment mapping;

  private final DiskFile cached;
  private final DiskFile direct;

  /**
   * @param arena holds a mapping of the file, and so its space on the disk, until it is closed
   */
  public CachedFile(Path path, Arena arena) throws IOException {
    if (!Libc.IS_KNOWN_LINUX) {
      throw new IOException("it needs Linux on x86-64 or ARM64");
    }
    try (FileChannel channel = FileChannel.open(path)) {
      mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
    cached = DiskFile.open(path, Libc.O_RDONLY, false);
    try {
      Libc.syscall("fadvise", Libc.SYS_FADVISE, cached.fd, 0, 0, POSIX_FADV_RANDOM, 0);
      direct = DiskFile.open(path, Libc.O_RDONLY, true);
    } catch (IOException e) {
      cached.close();
      throw e;
    }
  }

  public long size() {
    return mapping.byteSize();
  }

  /** Whether these bytes are in the page cache now. Asking starts no read. */
  public boolean isCached(long offset, long length) {
    return mapping.asSlice(offset, length).isLoaded();
  }

  /** Fills native memory through the page cache, and waits for the disk if it must. */
  public void read(long offset, MemorySegment into) throws IOException {
    for (long done = 0; done < into.byteSize(); ) {
      long count = Libc.linkedPread(cached.fd, into.asSlice(done), offset + done);
      if (count == 0) {
        throw new EOFException("the file ends before byte " + (offset + into.byteSize()));
      }
      done += count;
    }
  }

  /** For a {@link ReadQueue}, whose reads leave the page cache as it is. */
  public Folder.Reader direct() {
    return direct;
  }

  @Override
  public void close() {
    cached.close();
    direct.close();
  }
}
