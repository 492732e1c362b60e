package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Utf8;

/**
 * Percent-coding as Signature V4 defines it. The JDK's and Netty's coders do not fit: they keep
 * {@code *}, and replace malformed UTF-8 instead of refusing it.
 */
final class PercentCoding {
  /** A byte becomes at most this many. */
  static final int MAX_GROWTH = 3;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final String UNRESERVED =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  private static final boolean[] KEPT_IN_PARAMETER = byteTable(UNRESERVED);
  private static final boolean[] KEPT_IN_PATH = byteTable(UNRESERVED + '/');

  private PercentCoding() {}

  private static boolean[] byteTable(String members) {
    boolean[] table = new boolean[256];
    members.chars().forEach(c -> table[c] = true);
    return table;
  }

  /** Encodes everything but unreserved characters and slashes. */
  static String encodePath(String text) {
    return encode(text, KEPT_IN_PATH);
  }

  /** Encodes everything but unreserved characters. */
  static String encodeParameter(String text) {
    return encode(text, KEPT_IN_PARAMETER);
  }

  /** Encodes a path into an array that has room for it, and returns where it ends there. */
  static int encodePath(byte[] utf8, int offset, int count, byte[] out, int at) {
    return encode(utf8, offset, count, KEPT_IN_PATH, out, at);
  }

  private static String encode(String text, boolean[] kept) {
    byte[] utf8 = text.getBytes(UTF_8);
    byte[] out = new byte[utf8.length * MAX_GROWTH];
    return new String(out, 0, encode(utf8, 0, utf8.length, kept, out, 0), ISO_8859_1);
  }

  private static int encode(
      byte[] utf8, int offset, int count, boolean[] kept, byte[] out, int at) {
    int end = at;
    for (int i = offset; i < offset + count; i++) {
      byte b = utf8[i];
      if (kept[b & 0xff]) {
        out[end++] = b;
      } else {
        out[end++] = '%';
        out[end++] = (byte) HEX.toHighHexDigit(b);
        out[end++] = (byte) HEX.toLowHexDigit(b);
      }
    }
    return end;
  }

  /** Decodes part of a request line, in which each character stands for one byte. */
  static String decode(String raw) {
    byte[] bytes = new byte[raw.length()];
    int length = 0;
    boolean changed = false;
    for (int i = 0; i < raw.length(); i++) {
      char c = raw.charAt(i);
      changed |= c == '%' || c >= 0x80;
      if (c == '%') {
        bytes[length++] = escapedByte(raw, i);
        i += 2;
      } else {
        bytes[length++] = (byte) c;
      }
    }
    return changed ? Utf8.decode(bytes, length, "the URL") : raw;
  }

  private static byte escapedByte(String raw, int percent) {
    if (percent + 2 >= raw.length()
        || !HexFormat.isHexDigit(raw.charAt(percent + 1))
        || !HexFormat.isHexDigit(raw.charAt(percent + 2))) {
      throw new Refusal(400, "InvalidURI", "the URL has a % without two hex digits after it");
    }
    return (byte) HexFormat.fromHexDigits(raw, percent + 1, percent + 3);
  }
}
