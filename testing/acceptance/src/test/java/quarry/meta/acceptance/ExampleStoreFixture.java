package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import example.store.AccessKeys;
import example.store.ObjectStore.Step;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Gives each test a new {@link ExampleStore} and a new bucket, on one small cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
abstract class ExampleStoreFixture {
  static final Duration HOUR = Duration.ofHours(1);

  private final AtomicInteger buckets = new AtomicInteger();
  Path clusterDir;
  LocalCluster cluster;
  QuarryClient client;
  Path dir;
  ExampleStore store;
  S3Client s3;
  String bucket;

  @BeforeAll
  final void startCluster(@TempDir Path home) throws IOException, InterruptedException {
    clusterDir = home.resolve("cluster");
    ClusterSpec spec = new ClusterSpec(clusterDir).voters(1).listeners(0);
    cluster = LocalCluster.start(spec.withoutLedgerview().small());
    client =
        QuarryClient.builder(cluster.describe().addresses()).timeout(MixedCluster.PATIENCE).build();
  }

  @AfterAll
  final void stopCluster() throws IOException {
    client.close();
    cluster.discard();
  }

  @BeforeEach
  final void startStore(@TempDir Path dir) throws IOException {
    this.dir = dir;
    bucket = "photos-" + buckets.incrementAndGet();
    String keys =
        """
        %s %s write
        reader %2$s read
        # Only for one bucket.
        neighbour %2$s write %s-next
        """
            .formatted(ProxySite.ACCESS_KEY, ProxySite.SECRET, bucket);
    AccessKeys callers = AccessKeys.read(Files.writeString(dir.resolve("keys"), keys));
    store = new ExampleStore(client, dir.resolve("blobs"), callers, 0);
    s3 = ExampleStore.s3(store.endpoint).build();
    s3.createBucket(r -> r.bucket(bucket));
  }

  @AfterEach
  final void stopStore() {
    s3.close();
    store.close();
  }

  final void put(String key, String data) {
    s3.putObject(r -> r.bucket(bucket).key(key), RequestBody.fromString(data));
  }

  final String get(String key) {
    return s3.getObjectAsBytes(r -> r.bucket(bucket).key(key)).asUtf8String();
  }

  final void delete(String key) {
    s3.deleteObject(r -> r.bucket(bucket).key(key));
  }

  final void awaitOnlyLiveBlobs() {
    ExampleStore.awaitOnlyLiveBlobs(client, store.folder, bucket);
  }

  final String begin(String key) {
    return s3.createMultipartUpload(r -> r.bucket(bucket).key(key)).uploadId();
  }

  final CompletedPart putPart(S3Client via, String id, int number, byte[] data) {
    String etag =
        via.uploadPart(
                r -> r.bucket(bucket).key("k").uploadId(id).partNumber(number),
                RequestBody.fromBytes(data))
            .eTag();
    return CompletedPart.builder().partNumber(number).eTag(etag).build();
  }

  final String complete(String id, CompletedPart... parts) {
    return s3.completeMultipartUpload(
            r -> r.bucket(bucket).key("k").uploadId(id).multipartUpload(u -> u.parts(parts)))
        .eTag();
  }

  final Socket sendPut(String key, int length, String body) throws IOException {
    URI url = presignedPut(key);
    Socket socket = new Socket(url.getHost(), url.getPort());
    String request =
        "PUT %s?%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(url.getRawPath(), url.getRawQuery(), url.getAuthority(), length, body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  final URI presignedPut(String key) {
    try (S3Presigner presigner =
        S3Presigner.builder()
            .endpointOverride(store.endpoint)
            .region(Region.US_EAST_1)
            .serviceConfiguration(S3Configuration.builder().pathStyleAccessEnabled(true).build())
            .credentialsProvider(ExampleStore.keys(ProxySite.ACCESS_KEY))
            .build()) {
      return URI.create(
          presigner
              .presignPutObject(
                  p -> p.signatureDuration(HOUR).putObjectRequest(r -> r.bucket(bucket).key(key)))
              .url()
              .toString());
    }
  }

  final S3Client retrying() {
    return ExampleStore.s3(store.endpoint)
        .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.standardRetryStrategy()))
        .build();
  }

  final void once(Step wanted, Runnable action) {
    AtomicBoolean isDone = new AtomicBoolean();
    store.onStep =
        step -> {
          if (step == wanted && !isDone.getAndSet(true)) {
            action.run();
          }
        };
  }

  static void fail() {
    throw new IllegalStateException("the test fails this write");
  }

  static void assertRefused(int status, ThrowingCallable call) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(call)
        .returns(status, S3Exception::statusCode);
  }
}
