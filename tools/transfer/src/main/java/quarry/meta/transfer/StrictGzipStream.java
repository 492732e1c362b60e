package quarry.meta.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.ObservableInputStream;

/**
 * Unpacks gzip, and fails if anything but zeros follows the last member. Its superclass takes a
 * later member whose header it cannot read for the end.
 */
final class StrictGzipStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final Progress file;

  /** Where in the file the bytes end that the inflater was last given. */
  private long filledTo;

  private boolean endsInZeros;

  /** How far the file has been read. */
  private static final class Progress extends ObservableInputStream.Observer {
    long bytes;
    long bytesBeforeZeros;

    @Override
    public void data(int value) {
      bytes++;
      bytesBeforeZeros = value == 0 ? bytesBeforeZeros : bytes;
    }

    @Override
    public void data(byte[] buffer, int offset, int length) {
      for (int i = 0; i < length; i++) {
        data(buffer[offset + i]);
      }
    }
  }

  StrictGzipStream(InputStream file, int bufferBytes) throws IOException {
    this(file, new Progress(), bufferBytes);
  }

  private StrictGzipStream(InputStream file, Progress progress, int bufferBytes)
      throws IOException {
    super(new ObservableInputStream(file, progress), bufferBytes);
    this.file = progress;
  }

  /** They may be padding, or members that a crash has lost. Known once the end has been read. */
  boolean endsInZeros() {
    return endsInZeros;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = file.bytes;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    if (count < 0) {
      in.transferTo(OutputStream.nullOutputStream());
      long memberEnd = filledTo - inf.getRemaining() + TRAILER_BYTES;
      if (file.bytesBeforeZeros > memberEnd) {
        throw new ZipException("the gzip file is damaged or cut short after byte " + memberEnd);
      }
      endsInZeros = file.bytes > memberEnd;
    }
    return count;
  }
}
