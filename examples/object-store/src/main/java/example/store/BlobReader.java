package example.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A range of an object, read from its blobs. They are all opened first, so the collector can delete
 * them while the read goes on.
 */
final class BlobReader extends InputStream {
  private final Queue<FileChannel> files = new ArrayDeque<>();
  private final long first;
  private long bytesLeft;

  BlobReader(long first, long length) {
    this.first = first;
    this.bytesLeft = length;
  }

  /** Adds the next blob, which begins at this offset of the object. */
  void add(Path blob, long offset, long size) throws IOException {
    FileChannel file = FileChannel.open(blob);
    files.add(file);
    if (file.size() != size) {
      throw new IOException(
          "%s has %d bytes, and its record %d".formatted(blob, file.size(), size));
    }
    file.position(Math.max(0, first - offset));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int most) throws IOException {
    while (bytesLeft > 0) {
      int count =
          files.element().read(ByteBuffer.wrap(into, offset, (int) Math.min(most, bytesLeft)));
      if (count >= 0) {
        bytesLeft -= count;
        return count;
      }
      files.remove().close();
    }
    return -1;
  }

  @Override
  public void close() throws IOException {
    while (!files.isEmpty()) {
      files.remove().close();
    }
  }
}
