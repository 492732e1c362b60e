package quarry.meta.archive;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Walks the blocks of one file, as far as the manifest vouches for it. Within that length nothing
 * can be torn, so every fault is damage. For one thread.
 */
final class BlockReader implements Closeable {
  private final Path path;
  private final ChangeFile file;
  private @Nullable FileChannel channel;
  private long offset;
  private long index;

  BlockReader(ArchiveFolder folder, ChangeFile file) {
    this.path = folder.pathOf(file);
    this.file = file;
    this.index = file.getStart().getIndex();
  }

  /** Returns the next block's header, or null at the end. */
  @Nullable Block next() throws IOException {
    return namingTheFile(this::readHeader);
  }

  /** Reads the block that {@link #next} has just returned. Any thread may then decode it. */
  IOSupplier<ChangePage> read(Block block) throws IOException {
    byte[] packed = namingTheFile(() -> readAt(offset - block.packedBytes(), block.packedBytes()));
    return () -> namingTheFile(() -> block.decode(packed));
  }

  /** The block that {@link #next} has just returned, as it is stored. */
  ByteBuffer bytesOf(Block block) throws IOException {
    int length = Block.HEADER_BYTES + block.packedBytes();
    return ByteBuffer.wrap(namingTheFile(() -> readAt(offset - length, length)));
  }

  private @Nullable Block readHeader() throws IOException {
    if (offset >= file.getBytes()) {
      if (offset != file.getBytes() || index != file.getEnd().getIndex()) {
        throw new IOException("it does not end where the manifest says");
      }
      return null;
    }
    Block block = Block.parseHeader(ByteBuffer.wrap(readAt(offset, Block.HEADER_BYTES)));
    if (block.afterIndex() != index) {
      throw new IOException("the block after index " + index + " is missing");
    }
    offset += Block.HEADER_BYTES + block.packedBytes();
    index = block.lastIndex();
    return block;
  }

  private byte[] readAt(long position, int length) throws IOException {
    if (channel == null) {
      channel = FileChannel.open(path);
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, position + bytes.position()) < 0) {
        throw new EOFException("it ends too soon");
      }
    }
    return bytes.array();
  }

  private <T extends @Nullable Object> T namingTheFile(IOSupplier<T> read) throws IOException {
    try {
      return read.get();
    } catch (FileSystemException | ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(path + " is damaged: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
