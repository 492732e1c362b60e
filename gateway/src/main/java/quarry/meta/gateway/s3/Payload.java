package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import quarry.meta.gateway.http.Refusal;

/** Takes a body out of its framing, and checks it against every hash that came with it. */
final class Payload {
  /** These share the checksums' prefix, but are settings. */
  private static final Set<String> CHECKSUM_SETTINGS =
      Set.of("x-amz-checksum-algorithm", "x-amz-checksum-mode", "x-amz-checksum-type");

  private Payload() {}

  static byte[] open(
      HttpHeaders headers, byte[] sent, Signature signature, SignatureChecker checker) {
    byte[] body =
        switch (signature.payloadHash()) {
          case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
              new ChunkedPayload(sent, signature, checker).read(headers);
          case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" ->
              new ChunkedPayload(sent, signature, null).read(headers);
          default -> plain(headers, sent, signature, checker);
        };
    for (Map.Entry<String, String> header : headers) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (name.equals("content-md5")
          || (name.startsWith(Checksum.HEADER_PREFIX) && !CHECKSUM_SETTINGS.contains(name))) {
        Checksum.check(name, header.getValue(), body);
      }
    }
    return body;
  }

  private static byte[] plain(
      HttpHeaders headers, byte[] sent, Signature signature, SignatureChecker checker) {
    if (headers.containsValue("content-encoding", "aws-chunked", true)) {
      throw Refusal.invalidArgument("aws-chunked needs a STREAMING- " + Signature.PAYLOAD_HEADER);
    }
    String claimed = signature.payloadHash();
    if (!claimed.equals(Signature.UNSIGNED_PAYLOAD) && !claimed.equals(checker.sha256Hex(sent))) {
      throw new Refusal(
          400, "XAmzContentSHA256Mismatch", "the body does not match " + Signature.PAYLOAD_HEADER);
    }
    return sent;
  }
}
