package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quarry.meta.protocol.rows.Words.ONES;

import com.google.protobuf.ByteString;
import java.util.regex.Pattern;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.protocol.rows.Words;

/**
 * Escapes users' text for XML. A StAX writer does not fit, because it drops, refuses or fails to
 * escape control characters, and keys may hold them. Like S3, this writes them as character
 * references: a strict parser then fails, and none reads a different key.
 */
final class XmlText {
  /** The first byte of U+FFFE and U+FFFF, which XML lacks, and of many characters that it has. */
  private static final int NONCHARACTER_START = 0xef;

  private static final Pattern FORBIDDEN =
      Pattern.compile("[\\x00-\\x1f\\ufffe\\uffff&&[^\t\n\r]]");

  private XmlText() {}

  /**
   * Returns an etag or a storage class as XML can carry it. No URL encoding covers those, so one
   * that would spoil its page becomes the word that a header has for it.
   */
  static String label(String text) {
    return !EncodedWords.isPrintableAscii(text) && FORBIDDEN.matcher(text).find()
        ? EncodedWords.encodeIfNeeded(text)
        : text;
  }

  /** Appends a {@link #label}. */
  static void appendLabel(byte[] utf8, int offset, int count, ByteBuilder out) {
    for (int i = offset; i < offset + count; i++) {
      // Bytes outside ASCII are negative.
      if (utf8[i] < ' ') {
        byte[] shown = label(new String(utf8, offset, count, UTF_8)).getBytes(UTF_8);
        append(shown, 0, shown.length, out);
        return;
      }
    }
    append(utf8, offset, count, out);
  }

  /** Appends valid UTF-8. */
  static void append(byte[] utf8, int offset, int count, ByteBuilder out) {
    if (isUsual(utf8, offset, offset + count)) {
      out.add(utf8, offset, count);
    } else {
      escape(utf8, offset, offset + count, out);
    }
  }

  /** The most that {@link #append} makes of this UTF-8. */
  static long mostBytes(ByteString utf8) {
    long bytes = 0;
    for (int i = 0; i < utf8.size(); i++) {
      bytes += mayBeEscaped(utf8.byteAt(i) & 0xff) ? "&#x1f;".length() : 1;
    }
    return bytes;
  }

  private static boolean mayBeEscaped(int b) {
    return b < ' ' || b == '<' || b == '>' || b == '&' || b == NONCHARACTER_START;
  }

  private static void escape(byte[] utf8, int offset, int end, ByteBuilder out) {
    int start = offset;
    for (int i = offset; i < end; i++) {
      int b = utf8[i] & 0xff;
      if (mayBeEscaped(b)) {
        int width = b == NONCHARACTER_START ? 3 : 1;
        char c = new String(utf8, i, width, UTF_8).charAt(0);
        if (width == 1 || c >= 0xfffe) {
          out.add(utf8, start, i - start).add(reference(c));
          start = i + width;
        }
      }
    }
    out.add(utf8, start, end - start);
  }

  /** Whether the text has eight bytes or more, and only the characters that most names have. */
  private static boolean isUsual(byte[] utf8, int from, int to) {
    if (to - from < Long.BYTES) {
      return false;
    }
    // The last word overlaps the word before it.
    long unusual = markUnusual(Words.get(utf8, to - Long.BYTES));
    for (int at = from; at < to - Long.BYTES; at += Long.BYTES) {
      unusual |= markUnusual(Words.get(utf8, at));
    }
    return (unusual & Words.TOPS) == 0;
  }

  /**
   * Sets some byte's highest bit if any byte is an angle bracket, an ampersand, below that in
   * ASCII, or outside ASCII. Subtracting from a byte that is too small does so.
   */
  private static long markUnusual(long word) {
    long brackets = (word | ('<' ^ '>') * ONES) ^ '>' * ONES;
    return word | (word - ('&' + 1) * ONES) | (brackets - ONES);
  }

  private static String reference(char c) {
    return switch (c) {
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      case '&' -> "&amp;";
      default -> "&#x" + Integer.toHexString(c) + ';';
    };
  }
}
