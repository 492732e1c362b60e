package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.BirthTokens;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** P7 for the retries of the AWS SDK for Java, and of JSON callers with an Idempotency-Key. */
class HiddenRetriesTest {
  private static final String BUCKET = "retries";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private static LocalCluster cluster;
  private static QuarryClient client;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(1).small());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    client.createBucket(BUCKET);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"*", "\"old\"", "\"x\", \"old\""})
  void aRepeatedDeleteSparesALaterObject(String ifMatch) {
    put("deleted", "old");

    assertRetryGets(
        504,
        s3 -> s3.deleteObject(r -> r.bucket(BUCKET).key("deleted").ifMatch(ifMatch)),
        () -> put("deleted", "later"));

    assertThat(etagOf("deleted")).isEqualTo("later");
  }

  @Test
  void aRepeatedCopySparesALaterObject() {
    client.put(BUCKET, PutOp.of("source", 0, "copied"));

    assertRetryGets(
        504,
        s3 ->
            s3.copyObject(
                r ->
                    r.sourceBucket(BUCKET)
                        .sourceKey("source")
                        .destinationBucket(BUCKET)
                        .destinationKey("copy")
                        .ifNoneMatch("*")),
        () -> put("copy", "later"));

    assertThat(etagOf("copy")).isEqualTo("later");
  }

  @Test
  void aRetrySucceedsWhileItsEffectIsInPlace() {
    AtomicLong version = new AtomicLong();
    losingTheFirstAnswer(
        s3 -> s3.putObject(r -> r.bucket(BUCKET).key("kept"), RequestBody.fromString("data")),
        () -> version.set(client.stat(BUCKET, "kept").object().orElseThrow().version()));
    assertThat(client.stat(BUCKET, "kept").object().orElseThrow().version())
        .isGreaterThan(version.get());

    losingTheFirstAnswer(
        s3 -> assertThat(copy(s3, "kept", "kept-too")).contains(etagOf("kept")), () -> {});
    losingTheFirstAnswer(s3 -> s3.deleteObject(r -> r.bucket(BUCKET).key("kept")), () -> {});
  }

  @Test
  void aCopyIsNeitherRepeatedNorDeniedAfterItsSourceHasChanged() {
    client.put(BUCKET, PutOp.of("draft", 0, "first"));

    assertRetryGets(
        504,
        s3 -> copy(s3, "draft", "final"),
        () -> client.put(BUCKET, PutOp.of("draft", 0, "second")));
    assertThat(etagOf("final")).isEqualTo("first");

    assertRetryGets(
        504, s3 -> copy(s3, "draft", "final"), () -> client.delete(BUCKET, DeleteOp.of("draft")));
    assertThat(etagOf("final")).isEqualTo("second");
  }

  @Test
  void aWriteIsNotRefusedForWhatItsFirstAttemptDid() {
    put("own", "old");
    List<Consumer<S3Client>> calls =
        List.of(
            s3 ->
                s3.putObject(
                    r -> r.bucket(BUCKET).key("own").ifMatch("\"x\", \"old\""),
                    RequestBody.empty()),
            s3 -> s3.deleteObject(r -> r.bucket(BUCKET).key("own").ifMatch("*")),
            s3 -> s3.createBucket(r -> r.bucket("passing")),
            s3 -> s3.deleteBucket(r -> r.bucket("passing")));

    calls.forEach(call -> assertRetryGets(504, call, () -> {}));

    assertThat(client.stat(BUCKET, "own").object()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"missing, *", "other, '\"x\", \"later\"'"})
  void aRefusalNeverBecomesAWrite(String key, String ifMatch) {
    put("other", "old");
    Consumer<S3Client> delete =
        s3 -> s3.deleteObject(r -> r.bucket(BUCKET).key(key).ifMatch(ifMatch));

    assertRetryGets(504, delete, () -> {});
    assertRetryGets(504, delete, () -> put(key, "later"));

    assertThat(etagOf(key)).isEqualTo("later");
  }

  @Test
  void aRetryThatMeetsANewLeaderDoesNotOverwriteALaterPut() {
    assertRetryGets(
        504,
        s3 -> s3.putObject(r -> r.bucket(BUCKET).key("failover"), RequestBody.fromString("first")),
        () -> {
          ChildProcess leader = cluster.awaitLeader();
          leader.kill();
          put("failover", "later");
          leader.restart();
          cluster.awaitReady();
        });

    assertThat(etagOf("failover")).isEqualTo("later");
  }

  @Test
  void jsonAttemptsThroughEveryNodeAtOnceGetTheSameAnswer() {
    put("json", "displaced");
    String key = newKey();
    String fields = "'key':'json','size':1,'etag':'e','ifMatch':'displaced','returnPrevious':true";

    List<CompletableFuture<String>> answers =
        cluster.describe().nodes().stream().map(node -> jsonPut(node, fields, key)).toList();

    assertThat(answers.stream().map(CompletableFuture::join).distinct())
        .singleElement()
        .asString()
        .startsWith("200")
        .contains("displaced");
  }

  @Test
  void aKeyThatIsReusedOrMalformedIsRefused() {
    ClusterFile.Node node = cluster.describe().listeners().getFirst();
    String key = newKey();
    String other = "'key':'reused','size':1,'etag':'second'";
    jsonPut(node, "'key':'reused','size':1,'etag':'first'", key).join();

    assertThat(jsonPut(node, other, key).join()).startsWith("422").contains("IdempotencyKeyReused");
    assertThat(
            List.of(
                jsonPut(node, other, ""),
                jsonPut(node, other, "k".repeat(256)),
                jsonPut(node, other, "a", "b")))
        .allSatisfy(
            answer -> assertThat(answer.join()).startsWith("400").contains("Idempotency-Key"));
    assertThat(etagOf("reused")).isEqualTo("first");
  }

  private static String newKey() {
    return BirthTokens.format(client.birthToken()) + ":" + UUID.randomUUID();
  }

  private static String copy(S3Client s3, String from, String to) {
    return s3.copyObject(
            r ->
                r.sourceBucket(BUCKET).sourceKey(from).destinationBucket(BUCKET).destinationKey(to))
        .copyObjectResult()
        .eTag();
  }

  private static void assertRetryGets(int status, Consumer<S3Client> call, Executable meanwhile) {
    assertThatThrownBy(() -> losingTheFirstAnswer(call, meanwhile))
        .isInstanceOfSatisfying(
            S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(status));
  }

  /** Turns the first answer into a 504, on which the SDK tries again by itself. */
  private static void losingTheFirstAnswer(Consumer<S3Client> call, Executable meanwhile) {
    AtomicInteger attempts = new AtomicInteger();
    ExecutionInterceptor losing =
        new ExecutionInterceptor() {
          @Override
          public SdkHttpResponse modifyHttpResponse(
              Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            if (attempts.incrementAndGet() > 1) {
              return context.httpResponse();
            }
            assertDoesNotThrow(meanwhile);
            return context.httpResponse().toBuilder().statusCode(504).build();
          }
        };
    try (S3Client s3 =
        S3Clients.toFirstListener(cluster.describe())
            .overrideConfiguration(c -> c.addExecutionInterceptor(losing))
            .build()) {
      call.accept(s3);
    } finally {
      assertThat(attempts).hasValueGreaterThan(1);
    }
  }

  private static CompletableFuture<String> jsonPut(
      ClusterFile.Node node, String fields, String... keys) {
    String body = ("{'bucket':'" + BUCKET + "'," + fields + "}").replace('\'', '"');
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.http() + "/v1/put"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    List.of(keys).forEach(key -> request.header("Idempotency-Key", key));
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> response.statusCode() + " " + response.body());
  }

  private static void put(String key, String etag) {
    client.put(BUCKET, PutOp.of(key, 1, etag));
  }

  private static String etagOf(String key) {
    return client.stat(BUCKET, key).object().orElseThrow().etag();
  }
}
