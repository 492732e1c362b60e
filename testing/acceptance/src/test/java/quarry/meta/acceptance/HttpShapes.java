package quarry.meta.acceptance;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.Limits;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/**
 * For each operation of the JSON and S3 ports, the requests that grow most. They read the data of
 * {@link WorstShapes}, and a bucket of their own whose text grows most when it is escaped.
 */
final class HttpShapes {
  /** The operations that a node's S3 port serves, apart from {@link #deleteObjects}. */
  enum S3Operation {
    HEAD_OBJECT,
    GET_OBJECT,
    LIST_OBJECTS,
    LIST_OBJECTS_V2,
    LIST_VERSIONS,
    LIST_UPLOADS,
    LIST_PARTS,
    LIST_BUCKETS,
    HEAD_BUCKET,
    GET_LOCATION,
    GET_VERSIONING,
    PUT_OBJECT,
    COPY_OBJECT,
    DELETE_OBJECT,
    CREATE_BUCKET,
    PUT_VERSIONING,
    DELETE_BUCKET
  }

  private static final String ESCAPES = "escapes";
  private static final String FULL = WorstShapes.FULL;
  private static final String NEW_BUCKET = "made-over-http";

  /** The most of these records that the smallest listener takes in one batch. */
  private static final int LISTENERS_BATCH = 200;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final long beforeHeavyEntry;
  private final String uploadId;

  /** Writes the data. */
  HttpShapes(ClusterFile.Node voter) throws IOException, InterruptedException {
    JsonCaller json = new JsonCaller(voter, ESCAPES);
    json.ok("create-bucket", "");
    String ops = JSON.writeValueAsString(puts(Limits.BATCH_KEYS));
    beforeHeavyEntry = json.ok("batch", "'ops':" + ops).get("index").asLong() - 1;
    uploadId = json.ok("begin-upload", "'key':'upload'").get("uploadId").asText();
  }

