package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;

/**
 * What a request claims about its Signature V4, from its headers or a presigned URL. Not yet
 * checked.
 *
 * @param accessKey whose signature it is
 * @param credential {@code accessKey/date/region/s3/aws4_request}
 * @param timestamp as {@code 20270105T114641Z}
 * @param validSeconds how long after the timestamp it may be used
 * @param signedHeaders lower-case names, separated by semicolons
 * @param payloadHash the body's SHA-256 in hex, or a word for how the body is framed
 * @param value the signature in hex
 */
record Signature(
    String accessKey,
    String credential,
    String timestamp,
    long validSeconds,
    String signedHeaders,
    String payloadHash,
    String value) {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";
  static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  static final String PAYLOAD_HEADER = "x-amz-content-sha256";
  static final String VALUE_PARAMETER = "X-Amz-Signature";

  // These keep their hashes.
  private static final AsciiString DATE_NAME = AsciiString.cached("x-amz-date");
  private static final AsciiString PAYLOAD_NAME = AsciiString.cached(PAYLOAD_HEADER);

  /** The query parameters of a presigned URL. */
  static final Set<String> PARAMETERS =
      Set.of(
          "X-Amz-Algorithm",
          "X-Amz-Credential",
          "X-Amz-Date",
          "X-Amz-Expires",
          "X-Amz-SignedHeaders",
          VALUE_PARAMETER);

  /** As in S3. */
  static final long MAX_SKEW_SECONDS = 15 * 60;

  /** As in S3. */
  private static final long MAX_PRESIGNED_SECONDS = 7 * 24 * 3600;

  static Signature of(HttpHeaders headers, Target target) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    boolean presigned = target.parameter(VALUE_PARAMETER) != null;
    if (authorization != null && presigned) {
      throw Refusal.invalidArgument("a presigned URL takes no Authorization header");
    }
    if (authorization != null) {
      return fromHeader(authorization, headers);
    }
    if (presigned) {
      return fromQuery(target);
    }
    throw Refusal.accessDenied(
        "requests must be signed with Signature V4; boto3 presigns so with"
            + " signature_version='s3v4'");
  }

  private static Signature fromHeader(String authorization, HttpHeaders headers) {
    if (!authorization.startsWith(ALGORITHM + " ")) {
      throw malformed("only " + ALGORITHM + " is supported");
    }
    return create(
        field(authorization, "Credential="),
        required(headers.get(DATE_NAME), "x-amz-date"),
        MAX_SKEW_SECONDS,
        field(authorization, "SignedHeaders="),
        required(headers.get(PAYLOAD_NAME), PAYLOAD_HEADER),
        field(authorization, "Signature="));
  }

  private static Signature fromQuery(Target target) {
    if (!ALGORITHM.equals(target.parameter("X-Amz-Algorithm"))) {
      throw malformed("X-Amz-Algorithm must be " + ALGORITHM);
    }
    int validSeconds = target.count("X-Amz-Expires", 0);
    if (validSeconds < 1 || validSeconds > MAX_PRESIGNED_SECONDS) {
      throw malformed("X-Amz-Expires must be from 1 second to 7 days");
    }
    return create(
        target.parameterOrEmpty("X-Amz-Credential"),
        target.parameterOrEmpty("X-Amz-Date"),
        validSeconds,
        target.parameterOrEmpty("X-Amz-SignedHeaders"),
        target.query().getOrDefault("X-Amz-Content-Sha256", UNSIGNED_PAYLOAD),
        target.parameterOrEmpty(VALUE_PARAMETER));
  }

  private static Signature create(
      String credential,
      String timestamp,
      long validSeconds,
      String signedHeaders,
      String payloadHash,
      String value) {
    if (timestamp.length() != 16 || timestamp.charAt(8) != 'T' || timestamp.charAt(15) != 'Z') {
      throw badTimestamp();
    }
    int slash = credential.indexOf('/');
    if (slash < 1
        || !credential.regionMatches(slash + 1, timestamp, 0, 8)
        || !credential.startsWith("/", slash + 9)
        || !credential.endsWith("/s3/aws4_request")) {
      throw malformed("the credential must be KEY/DATE/REGION/s3/aws4_request, with today's date");
    }
    String accessKey = credential.substring(0, slash);
    return new Signature(
        accessKey, credential, timestamp, validSeconds, signedHeaders, payloadHash, value);
  }

  /** Returns {@code date/region/s3/aws4_request}. */
  String scope() {
    return credential.substring(accessKey.length() + 1);
  }

  long epochSecond() {
    try {
      return LocalDateTime.of(
              digits(0, 4),
              digits(4, 6),
              digits(6, 8),
              digits(9, 11),
              digits(11, 13),
              digits(13, 15))
          .toEpochSecond(ZoneOffset.UTC);
    } catch (NumberFormatException | DateTimeException e) {
      throw badTimestamp();
    }
  }

  private int digits(int from, int to) {
    return Integer.parseInt(timestamp, from, to, 10);
  }

  private static String field(String authorization, String name) {
    int start = authorization.indexOf(name);
    if (start < 0) {
      throw malformed(name + " is missing");
    }
    int end = authorization.indexOf(',', start);
    return authorization
        .substring(start + name.length(), end < 0 ? authorization.length() : end)
        .trim();
  }

  private static String required(@Nullable String value, String header) {
    if (value == null) {
      throw malformed("the header " + header + " is missing");
    }
    return value;
  }

  private static Refusal badTimestamp() {
    return malformed("x-amz-date must look like 20270105T114641Z");
  }

  static Refusal malformed(String detail) {
    return new Refusal(400, "AuthorizationHeaderMalformed", detail);
  }

  @Override
  public String toString() {
    return "Signature[" + accessKey + "]";
  }
}
