package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import software.amazon.awssdk.awscore.AwsResponse;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * One node, with a pin, and a way to read from it through each interface. Each call gives the index
 * of its answer, or nothing if it was refused; any other outcome fails the test.
 */
final class ReadSite implements AutoCloseable {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration ANY_AGE = Duration.ofHours(1);
  private static final int PIN_LEASE_MS = 600_000;

  /** What a read asks for: any staleness or none, and at least an index. */
  record Ask(boolean stale, long minIndex) {
    static final Ask DEFAULT = new Ask(false, 0);
  }

  final ClusterFile.Node node;
  final long pinId;
  final long pinIndex;
  final Snapshot snapshot;
  final Upload upload;
  private final QuarryClient client;
  private final S3Client s3;
  private final Path files;

  ReadSite(
      ClusterFile cluster, ClusterFile.Node node, QuarryClient client, Upload upload, Path files)
      throws InvalidProtocolBufferException {
    this.node = node;
    this.client = client;
    this.upload = upload;
    this.files = files;
    // The bucket has parts, so its changes and pinned records need the object model.
    Session at = client.newSession().withObjectModel().at(node.address());
    snapshot = at.snapshot(1, Duration.ofMillis(PIN_LEASE_MS));
    OpenPin.Builder open = OpenPin.newBuilder().setLeaseMs(PIN_LEASE_MS).setObjectModel(true);
    Reply pinned = at.async().send(Request.newBuilder().setOpenPin(open).build()).join();
    pinId = Pin.parseFrom(pinned.getBody()).getPinId();
    pinIndex = pinned.getIndex();
    s3 =
        S3Clients.to(cluster, node)
            .overrideConfiguration(each -> each.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .build();
  }

  OptionalLong wire(Ask ask, Request.Builder request) {
    if (ask.stale()) {
      request.setMaxStalenessMs((int) ANY_AGE.toMillis());
    }
    Session once = client.newSession().at(node.address()).withoutRetries();
    Reply reply = once.async().send(request.setMinIndex(ask.minIndex()).build()).join();
    if (reply.getError() == ErrorCode.UNAVAILABLE || reply.getMessage().contains("minIndex")) {
      return OptionalLong.empty();
    }
    assertThat(reply.getError())
        .as("%s: %s", request, reply.getMessage())
        .isIn(ErrorCode.OK, ErrorCode.NO_SUCH_KEY);
    return OptionalLong.of(reply.getIndex());
  }

  OptionalLong json(Ask ask, String operation, Map<String, Object> fields) {
    var body = JSON.createObjectNode().put("minIndex", ask.minIndex());
    fields.forEach(body::putPOJO);
    if (ask.stale()) {
      body.put("maxStalenessMs", ANY_AGE.toMillis());
    }
    JsonNode reply = post(node, operation, body);
    String error = reply.path("error").asText();
    if (error.equals("Unavailable") || reply.path("message").asText().contains("minIndex")) {
      return OptionalLong.empty();
    }
    assertThat(error).as(reply.toString()).isIn("", "NoSuchKey");
    return OptionalLong.of(reply.required("index").asLong());
  }

  static JsonNode post(ClusterFile.Node node, String operation, Object body) {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(node.http() + "/v1/" + operation))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
              .build();
      return JSON.readTree(HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  String pinText() {
    return HexFormat.of().toHexDigits(pinId);
  }

  Cursor cursorAt(long index) {
    return new Cursor(client.clusterId(), index);
  }

  OptionalLong java(Ask ask, ToLongFunction<Session> read) {
    Session session =
        client
            .resume(cursorAt(ask.minIndex()))
            .withObjectModel()
            .at(node.address())
            .withoutRetries();
    try {
      return OptionalLong.of(
          read.applyAsLong(ask.stale() ? session.withMaxStaleness(ANY_AGE) : session));
    } catch (QuarryException e) {
      assertThat(e.code()).as(e.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
      return OptionalLong.empty();
    }
  }

  OptionalLong s3(Function<S3Client, AwsResponse> read) {
    SdkHttpResponse response;
    try {
      response = read.apply(s3).sdkHttpResponse();
    } catch (S3Exception e) {
      response = e.awsErrorDetails().sdkHttpResponse();
    }
    return response.statusCode() == 503
        ? OptionalLong.empty()
        : OptionalLong.of(
            Long.parseLong(response.firstMatchingHeader("x-quarry-index").orElseThrow()));
  }

  /** The node is only the command's seed, so another may answer. */
  OptionalLong command(Ask ask, String line) {
    List<Object> arguments = new ArrayList<>();
    for (String word : line.split(" ", -1)) {
      arguments.add(word.equals("FILE") ? files.resolve(UUID.randomUUID() + ".jsonl") : word);
    }
    arguments.addAll(List.of("--json", "--seeds", node.address()));
    if (ask.stale()) {
      arguments.addAll(List.of("--max-staleness", ANY_AGE.toMillis()));
    }
    Cli.Run run = Cli.PLAIN.run(arguments.toArray());
    if (run.out().contains("\"Unavailable\"")) {
      return OptionalLong.empty();
    }
    // A watch that is to show no change says only where it would begin.
    return OptionalLong.of(
        run.out().isEmpty()
            ? Cursor.parse(run.err().strip().replace("Watching after ", "")).index()
            : run.jsonLines().getFirst().required("index").asLong());
  }

  @Override
  public void close() {
    snapshot.close();
    s3.close();
  }
}
