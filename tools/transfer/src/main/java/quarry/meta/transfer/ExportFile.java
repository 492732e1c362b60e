package quarry.meta.transfer;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import quarry.meta.files.DurableFiles;

/**
 * The bytes of an export. Its first line is written last, since the version depends on the rest.
 * For one thread.
 */
final class ExportFile implements Closeable {
  private final Path path;
  private final DurableFiles disk;
  private final FileChannel channel;
  private final CRC32C checksum = new CRC32C();
  private final int startBytes;
  private long restBytes;

  /** Takes an empty file, and leaves room for a start of this length. */
  ExportFile(Path path, int startBytes, DurableFiles disk) throws IOException {
    this.path = path;
    this.disk = disk;
    this.startBytes = startBytes;
    this.channel = FileChannel.open(path, READ, WRITE);
  }

  void append(byte[] bytes) throws IOException {
    Channels.newOutputStream(channel.position(startBytes + restBytes)).write(bytes);
    checksum.update(bytes);
    restBytes += bytes.length;
  }

  /** Returns only once the file is durable, and all of it has been read back. */
  void finish(byte[] start) throws IOException {
    if (start.length != startBytes) {
      throw new IllegalStateException("the first line does not fit its room");
    }
    Channels.newOutputStream(channel.position(0)).write(start);
    disk.sync(path, channel);
    InputStream stored = Channels.newInputStream(channel.position(0));
    CheckedInputStream rest = new CheckedInputStream(stored, new CRC32C());
    if (!Arrays.equals(stored.readNBytes(startBytes), start)
        || rest.transferTo(OutputStream.nullOutputStream()) != restBytes
        || rest.getChecksum().getValue() != checksum.getValue()) {
      throw new IOException(
          "the export does not read back as it was written, so none was made. Check its disk");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
