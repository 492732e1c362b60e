package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.raw;
import static quarry.meta.gateway.ScriptedNode.request;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Signs with the SDK's signer and sends by hand, so that a request can be damaged on its way. */
class S3SignatureTest extends S3Fixture {
  enum Framing {
    PLAIN,
    SIGNED_CHUNKS,
    UNSIGNED_CHUNKS
  }

  @ParameterizedTest
  @CsvSource({
    "PLAIN, /logs/k, /logs/j, SignatureDoesNotMatch",
    "PLAIN, PUT, DELETE, SignatureDoesNotMatch",
    "PLAIN, Connection:, 'x-amz-meta-a: b\r\nConnection:', AccessDenied",
    "PLAIN, Credential=, Cred=, AuthorizationHeaderMalformed",
    "PLAIN, Authorization:, X-Other:, AccessDenied",
    "PLAIN, hello, jello, XAmzContentSHA256Mismatch",
    "PLAIN, /logs/k, /logs/%ff, InvalidArgument",
    "PLAIN, /logs/k, /logs/%f, InvalidURI",
    "SIGNED_CHUNKS, hello, jello, SignatureDoesNotMatch",
    "SIGNED_CHUNKS, NhCmhg==, AAAAAA==, SignatureDoesNotMatch",
    "SIGNED_CHUNKS, 5;chunk, 6;chunk, IncompleteBody",
    "UNSIGNED_CHUNKS, hello, jello, BadDigest",
    "UNSIGNED_CHUNKS, crc32:Nh, crc33:Nh, IncompleteBody"
  })
  void aDamagedRequestChangesNothing(Framing framing, String from, String to, String error)
      throws IOException {
    String put = sign(SdkHttpMethod.PUT, "127.0.0.1/logs/k", "hello", framing);
    assertThat(raw(endpoint, put.replace(from, to))).contains("<Code>" + error + "</Code>");
    assertThat(node.requests).isEmpty();
    assertThat(raw(endpoint, put)).startsWith("HTTP/1.1 200");
    assertThat(node.requests.getFirst().getWrite().getPut().getRecord().getBody().toStringUtf8())
        .isEqualTo("hello");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, ?list-type=2&max-keys=many, '', InvalidArgument",
    "GET, ?max-keys=-1, '', InvalidArgument",
    "GET, ?encoding-type=rot13, '', InvalidArgument",
    "POST, ?delete, <Delete><Object><Key>k</Key></Object>, MalformedXML",
    "POST, ?delete, <Delete/>, MalformedXML",
    "POST, ?delete, <!DOCTYPE d [<!ENTITY e"
        + " \"k\">]><Delete><Object><Key>&e;</Key></Object></Delete>, MalformedXML"
  })
  void signedNonsenseIsRefused(SdkHttpMethod method, String query, String body, String error)
      throws IOException {
    assertThat(raw(endpoint, sign(method, "127.0.0.1/logs" + query, body, Framing.PLAIN)))
        .contains("<Code>" + error + "</Code>");
    assertThat(node.requests).isEmpty();
  }

  @Test
  void aBucketBeforeLocalhostIsTheBucket() throws IOException {
    raw(endpoint, sign(SdkHttpMethod.GET, "logs.localhost:1/a/b", "", Framing.PLAIN));
    assertThat(node.requests).containsExactly(request("stat {bucket:'logs' key:'a/b'}"));
  }

  @Test
  void keysCarryRightsAndRevocationReachesOpenConnections() {
    S3Client reader = client(b -> b.credentialsProvider(keys("reader", "reader-secret")));
    S3Client guesser = client(b -> b.credentialsProvider(keys("writer", "reader-secret")));
    assertError(guesser::listBuckets, 403, "SignatureDoesNotMatch");
    assertError(() -> reader.deleteBucket(r -> r.bucket(BUCKET)), 403, "AccessDenied");
    reader.listBuckets();
    credentials.holders.remove("reader");
    assertError(reader::listBuckets, 403, "InvalidAccessKeyId");
    assertThat(node.requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"20", "-20"})
  void aSignatureFromAnotherTimeIsRefused(int minutes) throws IOException {
    nodeClockAhead.set(Duration.ofMinutes(minutes));
    // Not through a client, which would shift the clock of every other client in this JVM.
    assertThat(raw(endpoint, sign(SdkHttpMethod.GET, "127.0.0.1/", "", Framing.PLAIN)))
        .contains("<Code>RequestTimeTooSkewed</Code>", "date: ");
  }

  @Test
  void aPresignedUrlWorksUntilItExpires() throws IOException {
    URL url;
    try (S3Presigner presigner =
        S3Presigner.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .credentialsProvider(keys("reader", "reader-secret"))
            .build()) {
      url =
          presigner
              .presignGetObject(
                  p ->
                      p.signatureDuration(Duration.ofHours(1))
                          .getObjectRequest(r -> r.bucket(BUCKET).key("a b")))
              .url();
    }
    String get =
        "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
            .formatted(url.getFile(), url.getAuthority());
    nodeClockAhead.set(Duration.ofMinutes(30));
    assertThat(raw(endpoint, get)).startsWith("HTTP/1.1 200");
    nodeClockAhead.set(Duration.ofMinutes(61));
    assertThat(raw(endpoint, get)).contains("has expired");
  }

  /** Returns the request's bytes. The host is only named in them: nothing connects to it. */
  private static String sign(SdkHttpMethod method, String address, String body, Framing framing)
      throws IOException {
    // The signer leaves a body unsigned only when it expects TLS.
    boolean signBody = framing != Framing.UNSIGNED_CHUNKS;
    URI uri = URI.create((signBody ? "http://" : "https://") + address);
    SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder().method(method).uri(uri);
    unsigned.putHeader("Content-Length", String.valueOf(body.length()));
    SignedRequest signed =
        AwsV4HttpSigner.create()
            .sign(
                r ->
                    r.identity(AwsCredentialsIdentity.create("writer", "writer-secret"))
                        .request(unsigned.build())
                        .payload(ContentStreamProvider.fromUtf8String(body))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "anywhere")
                        .putProperty(
                            AwsV4HttpSigner.CHECKSUM_ALGORITHM, DefaultChecksumAlgorithm.CRC32)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, signBody)
                        .putProperty(
                            AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, framing != Framing.PLAIN));
    StringBuilder out = new StringBuilder(method + " " + address.substring(address.indexOf('/')));
    out.append(" HTTP/1.1\r\nConnection: close\r\n");
    signed
        .request()
        .forEachHeader((name, values) -> out.append(name + ": " + values.getFirst() + "\r\n"));
    byte[] framed = signed.payload().orElseThrow().newStream().readAllBytes();
    return out + "\r\n" + new String(framed, ISO_8859_1);
  }
}