  /** Returns the requests for an operation of the JSON API. */
  List<HttpRequest> of(String operation, ClusterFile.Node node, String pin) throws IOException {
    List<HttpRequest> requests = new ArrayList<>();
    for (Map<String, ?> body : bodies(operation, pin)) {
      requests.add(
          HttpRequest.newBuilder(URI.create(node.http() + "/v1/" + operation))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)))
              .build());
    }
    return requests;
  }

  private List<Map<String, ?>> bodies(String operation, String pin) {
    Map<String, ?> object = Map.of("bucket", ESCAPES, "key", key(0));
    Map<String, ?> upload = Map.of("bucket", ESCAPES, "key", "upload", "uploadId", uploadId);
    Map<String, ?> settings = Map.of("policy", base64(Limits.BUCKET_SETTINGS_BYTES - 8));
    return switch (operation) {
      case "stat" -> List.of(object);
      case "stat-many" ->
          List.of(
              Map.of("bucket", ESCAPES, "keys", many(Limits.BATCH_KEYS, HttpShapes::key)),
              Map.of("bucket", FULL, "keys", many(Limits.BATCH_KEYS, HttpShapes::fullKey)));
      case "list", "list-versions" ->
          List.of(
              Map.of("bucket", ESCAPES),
              Map.of("bucket", ESCAPES, "fullRecords", true, "pin", pin));
      case "summarize", "stat-bucket", "list-uploads" -> List.of(Map.of("bucket", FULL));
      case "list-buckets" -> List.of(Map.of("maxBuckets", 10_000), Map.of("details", true));
      case "list-parts", "abort-upload" -> List.of(upload);
      case "read-index", "birth-token" -> List.of(Map.of());
      case "open-pin" -> List.of(Map.of("leaseMs", 1, "ranges", Integer.MAX_VALUE));
      case "close-pin" -> List.of(Map.of("pin", pin));
      case "scan" ->
          List.of(
              Map.of("pin", pin, "fullRecords", true, "maxBytes", Integer.MAX_VALUE),
              Map.of("pin", pin, "maxBytes", Integer.MAX_VALUE));
      case "changes" ->
          List.of(Map.of("afterIndex", beforeHeavyEntry, "trustIndex", true, "objectModel", true));
      case "put" -> List.of(with(record(0), Map.of("bucket", ESCAPES, "returnPrevious", true)));
      case "patch" -> List.of(with(object, Map.of("attributes", base64(Limits.ATTRIBUTES_BYTES))));
      case "copy", "rename" -> List.of(with(object, Map.of("to", key(1), "returnPrevious", true)));
      case "delete" -> List.of(with(object, Map.of("returnPrevious", true)));
      case "batch" ->
          List.of(
              batch(puts(Limits.BATCH_KEYS)),
              batch(puts(LISTENERS_BATCH)),
              batch(many(Limits.BATCH_KEYS, i -> Map.of("op", "delete", "key", "" + i))));
      case "create-bucket", "update-bucket" ->
          List.of(Map.of("bucket", NEW_BUCKET, "settings", settings));
      case "delete-bucket" -> List.of(Map.of("bucket", NEW_BUCKET));
      case "begin-upload" -> List.of(with(object, description()));
      case "put-part" ->
          List.of(
              with(
                  with(upload, part(0)),
                  Map.of("size", 1, "location", base64(Limits.LOCATION_BYTES))));
      case "complete-upload" ->
          List.of(with(upload, Map.of("etag", "e", "parts", many(10_000, HttpShapes::part))));
      default -> throw new AssertionError(operation + " needs its largest request here");
    };
  }

  List<Consumer<S3Client>> of(S3Operation operation, String fullUploadId) {
    String key = fullKey(0);
    return switch (operation) {
      case HEAD_OBJECT -> List.of(s3 -> s3.headObject(r -> r.bucket(FULL).key(key)));
      case GET_OBJECT -> List.of(s3 -> s3.getObjectAsBytes(r -> r.bucket(ESCAPES).key(key(2))));
      case LIST_OBJECTS ->
          List.of(s3 -> s3.listObjects(r -> r.bucket(ESCAPES).encodingType("url")));
      case LIST_OBJECTS_V2 ->
          List.of(
              s3 -> s3.listObjectsV2(r -> r.bucket(ESCAPES).encodingType("url")),
              s3 -> s3.listObjectsV2(r -> r.bucket(ESCAPES).fetchOwner(true)));
      case LIST_VERSIONS -> List.of(s3 -> s3.listObjectVersions(r -> r.bucket(ESCAPES)));
      case LIST_UPLOADS ->
          List.of(
              s3 -> s3.listMultipartUploads(r -> r.bucket(FULL)),
              s3 -> s3.listMultipartUploads(r -> r.bucket(ESCAPES)));
      case LIST_PARTS ->
          List.of(s3 -> s3.listParts(r -> r.bucket(FULL).key(key).uploadId(fullUploadId)));
      case LIST_BUCKETS -> List.of(S3Client::listBuckets);
      case HEAD_BUCKET -> List.of(s3 -> s3.headBucket(r -> r.bucket(FULL)));
      case GET_LOCATION -> List.of(s3 -> s3.getBucketLocation(r -> r.bucket(FULL)));
      case GET_VERSIONING -> List.of(s3 -> s3.getBucketVersioning(r -> r.bucket(FULL)));
      case PUT_OBJECT ->
          List.of(
              s3 ->
                  s3.putObject(
                      r -> r.bucket(ESCAPES).key(key).metadata(manyNames()),
                      RequestBody.fromBytes(new byte[Limits.INLINE_BODY_BYTES])));
      case COPY_OBJECT ->
          List.of(
              s3 ->
                  s3.copyObject(
                      r ->
                          r.sourceBucket(ESCAPES)
                              .sourceKey(key)
                              .destinationBucket(ESCAPES)
                              .destinationKey(fullKey(1))));
      case DELETE_OBJECT -> List.of(s3 -> s3.deleteObject(r -> r.bucket(ESCAPES).key(key)));
      case CREATE_BUCKET -> List.of(s3 -> s3.createBucket(r -> r.bucket(NEW_BUCKET)));
      case PUT_VERSIONING ->
          List.of(
              s3 ->
                  s3.putBucketVersioning(
                      r ->
                          r.bucket(NEW_BUCKET)
                              .versioningConfiguration(
                                  c -> c.status(BucketVersioningStatus.ENABLED))));
      case DELETE_BUCKET -> List.of(s3 -> s3.deleteBucket(r -> r.bucket(NEW_BUCKET)));
    };
  }

  /** Signed once, since the SDK takes far longer to write such a body than a node to answer it. */
  List<HttpRequest> deleteObjects(ClusterFile cluster, ClusterFile.Node node) {
    URI uri = URI.create(node.s3() + "/" + ESCAPES + "?delete");
    var keys =
        AwsCredentialsIdentity.create(
            cluster.s3Credentials().accessKey(), cluster.s3Credentials().secretKey());
    List<HttpRequest> requests = new ArrayList<>();
    for (String stem : List.of("", "€" + "\t".repeat(1017))) {
      String objects =
          String.join(
              "", many(Limits.BATCH_KEYS, i -> "<Object><Key>" + stem + i + "</Key></Object>"));
      String body = "<Delete>" + objects + "</Delete>";
      HttpRequest.Builder request =
          HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body));
      AwsV4HttpSigner.create()
          .sign(
              r ->
                  r.identity(keys)
                      .request(SdkHttpRequest.builder().method(SdkHttpMethod.POST).uri(uri).build())
                      .payload(ContentStreamProvider.fromUtf8String(body))
                      .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                      .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1"))
          .request()
          .forEachHeader(
              (name, values) -> {
                if (!name.equalsIgnoreCase("Host")) {
                  request.header(name, values.getFirst());
                }
              });
      requests.add(request.build());
    }
    return requests;
  }

  private static Map<String, ?> batch(List<?> ops) {
    return Map.of("bucket", ESCAPES, "ops", ops, "returnPrevious", true);
  }

  private static List<?> puts(int count) {
    return many(count, i -> with(record(i), Map.of("op", "put")));
  }

  private static Map<String, ?> record(int number) {
    return with(
        description(), Map.of("key", key(number), "size", 1, "etag", "e", "body", base64(1)));
  }

  private static Map<String, ?> description() {
    return Map.of(
        "userMetadata",
        Map.of("m", "v".repeat(2000)),
        "attributes",
        base64(Limits.ATTRIBUTES_BYTES));
  }

  private static Map<String, String> manyNames() {
    Map<String, String> metadata = new HashMap<>();
    IntStream.range(0, 200).forEach(i -> metadata.put("" + i, "v"));
    return metadata;
  }

  private static Map<String, ?> part(int index) {
    return Map.of("partNumber", index + 1, "etag", "p".repeat(Limits.ETAG_BYTES));
  }

  private static String key(int number) {
    return "\1".repeat(Limits.KEY_BYTES - 4) + (1000 + number);
  }

  private static String fullKey(int number) {
    return WorstShapes.key(number).toStringUtf8();
  }

  /** Jackson writes an array as Base64. */
  private static byte[] base64(int length) {
    return new byte[length];
  }

  private static <T> List<T> many(int count, IntFunction<T> element) {
    return IntStream.range(0, count).mapToObj(element).toList();
  }

  private static Map<String, ?> with(Map<String, ?> fields, Map<String, ?> more) {
    Map<String, Object> all = new HashMap<>(fields);
    all.putAll(more);
    return all;
  }
}
