package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.gateway.http.Utf8;
import quarry.meta.protocol.wire.MetadataEntry;

/**
 * Carries user metadata in {@code x-amz-meta-} headers. Other front ends accept any text, so a
 * stored name or value may not fit in a header as it stands.
 */
final class UserMetadata {
  static final String PREFIX = "x-amz-meta-";

  private UserMetadata() {}

  static Map<String, String> read(HttpHeaders headers) {
    Map<String, String> metadata = new TreeMap<>();
    for (Map.Entry<String, String> header : headers) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (name.startsWith(PREFIX)) {
        byte[] sent = header.getValue().getBytes(ISO_8859_1);
        String value = Utf8.decode(sent, sent.length, name);
        metadata.merge(name.substring(PREFIX.length()), value, (a, b) -> a + ',' + b);
      }
    }
    return metadata;
  }

  /** As in S3, names that cannot be headers are counted in {@code x-amz-missing-meta}. */
  static void write(List<MetadataEntry> metadata, HttpHeaders headers) {
    int missing = 0;
    for (MetadataEntry entry : metadata) {
      String name = PREFIX + entry.getName();
      if (isPrintableAscii(name) && HttpHeaderValidationUtil.validateToken(name) < 0) {
        headers.add(name, headerValue(entry.getValue()));
      } else {
        missing++;
      }
    }
    if (missing > 0) {
      headers.addInt("x-amz-missing-meta", missing);
    }
  }

  /** Returns the text itself if a header carries it unchanged, or else an RFC 2047 word. */
  static String headerValue(String text) {
    return isPrintableAscii(text) && !text.startsWith(" ") && !text.endsWith(" ")
        ? text
        : "=?UTF-8?B?" + Base64.getEncoder().encodeToString(text.getBytes(UTF_8)) + "?=";
  }

  private static boolean isPrintableAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
