package quarry.meta.archive;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.remote.BucketException;

/**
 * Walks the blocks of one file, as far as the manifest vouches for it. Within that length nothing
 * can be torn, so every fault is damage. For one thread.
 */
final class BlockReader implements Closeable {
  private final ArchiveStore store;
  private final ChangeFile file;
  private ArchiveStore.@Nullable Blocks blocks;
  private byte[] header = new byte[0];
  private long offset;
  private long index;

  BlockReader(ArchiveStore store, ChangeFile file) {
    this.store = store;
    this.file = file;
    this.index = file.getStart().getIndex();
  }

  /** Returns the next block's header, or null at the end. */
  @Nullable Block next() throws IOException {
    return namingTheFile(this::readHeader);
  }

  /** Reads the block that {@link #next} has just returned. Any thread may then decode it. */
  IOSupplier<ChangePage> read(Block block) throws IOException {
    byte[] packed = readPacked(block);
    return () -> namingTheFile(() -> block.decode(packed));
  }

  /** As {@link #read}, with the bytes as they are stored. A block can be read only once. */
  BlockWriter.Encoded readEncoded(Block block) throws IOException {
    byte[] packed = readPacked(block);
    return new BlockWriter.Encoded(
        namingTheFile(() -> block.decode(packed)),
        ByteBuffer.allocate(header.length + packed.length).put(header).put(packed).flip());
  }

  private byte[] readPacked(Block block) throws IOException {
    long start = offset - block.packedBytes() - Block.HEADER_BYTES;
    return namingTheFile(() -> blocks().packedAt(start, block.packedBytes()));
  }

  private @Nullable Block readHeader() throws IOException {
    if (offset >= file.getBytes()) {
      if (offset != file.getBytes() || index != file.getEnd().getIndex()) {
        throw new IOException("it does not end where the manifest says");
      }
      return null;
    }
    header = blocks().headerAt(offset);
    Block block = Block.parseHeader(ByteBuffer.wrap(header));
    if (block.afterIndex() != index) {
      throw new IOException("the block after index " + index + " is missing");
    }
    offset += Block.HEADER_BYTES + block.packedBytes();
    index = block.lastIndex();
    return block;
  }

  private ArchiveStore.Blocks blocks() throws IOException {
    if (blocks == null) {
      blocks = store.open(file);
    }
    return blocks;
  }

  private <T extends @Nullable Object> T namingTheFile(IOSupplier<T> read) throws IOException {
    try {
      return read.get();
    } catch (FileSystemException
        | ClosedChannelException
        | InterruptedIOException
        | BucketException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(store.locationOf(file) + " is damaged: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    if (blocks != null) {
      blocks.close();
    }
  }
}
