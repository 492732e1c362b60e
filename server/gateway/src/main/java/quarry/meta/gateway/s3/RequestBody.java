package quarry.meta.gateway.s3;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import quarry.meta.gateway.http.Refusal;

/**
 * A body, taken out of its framing and checked against every hash that came with it.
 *
 * @param checksums the {@code x-amz-checksum-} headers and trailer that it matched
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RequestBody(byte[] body, Map<String, String> checksums) {
  private static final String SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
  private static final String UNSIGNED_CHUNKS = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
  private static final List<RequestField> ALGORITHMS =
      List.of(RequestField.SDK_CHECKSUM_ALGORITHM, RequestField.CHECKSUM_ALGORITHM);

  static RequestBody open(
      S3Request request,
      byte[] sent,
      Signature signature,
      SignatureChecker checker,
      SigningKey key) {
    String framing = signature.payloadHash();
    String trailer = request.get(RequestField.TRAILER);
    if (framing.endsWith("-TRAILER") ? trailer == null : trailer != null) {
      throw new Refusal(
          400,
          "InvalidRequest",
          "x-amz-trailer and an x-amz-content-sha256 of STREAMING-...-TRAILER need each other");
    }
    RequestBody payload =
        switch (framing) {
          case SIGNED_CHUNKS, SIGNED_CHUNKS + "-TRAILER" ->
              new ChunkedPayload(sent, signature, checker, key).read(request);
          case UNSIGNED_CHUNKS -> new ChunkedPayload(sent, signature, checker, null).read(request);
          default -> plain(request, sent, checker);
        };
    if (payload.body.length > 0 && !request.operation().takesBody()) {
      throw request.operation().tooLarge();
    }
    return payload.checkedAgainst(request);
  }

  private static RequestBody plain(S3Request request, byte[] sent, SignatureChecker checker) {
    if (request.getOrEmpty(RequestField.CONTENT_ENCODING).equalsIgnoreCase("aws-chunked")) {
      throw Refusal.invalidArgument("aws-chunked needs a STREAMING- " + Signature.PAYLOAD_HEADER);
    }
    String claimed = request.get(RequestField.CONTENT_SHA256);
    if (claimed != null
        && !claimed.equals(Signature.UNSIGNED_PAYLOAD)
        && !claimed.equals(checker.sha256Hex(sent))) {
      throw new Refusal(
          400, "XAmzContentSHA256Mismatch", "the body does not match " + Signature.PAYLOAD_HEADER);
    }
    return new RequestBody(sent, Map.of());
  }

  private RequestBody checkedAgainst(S3Request request) {
    String length = request.get(RequestField.DECODED_LENGTH);
    if (length != null && !length.equals(String.valueOf(body.length))) {
      throw new Refusal(400, "IncompleteBody", "the body is not of " + RequestField.DECODED_LENGTH);
    }
    String md5 = request.get(RequestField.CONTENT_MD5);
    if (md5 != null) {
      BodyChecksum.check(RequestField.CONTENT_MD5.toString(), md5, body);
    }
    SortedMap<String, String> all = request.all(RequestField.CHECKSUMS);
    for (RequestField algorithm : ALGORITHMS) {
      String name = request.get(algorithm);
      if (name == null) {
        continue;
      }
      String header = BodyChecksum.HEADER_PREFIX + name.toLowerCase(Locale.ROOT);
      if (!all.containsKey(header) && !checksums.containsKey(header)) {
        throw new Refusal(
            400, "InvalidRequest", algorithm + " promises a checksum that was not sent");
      }
    }
    all.entrySet().removeIf(checksum -> isPlaceholder(request, checksum));
    all.forEach((name, value) -> BodyChecksum.check(name, value, body));
    all.putAll(checksums);
    return new RequestBody(body, all);
  }

  /**
   * The JavaScript SDK presigns a put before there is a body, and puts the checksum of no bytes in
   * the URL unasked. That says nothing about the body that is later sent. Any other value does.
   */
  private boolean isPlaceholder(S3Request request, Map.Entry<String, String> checksum) {
    String algorithm =
        request.getOrEmpty(RequestField.SDK_CHECKSUM_ALGORITHM).toLowerCase(Locale.ROOT);
    return checksum.getKey().equals(BodyChecksum.HEADER_PREFIX + algorithm)
        && request.isInUrl(checksum.getKey())
        && checksum.getValue().equals(BodyChecksum.of(checksum.getKey(), new byte[0]));
  }
}
