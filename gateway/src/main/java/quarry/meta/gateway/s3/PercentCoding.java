package quarry.meta.gateway.s3;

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
  private static final boolean[] UNRESERVED = new boolean[128];

  static {
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~"
        .chars()
        .forEach(c -> UNRESERVED[c] = true);
  }

  private PercentCoding() {}

  /** Encodes everything but unreserved characters and slashes. */
  static String encodePath(String text) {
    return encode(text, true);
  }

  /** Encodes everything but unreserved characters. */
  static String encodeParameter(String text) {
    return encode(text, false);
  }

  private static String encode(String text, boolean keepSlash) {
    int plain = 0;
    while (plain < text.length() && isKept(text.charAt(plain), keepSlash)) {
      plain++;
    }
    if (plain == text.length()) {
      return text;
    }
    StringBuilder out = new StringBuilder(text.length() + 16);
    for (byte b : text.getBytes(UTF_8)) {
      if (isKept(b & 0xff, keepSlash)) {
        out.append((char) b);
      } else {
        out.append('%').append(HEX.toHighHexDigit(b)).append(HEX.toLowHexDigit(b));
      }
    }
    return out.toString();
  }

  private static boolean isKept(int c, boolean keepSlash) {
    return (c < UNRESERVED.length && UNRESERVED[c]) || (keepSlash && c == '/');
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
