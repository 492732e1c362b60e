package quarry.meta.gateway.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;

/**
 * A body, taken out of its framing. It ends only if it matches every hash that came with it, and
 * otherwise throws a {@link Refusal}. So its reader must commit nothing before the end.
 */
final class RequestBody extends InputStream {
  private static final String SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
  private static final String UNSIGNED_CHUNKS = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
  private static final List<RequestField> ALGORITHMS =
      List.of(RequestField.SDK_CHECKSUM_ALGORITHM, RequestField.CHECKSUM_ALGORITHM);

  private final S3Request request;
  private final InputStream sent;
  private final @Nullable ChunkedPayload chunks;

  /** The {@code x-amz-checksum-} headers, and at the end the trailer. */
  private final SortedMap<String, String> claimed;

  private final List<BodyChecksum> ofHeaders = new ArrayList<>();
  private final @Nullable BodyChecksum ofTrailer;
  private final @Nullable String claimedSha256;

  /** Made for the first byte, since most requests have none. */
  private @Nullable MessageDigest sha256;

  private long length;
  private boolean hasEnded;

  RequestBody(S3Request request, InputStream sent, Signature signature, SigningKey key) {
    this.request = request;
    this.sent = sent;
    String framing = signature.payloadHash();
    String trailer = request.get(RequestField.TRAILER);
    if (framing.endsWith("-TRAILER") ? trailer == null : trailer != null) {
      throw new Refusal(
          400,
          "InvalidRequest",
          "x-amz-trailer and an x-amz-content-sha256 of STREAMING-...-TRAILER need each other");
    }
    chunks =
        switch (framing) {
          case SIGNED_CHUNKS, SIGNED_CHUNKS + "-TRAILER" ->
              new ChunkedPayload(sent, signature, key);
          case UNSIGNED_CHUNKS -> new ChunkedPayload(sent, signature, null);
          default -> null;
        };
    if (chunks != null && !request.has(RequestField.DECODED_LENGTH)) {
      throw ChunkedPayload.incomplete("it comes without " + RequestField.DECODED_LENGTH);
    } else if (chunks == null
        && request.getOrEmpty(RequestField.CONTENT_ENCODING).equalsIgnoreCase("aws-chunked")) {
      throw Refusal.invalidArgument("aws-chunked needs a STREAMING- " + Signature.PAYLOAD_HEADER);
    }
    String hash = request.get(RequestField.CONTENT_SHA256);
    claimedSha256 = chunks != null || Signature.UNSIGNED_PAYLOAD.equals(hash) ? null : hash;
    ofTrailer = trailer == null ? null : BodyChecksum.of(trailer.toLowerCase(Locale.ROOT));
    claimed = request.all(RequestField.CHECKSUMS);
    requirePromisedChecksums();
    claimed.entrySet().removeIf(this::isPlaceholder);
    if (request.has(RequestField.CONTENT_MD5)) {
      ofHeaders.add(BodyChecksum.of(RequestField.CONTENT_MD5.toString()));
    }
    claimed.keySet().forEach(name -> ofHeaders.add(BodyChecksum.of(name)));
  }

  /** At the start of an upload, the algorithm is that of the parts to come. */
  private void requirePromisedChecksums() {
    for (RequestField algorithm : ALGORITHMS) {
      String name = request.get(algorithm);
      if (name == null || request.operation() == Operation.CREATE_UPLOAD) {
        continue;
      }
      String header = BodyChecksum.HEADER_PREFIX + name.toLowerCase(Locale.ROOT);
      if (!claimed.containsKey(header)
          && (ofTrailer == null || !ofTrailer.header().equals(header))) {
        throw new Refusal(
            400, "InvalidRequest", algorithm + " promises a checksum that was not sent");
      }
    }
  }

  /**
   * The JavaScript SDK presigns a put before there is a body, and puts the checksum of no bytes in
   * the URL unasked. That says nothing about the body that is later sent. Any other value does.
   */
  private boolean isPlaceholder(Map.Entry<String, String> checksum) {
    String algorithm =
        request.getOrEmpty(RequestField.SDK_CHECKSUM_ALGORITHM).toLowerCase(Locale.ROOT);
    return checksum.getKey().equals(BodyChecksum.HEADER_PREFIX + algorithm)
        && request.isInUrl(checksum.getKey())
        && checksum.getValue().equals(BodyChecksum.of(checksum.getKey()).value());
  }

  /** Reads it all, and refuses more bytes than these. */
  byte[] readAll(int maxBytes) {
    try {
      byte[] body = readNBytes(maxBytes + 1);
      if (body.length > (request.operation().takesBody() ? maxBytes : 0)) {
        throw request.operation().tooLarge();
      }
      return body;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** At the end: the {@code x-amz-checksum-} headers and trailer that the body has matched. */
  Map<String, String> checksums() {
    return Map.copyOf(claimed);
  }

  /** Repeats the checksums that the body has matched. */
  Response echoChecksums(Response response) {
    claimed.forEach(response::add);
    return claimed.isEmpty() || request.operation() != Operation.PUT_OBJECT
        ? response
        : response.add(RequestField.CHECKSUM_TYPE.toString(), "FULL_OBJECT");
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int most) throws IOException {
    if (most == 0 || hasEnded) {
      return hasEnded ? -1 : 0;
    }
    int count = chunks == null ? sent.read(into, offset, most) : chunks.read(into, offset, most);
    if (count < 0) {
      check();
      hasEnded = true;
      return -1;
    }
    length += count;
    if (claimedSha256 != null) {
      sha256 = sha256 == null ? BodyChecksum.digest("SHA-256") : sha256;
      sha256.update(into, offset, count);
    }
    for (BodyChecksum checksum : ofHeaders) {
      checksum.update().accept(ByteBuffer.wrap(into, offset, count));
    }
    if (ofTrailer != null) {
      ofTrailer.update().accept(ByteBuffer.wrap(into, offset, count));
    }
    return count;
  }

  private void check() throws IOException {
    String trailer =
        chunks == null ? "" : chunks.readTrailer(ofTrailer == null ? null : ofTrailer.header());
    if (ofTrailer != null) {
      ofTrailer.check(trailer);
    }
    if (claimedSha256 != null
        && !claimedSha256.equals(
            sha256 == null
                ? SignatureChecker.EMPTY_SHA256
                : HexFormat.of().formatHex(sha256.digest()))) {
      throw new Refusal(
          400, "XAmzContentSHA256Mismatch", "the body does not match " + Signature.PAYLOAD_HEADER);
    }
    String stated = request.get(RequestField.DECODED_LENGTH);
    if (stated != null && !stated.equals(String.valueOf(length))) {
      throw new Refusal(400, "IncompleteBody", "the body is not of " + RequestField.DECODED_LENGTH);
    }
    for (BodyChecksum checksum : ofHeaders) {
      checksum.check(
          claimed.getOrDefault(checksum.header(), request.getOrEmpty(RequestField.CONTENT_MD5)));
    }
    if (ofTrailer != null) {
      claimed.put(ofTrailer.header(), trailer);
    }
  }
}
