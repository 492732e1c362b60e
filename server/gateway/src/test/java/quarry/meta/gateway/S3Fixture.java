package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The S3 port in front of a scripted node, with the AWS SDK as its client. */
abstract class S3Fixture {
  static final String BUCKET = "logs";

  final ScriptedNode node = new ScriptedNode();
  final TestCredentials credentials = new TestCredentials();
  final AtomicReference<Duration> nodeClockAhead = new AtomicReference<>(Duration.ZERO);
  final AtomicReference<List<String>> hosts = new AtomicReference<>(List.of());

  final URI endpoint =
      node.listen(
          new S3Api(
                  new S3Api.Node("listener-1", "cluster", hosts::get),
                  node,
                  credentials,
                  () -> Instant.now().plus(nodeClockAhead.get()))
              ::install);
  private final List<S3Client> clients = new ArrayList<>();
  final S3Client s3 = client(builder -> builder);

  @AfterEach
  void stop() {
    clients.forEach(S3Client::close);
    node.close();
  }

  static StaticCredentialsProvider keys(String accessKey, String secret) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secret));
  }

  final S3Client client(UnaryOperator<S3ClientBuilder> changes) {
    S3ClientBuilder builder =
        S3Client.builder()
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            .region(Region.EU_WEST_1)
            .credentialsProvider(keys("writer", "writer-secret"))
            .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()));
    clients.add(changes.apply(builder).build());
    return clients.getLast();
  }

  /** A HEAD's error has no body, so only its status can be checked. */
  static void assertStatus(ThrowingCallable call, int status) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(call)
        .returns(status, S3Exception::statusCode);
  }

  static void assertError(ThrowingCallable call, int status, String code) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(call)
        .returns(code, e -> e.awsErrorDetails().errorCode())
        .returns(status, S3Exception::statusCode);
  }
}
