package quarry.meta.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.commons.io.IOUtils;

/** A temporary file of checksummed pages. For one thread at a time. */
final class ScratchPages implements Closeable {
  private final FileChannel file;
  private final String contents;
  private long end;

  /** Errors say that it is a file of the {@code contents}. */
  ScratchPages(FileChannel emptyFile, String contents) {
    this.file = emptyFile;
    this.contents = contents;
  }

  static FileChannel newFile(Path folder, String contents) throws IOException {
    Path path = folder.resolve("." + contents + "-" + UUID.randomUUID());
    return FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Where the next page will start. */
  long end() {
    return end;
  }

  void append(byte[] page) throws IOException {
    ByteBuffer checked = ByteBuffer.allocate(Integer.BYTES + page.length);
    checked.putInt(checksum(ByteBuffer.wrap(page))).put(page);
    Channels.newOutputStream(file.position(end)).write(checked.array());
    end += checked.capacity();
  }

  /** Returns the page that lies between two ends. */
  ByteBuffer read(long from, long to) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate((int) (to - from));
    IOUtils.readFully(file.position(from), bytes);
    if (bytes.flip().getInt() != checksum(bytes.slice())) {
      throw new IOException(
          "a temporary file of " + contents + " fails its checksum; check its disk");
    }
    return bytes;
  }

  /** The file is never synced, so nothing else would tell of a failed write. */
  private static int checksum(ByteBuffer page) {
    CRC32C crc = new CRC32C();
    crc.update(page);
    return (int) crc.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
