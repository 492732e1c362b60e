package quarry.meta.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** The real SDK, against a server whose "200 OK" proves nothing. */
class S3BucketTest {
  private static final String CONTENTS = "a backup";

  @TempDir Path temp;

  /** The steps that are next answered with no body, and not carried out. */
  private final Set<String> skipped = ConcurrentHashMap.newKeySet();

  private volatile String mark = "";
  private volatile int bytesToStore = CONTENTS.length();
  private volatile int storedBytes;
  private volatile int headStatus = 200;
  private HttpServer server;
  private S3Client client;
  private S3Bucket bucket;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    client =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret")))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .forcePathStyle(true)
            .build();
    bucket = new S3Bucket("vault", () -> client);
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST uploads", "POST uploadId=7"})
  void aStepOfAnUploadThatGetsAnEmptyReplyIsRepeated(String step) throws IOException {
    skipped.add(step);
    upload();
    assertThat(skipped).isEmpty();
    assertThat(storedBytes).isEqualTo(CONTENTS.length());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void anUploadFailsIfItsObjectIsMissingOrShort(int bytes) {
    bytesToStore = bytes;
    assertThatThrownBy(this::upload).hasMessageContaining("does not have it whole");
  }

  @Test
  void anUploadNeedsNoRightToRead() throws IOException {
    headStatus = 403;
    upload();
    assertThat(storedBytes).isEqualTo(CONTENTS.length());
  }

  @Test
  void anEmptyReplyIsNoEmptyListing() {
    skipped.add("GET");
    assertThatThrownBy(() -> bucket.list("", null)).isInstanceOf(BucketException.class);
  }

  private void upload() throws IOException {
    bucket.upload("key", Files.writeString(temp.resolve("file"), CONTENTS), Duration.ofMinutes(1));
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      call.getResponseHeaders().add("ETag", "\"e\"");
      if (call.getRequestMethod().equals("HEAD")) {
        call.getResponseHeaders().add("x-amz-meta-upload", mark);
        call.getResponseHeaders().add("Content-Length", "" + storedBytes);
        call.sendResponseHeaders(storedBytes == 0 ? 404 : headStatus, -1);
        return;
      }
      String step = call.getRequestMethod() + " " + call.getRequestURI().getQuery();
      byte[] body =
          (skipped.removeIf(step::startsWith) ? "" : carryOut(step, call)).getBytes(UTF_8);
      call.sendResponseHeaders(200, body.length == 0 ? -1 : body.length);
      call.getResponseBody().write(body);
    }
  }

  private String carryOut(String step, HttpExchange call) {
    if (step.equals("POST uploads")) {
      mark = String.valueOf(call.getRequestHeaders().getFirst("x-amz-meta-upload"));
      return "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>";
    } else if (step.equals("POST uploadId=7")) {
      storedBytes = bytesToStore;
      return "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>";
    } else if (step.startsWith("GET")) {
      String object = "<Contents><Key>key</Key><Size>" + storedBytes + "</Size></Contents>";
      return "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>"
          .formatted(storedBytes == 0 ? "" : object);
    }
    return "";
  }
}
