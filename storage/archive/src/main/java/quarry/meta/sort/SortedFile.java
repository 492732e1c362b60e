package quarry.meta.sort;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import net.jpountz.lz4.LZ4FrameInputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.sort.RowSorter.Item;
import quarry.meta.sort.RowSorter.Rows;

/** Sorted rows in a nameless file of LZ4 frames. Any number of threads can read it from any key. */
final class SortedFile implements Closeable {
  /** About what one reader holds. */
  static final int READER_BYTES = 140 << 10;

  /** A reader passes over half a frame. Merged files have longer ones, to bound their index. */
  private static final int FRAME_BYTES = 128 << 10;

  private static final int MERGED_FRAME_BYTES = 4 << 20;

  record Frame(byte[] firstKey, long offset, int rows) {}

  /** How many merges it has been through. */
  final int merges;

  final List<Frame> frames = new ArrayList<>();
  private final FileChannel file;

  /** Makes an empty one. */
  SortedFile(Path scratch, int merges) throws IOException {
    Path path = Files.createTempFile(scratch, "quarry-meta-replay", null);
    this.file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    this.merges = merges;
  }

  void write(Rows rows) throws IOException {
    int frameBytes = merges == 0 ? FRAME_BYTES : MERGED_FRAME_BYTES;
    for (Item row = rows.next(); row != null; ) {
      byte[] first = row.key();
      long offset = file.position();
      int count = 0;
      try (OutputStream packed = newFrame()) {
        CodedOutputStream out = CodedOutputStream.newInstance(packed);
        for (; row != null && out.getTotalBytesWritten() < frameBytes; row = rows.next()) {
          out.writeByteArrayNoTag(row.key());
          out.writeByteArrayNoTag(row.value());
          count++;
        }
        out.flush();
      }
      frames.add(new Frame(first, offset, count));
    }
  }

  /** Returns the rows from a key on. */
  Rows read(byte[] from) throws IOException {
    if (frames.isEmpty()) {
      return () -> null;
    }
    int found =
        Collections.binarySearch(
            frames,
            new Frame(from, 0, 0),
            Comparator.comparing(Frame::firstKey, Arrays::compareUnsigned));
    long offset = frames.get(found >= 0 ? found : Math.max(0, -found - 2)).offset;
    CodedInputStream in = CodedInputStream.newInstance(new LZ4FrameInputStream(new Bytes(offset)));
    return new Rows() {
      private boolean hasArrived;

      @Override
      public @Nullable Item next() throws IOException {
        // It would refuse to read more than 2 GiB.
        for (in.resetSizeCounter(); !in.isAtEnd(); ) {
          Item row = new Item(in.readByteArray(), in.readByteArray());
          hasArrived = hasArrived || Arrays.compareUnsigned(row.key(), from) >= 0;
          if (hasArrived) {
            return row;
          }
        }
        return null;
      }
    };
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private OutputStream newFrame() throws IOException {
    OutputStream raw = CloseShieldOutputStream.wrap(Channels.newOutputStream(file));
    return new LZ4FrameOutputStream(
        raw, BLOCKSIZE.SIZE_64KB, Bits.BLOCK_INDEPENDENCE, Bits.BLOCK_CHECKSUM);
  }

  /** Reads without the file's own position, which all readers would share. */
  private final class Bytes extends InputStream {
    private long position;

    Bytes(long position) {
      this.position = position;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = file.read(ByteBuffer.wrap(into, offset, length), position);
      position += Math.max(0, count);
      return count;
    }
  }
}
