package quarry.meta.ledgerview.mirror;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.mirror.KeptPage.Span;

/**
 * Pages of the log that wait on the local disk for a slow database. When it is full, new pages
 * overwrite the oldest. It is only a cache: a page that cannot be written, or read back whole, is
 * asked of the cluster again. Its file has no name, so a kill leaves nothing behind. Thread-safe.
 */
public final class PageSpool implements AutoCloseable {
  /** Some minutes of the heaviest traffic. */
  public static final long MAX_BYTES = 1L << 30;

  /** It takes at most one such part of the free room, which the database may need too. */
  private static final int DISK_PARTS = 4;

  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  /** The position counts all bytes since the file was opened, and wraps around its capacity. */
  private record Stored(Span span, long position, int length, long checksum) {}

  private final Path scratch;
  private final long maxBytes;
  private PageMap<Stored> pages = new PageMap<>(Stored::span);
  private @Nullable FileChannel file;
  private long capacity;
  private long end;
  private boolean hasWarned;

  public PageSpool(Path scratch, long maxBytes) {
    this.scratch = scratch;
    this.maxBytes = maxBytes;
  }

  synchronized void add(KeptPage page) {
    try {
      FileChannel to = file != null ? file : open();
      int length = page.body().size();
      if (length > capacity) {
        return;
      }
      long position = end % capacity + length <= capacity ? end : end + capacity - end % capacity;
      end = position + length;
      page.body().writeTo(Channels.newOutputStream(to.position(position % capacity)));
      pages.add(new Stored(page.span(), position, length, checksum(page.body())));
      hasWarned = false;
    } catch (IOException e) {
      warn(e);
    }
  }

  /** The page that has the entry after this index. */
  synchronized @Nullable KeptPage after(long index) {
    Stored stored = pages.after(index);
    if (stored == null || file == null || isOverwritten(stored)) {
      return null;
    }
    try {
      file.position(stored.position % capacity);
      ByteString body =
          ByteString.copyFrom(Channels.newInputStream(file).readNBytes(stored.length));
      if (checksum(body) != stored.checksum) {
        throw new IOException("a page came back changed");
      }
      return new KeptPage(stored.span, body);
    } catch (IOException e) {
      warn(e);
      pages.remove(stored);
      return null;
    }
  }

  /** Frees the disk once no page is left. */
  synchronized void dropThrough(long index) {
    Stored oldest;
    while ((oldest = pages.first()) != null
        && (oldest.span.lastIndex() <= index || isOverwritten(oldest))) {
      pages.remove(oldest);
    }
    if (oldest == null && file != null) {
      close();
    }
  }

  @Override
  public synchronized void close() {
    pages = new PageMap<>(Stored::span);
    try (FileChannel _ = file) {
      file = null;
    } catch (IOException e) {
      warn(e);
    }
  }

  private FileChannel open() throws IOException {
    capacity = Math.min(maxBytes, Files.getFileStore(scratch).getUsableSpace() / DISK_PARTS);
    end = 0;
    Path path = Files.createTempFile(scratch, "quarry-meta-changes", null);
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    return file;
  }

  private boolean isOverwritten(Stored stored) {
    return end - stored.position > capacity;
  }

  private static long checksum(ByteString body) {
    CRC32C crc = new CRC32C();
    for (ByteBuffer part : body.asReadOnlyByteBufferList()) {
      crc.update(part);
    }
    return crc.getValue();
  }

  private void warn(IOException problem) {
    if (!hasWarned && !Thread.currentThread().isInterrupted()) {
      LOG.warn(
          "Changes cannot wait for the database in {} (see --scratch): {}",
          scratch,
          problem.toString());
    }
    hasWarned = true;
  }
}
