package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.S3Signer.presign;
import static quarry.meta.gateway.S3Signer.sign;
import static quarry.meta.gateway.ScriptedNode.raw;
import static quarry.meta.gateway.ScriptedNode.request;

import java.io.IOException;
import java.net.URL;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.gateway.S3Signer.Framing;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Signs with the SDK's signer and sends by hand, so that a request can be damaged on its way. */
class S3SignatureTest extends S3Fixture {
  /** HAProxy drops that port from a request that came over HTTP/2. */
  @ParameterizedTest
  @CsvSource({"443, localhost, 200", "444, localhost, 403", "443, localhost:80, 403"})
  void aSignedHostMayLoseThePortOfHttps(int port, String host, int status) throws IOException {
    String put = sign(SdkHttpMethod.PUT, "localhost:" + port + "/logs/k", "", Framing.PLAIN);

    assertThat(put).contains("Host: localhost:" + port);
    assertThat(raw(endpoint, put.replace("localhost:" + port, host)))
        .startsWith("HTTP/1.1 " + status);
  }

  @ParameterizedTest
  @CsvSource({
    "PLAIN, /logs/k, /logs/j, SignatureDoesNotMatch",
    "PLAIN, PUT, DELETE, SignatureDoesNotMatch",
    "PLAIN, Connection:, 'x-amz-meta-a: b\r\nConnection:', AccessDenied",
    "PLAIN, Credential=, Cred=, AuthorizationHeaderMalformed",
    "PLAIN, SignedHeaders=, SignedHeaders=a;b;a;, AuthorizationHeaderMalformed",
    "PLAIN, SignedHeaders=, SignedHeaders=HOST;, AuthorizationHeaderMalformed",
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

  @ParameterizedTest
  @CsvSource({
    "PUT, /k, hello, x-amz-trailer: x-amz-checksum-crc32, InvalidRequest",
    "PUT, /k, hello, x-amz-sdk-checksum-algorithm: CRC32, InvalidRequest",
    "PUT, /k?x-amz-checksum-crc32=AAAAAA%3D%3D, '', x-amz-sdk-checksum-algorithm: SHA256,"
        + " InvalidRequest",
    "PUT, /k, hello, x-amz-decoded-content-length: 6, IncompleteBody",
    "PUT, /k, hello, Trailer: x-amz-checksum-crc32, NotImplemented",
    "PUT, /k, hello, Content-Range: bytes 0-4/9, NotImplemented",
    "PUT, /k, hello, Range: bytes=0-4, NotImplemented",
    "PUT, /k, hello, x-amz-meta-a: =?UTF-8?B?/w==?=, InvalidArgument",
    "PUT, /k, hello, x-amz-meta-a: =?klingon?Q?a?=, InvalidArgument",
    "PUT, /k?x-amz-meta-a=b&X-Amz-Tagging=c, hello, User-Agent: t, NotImplemented",
    "PUT, '', hello, User-Agent: t, MalformedXML",
    "PUT, '', '', If-None-Match: *, NotImplemented",
    "PUT, '', '', x-amz-storage-class: GLACIER, NotImplemented",
    "DELETE, '', '', If-Match: e, NotImplemented",
    "DELETE, /k, hello, User-Agent: t, UnexpectedContent",
    "DELETE, /k, '', 'If-Unmodified-Since: Sat, 01 Mar 2025 09:08:07 GMT', NotImplemented",
    "POST, ?delete, <Delete><Object><Key>k</Key></Object></Delete>, If-Match: e, NotImplemented",
    "GET, ?list-type=2, '', If-None-Match: e, NotImplemented",
    "GET, ?versions&location, '', User-Agent: t, NotImplemented",
    "GET, ?versions&version-id-marker=null, '', User-Agent: t, InvalidArgument",
    "GET, /k, '', x-amz-of-the-future: 1, NotImplemented"
  })
  void whatAnOperationDoesNotTakeIsRefused(
      SdkHttpMethod method, String rest, String body, String header, String error)
      throws IOException {
    assertThat(raw(endpoint, sign(method, "127.0.0.1/logs" + rest, body, Framing.PLAIN, header)))
        .contains("<Code>" + error + "</Code>");
    assertThat(node.requests).isEmpty();
  }

  @Test
  void theJavaScriptSdksPresignedPutIsHonoured() throws IOException {
    String url = "127.0.0.1/logs/k?x-id=PutObject&x-amz-sdk-checksum-algorithm=CRC32";
    String extras = "&x-amz-storage-class=GLACIER&x-amz-meta-a=%C3%A9";
    String ofAnotherBody = url + "&x-amz-checksum-crc32=AAAAAQ%3D%3D";
    assertThat(raw(endpoint, presign(SdkHttpMethod.PUT, ofAnotherBody, "hi")))
        .contains("<Code>BadDigest</Code>");
    String ofNoBody = url + "&x-amz-checksum-crc32=AAAAAA%3D%3D" + extras;
    assertThat(raw(endpoint, presign(SdkHttpMethod.PUT, ofNoBody, "hi")))
        .startsWith("HTTP/1.1 200")
        .doesNotContain("AAAAAA==");
    assertThat(node.requests)
        .containsExactly(
            request(
                """
                write {object_model:true bucket:'logs' put {record {key:'k' size:2 body:'hi' storage_class:'GLACIER'
                  etag:'49f68a5c8493ec2c0bf489821c21fc3b' user_metadata {name:'a' value:'é'}}}}
                """));
  }

  @Test
  void theJavaScriptSdksPresignedGetIsHonoured() throws IOException {
    String url = "127.0.0.1/logs/k?x-id=GetObject&x-amz-checksum-mode=ENABLED";
    assertThat(raw(endpoint, presign(SdkHttpMethod.GET, url, ""))).startsWith("HTTP/1.1 200");
    assertThat(
            raw(endpoint, presign(SdkHttpMethod.GET, url + "&x-amz-expected-bucket-owner=1", "")))
        .startsWith("HTTP/1.1 403");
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
}
