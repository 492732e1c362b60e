package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import quarry.meta.gateway.http.Refusal;

/**
 * Refuses a write whose headers ask for something that would not be done or kept. In S3 a header
 * can change the operation: ignoring {@code x-amz-copy-source} would empty the copy's target.
 */
final class WriteHeaders {
  private static final Set<String> HONOURED =
      Set.of(
          Signature.PAYLOAD_HEADER,
          "x-amz-api-version",
          "x-amz-date",
          "x-amz-decoded-content-length",
          "x-amz-request-payer",
          "x-amz-sdk-checksum-algorithm",
          "x-amz-storage-class",
          "x-amz-te",
          "x-amz-trailer",
          "x-amz-user-agent");

  /** Settings that clients spell out, with the values that mean what happens here anyway. */
  private static final Map<String, Set<String>> DEFAULTS =
      Map.of(
          "content-encoding", Set.of("aws-chunked", "identity", ""),
          "if-none-match", Set.of("*"),
          "x-amz-acl", Set.of("private", "bucket-owner-full-control", ""),
          "x-amz-bucket-object-lock-enabled", Set.of("false"));

  private static final Set<String> NOT_KEPT =
      Set.of(
          "cache-control",
          "content-disposition",
          "content-language",
          "content-range",
          "expires",
          "if-modified-since",
          "if-unmodified-since");

  private WriteHeaders() {}

  static void requireSupported(HttpHeaders headers) {
    for (Map.Entry<String, String> header : headers) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      Set<String> defaults = DEFAULTS.get(name);
      if (defaults != null ? !defaults.contains(header.getValue()) : !isSupported(name)) {
        throw Refusal.notImplemented(
            defaults != null ? name + ": " + header.getValue() : "the header " + name);
      }
    }
  }

  private static boolean isSupported(String name) {
    if (!name.startsWith("x-amz-")) {
      return !NOT_KEPT.contains(name);
    }
    return HONOURED.contains(name)
        || name.startsWith(UserMetadata.PREFIX)
        || name.startsWith(Checksum.HEADER_PREFIX);
  }
}
