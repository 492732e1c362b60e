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

  /** Runs once for each listed key, so it fills an array instead of appending to a builder. */
  private static String encode(String text, boolean[] kept) {
    byte[] utf8 = text.getBytes(UTF_8);
    byte[] out = new byte[utf8.length * 3];
    int length = 0;
    for (byte b : utf8) {
      if (kept[b & 0xff]) {
        out[length++] = b;
      } else {
        out[length++] = '%';
        out[length++] = (byte) HEX.toHighHexDigit(b);
        out[length++] = (byte) HEX.toLowHexDigit(b);
      }
    }
    return new String(out, 0, length, ISO_8859_1);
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
