package quarry.meta.transfer;

import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Unpacks gzip, and fails unless the last member ends the file. Its superclass takes a later member
 * whose header it cannot read for the end.
 */
final class StrictGzipStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final BoundedInputStream file;
  private final long fileBytes;

  /** Where in the file the bytes end that the inflater was last given. */
  private long filledTo;

  StrictGzipStream(BoundedInputStream file, long fileBytes, int bufferBytes) throws IOException {
    super(file, bufferBytes);
    this.file = file;
    this.fileBytes = fileBytes;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = file.getCount();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    long memberEnd = filledTo - inf.getRemaining() + TRAILER_BYTES;
    if (count < 0 && memberEnd != fileBytes) {
      throw new ZipException("the gzip file is damaged or cut short after byte " + memberEnd);
    }
    return count;
  }
}
