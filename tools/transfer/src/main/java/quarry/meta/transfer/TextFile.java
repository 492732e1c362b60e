package quarry.meta.transfer;

import java.io.BufferedInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** A file's text, unpacked if its name ends in {@code .gz}, and read in bounded memory. */
final class TextFile extends FilterReader {
  /** Far above any valid row. Stops an unclosed quote from swallowing a huge file. */
  private static final int ROW_CHARS = 1 << 20;

  /** Holds an object with the most parts, each with the longest etag and location. */
  private static final int EXPORT_ROW_CHARS = 20 << 20;

  /** Stands for undecodable bytes. Unlike U+FFFD, no valid text holds half a surrogate pair. */
  private static final String UNDECODABLE = "\uDBFF";

  private static final int BUFFER_BYTES = 1 << 16;

  /** Whether it begins with a byte-order mark, which outranks any other word on its encoding. */
  final boolean hasMark;

  final Charset encoding;

  private final BoundedInputStream counted;
  private final InputStream unpacked;
  private long charsInRow;
  private int maxRowChars = ROW_CHARS;

  private TextFile(
      BOMInputStream marked,
      CharsetDecoder decoder,
      BoundedInputStream counted,
      InputStream unpacked)
      throws IOException {
    super(new InputStreamReader(marked, decoder));
    this.hasMark = marked.hasBOM();
    this.encoding = decoder.charset();
    this.counted = counted;
    this.unpacked = unpacked;
  }

  static TextFile open(Path file, Charset usualEncoding) throws IOException {
    BoundedInputStream counted = BoundedInputStream.builder().setPath(file).get();
    try {
      InputStream bytes = isGzipped(file) ? new StrictGzipStream(counted, BUFFER_BYTES) : counted;
      BOMInputStream marked =
          BOMInputStream.builder()
              .setInputStream(new BufferedInputStream(bytes, BUFFER_BYTES))
              .setByteOrderMarks(
                  ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
              .get();
      CharsetDecoder decoder =
          (marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : usualEncoding)
              .newDecoder()
              .onMalformedInput(CodingErrorAction.REPLACE)
              .onUnmappableCharacter(CodingErrorAction.REPLACE)
              .replaceWith(UNDECODABLE);
      return new TextFile(marked, decoder, counted, bytes);
    } catch (IOException e) {
      counted.close();
      throw new IOException(
          file + ": " + Objects.requireNonNullElse(e.getMessage(), "cut short"), e);
    }
  }

  static boolean isGzipped(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  /** Whether the text was decoded without loss, and can be encoded as UTF-8. */
  static boolean isWellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }

  /** Whether zeros follow its last gzip member. It must have been read to its end. */
  boolean endsInZeros() {
    return unpacked instanceof StrictGzipStream gzip && gzip.endsInZeros();
  }

  long bytesRead() {
    return counted.getCount();
  }

  void allowRowsOfAnExport() {
    maxRowChars = EXPORT_ROW_CHARS;
  }

  void endRow() {
    charsInRow = 0;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (charsInRow > maxRowChars) {
      throw new IOException(
          "the row is longer than " + (maxRowChars >> 20) + " MiB; is a quote left open?");
    }
    int count = super.read(buffer, offset, length);
    charsInRow += count;
    return count;
  }
}
