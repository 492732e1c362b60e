package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Upload;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Multipart uploads through JSON, S3, the command line and Ledgerview, on a cluster of its own. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UploadInterfacesTest {
  private LocalCluster cluster;
  private QuarryClient client;
  private Cli cli;
  private S3Client s3;
  private JsonCaller json;
  private String bucket = "";

  @BeforeAll
  void startCluster(@TempDir Path dir) throws IOException, InterruptedException {
    cluster = LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(1).small());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    cli = new Cli(dir);
    s3 = S3Clients.toFirstListener(cluster.describe()).build();
  }

  @BeforeEach
  void makeBucket() {
    bucket = "parts-" + client.readIndex();
    client.createBucket(bucket, BucketUpdate.of().countBlobs(true));
    json = new JsonCaller(cluster.describe().listeners().getFirst(), bucket);
  }

  @AfterAll
  void stop() throws IOException {
    s3.close();
    client.close();
    cluster.discard();
  }

  @Test
  void compareJudgesAMultipartObjectByItsSizeEtagAndParts(@TempDir Path dir) throws IOException {
    List.of(
            "same",
            "no-parts-listed",
            "other-count",
            "other-size",
            "other-etag",
            "other-blobs",
            "deleted")
        .forEach(this::completeTwoParts);
    client.put(bucket, PutOp.of("in-one-piece", 2, "e-2"));
    client.uploads().begin(bucket, PutOp.of("still-open", 0, ""));
    Instant asOf = client.put(bucket, PutOp.of("replaced", 1, "e")).modified().plusMillis(1);
    await().until(() -> client.put(bucket, PutOp.of("clock", 1, "e")).modified().isAfter(asOf));
    client.withObjectModel().delete(bucket, "clock");
    client.withObjectModel().delete(bucket, "deleted");
    completeTwoParts("replaced");
    String part = "{'partNumber':%d,'size':%d,'etag':'p','location':'eA=='}";
    String one = ",'partCount':1,'parts':[" + part.formatted(1, 2) + "]";
    String two =
        ",'partCount':2,'parts':[" + part.formatted(1, 1) + "," + part.formatted(2, 1) + "]";
    String rows =
        """
        {'key':'same','size':2,'etag':'e-2'%2$s}
        {'key':'no-parts-listed','size':2,'etag':'e-2'}
        {'key':'deleted','size':2,'etag':'e-2'%2$s}
        {'key':'replaced','size':1,'etag':'e'}
        {'key':'other-count','size':2,'etag':'e-2'%1$s}
        {'key':'in-one-piece','size':2,'etag':'e-2'%2$s}
        {'key':'other-size','size':1,'etag':'e-2'}
        {'key':'other-etag','size':2,'etag':'f-2'%2$s}
        {'key':'other-blobs','size':2,'etag':'e-2'%3$s}
        """
            .formatted(one, two, two.replace("eA==", "eQ=="))
            .replace("{'key'", "{'modified':'" + asOf + "','key'");
    Path file = Files.writeString(dir.resolve("inventory.jsonl"), rows.replace('\'', '"'));

    Cli.Run run = cli.run("compare", file, "--bucket", bucket, "--as-of", asOf, "--state-dir", dir);

    assertThat(run.out())
        .as(run.err())
        .contains("2 the same, 2 changed since the inventory, 5 different");
    assertThat(run.err())
        .contains(
            "other-count' has another number of parts",
            "in-one-piece' has another number of parts",
            "other-blobs' has other parts",
            "other-size' has another size",
            "other-etag' has another etag");
    assertThat(run.code()).isEqualTo(4);
  }

  private void completeTwoParts(String key) {
    Upload upload = client.uploads().begin(bucket, PutOp.of(key, 0, ""));
    List<Part> parts =
        Stream.of(1, 2)
            .map(
                number ->
                    Part.newBuilder()
                        .setNumber(number)
                        .setSize(1)
                        .setEtag("p")
                        .setLocation(ByteString.copyFromUtf8("x"))
                        .build())
            .toList();
    parts.forEach(part -> client.uploads().putNewPart(upload, part, client.birthToken()));
    client.uploads().complete(upload, CompleteOp.of("e-2", parts));
  }

  @Test
  void overJsonPartsAreNoObjectsAndARangeFindsItsParts() throws Exception {
    String named =
        "'key':'k','uploadId':"
            + json.ok("begin-upload", "'key':'k','contentType':'a/b'").get("uploadId");
    for (int number : List.of(7, 2, 4)) {
      json.ok(
          "put-part",
          named
              + ",'partNumber':%d,'size':10,'etag':'e','location':'AAA%d','birthToken':'%s'"
                  .formatted(number, number, BirthTokens.format(client.birthToken())));
    }
    assertThat(json.ok("list", "").get("objects")).isEmpty();
    assertThat(json.ok("list-uploads", "'prefix':'k'").at("/uploads/0/size").asInt()).isEqualTo(30);
    JsonNode token = json.ok("list-parts", named + ",'maxParts':2").get("continuationToken");
    assertThat(
            json.ok("list-parts", named + ",'continuationToken':" + token)
                .findValuesAsText("partNumber"))
        .containsExactly("7");

    String complete =
        named + ",'etag':'all','parts':[{'partNumber':2,'etag':'e'},{'partNumber':%d,'etag':'e'}]";
    assertThat(json.outcome("complete-upload", complete.formatted(5))).isEqualTo("400 InvalidPart");
    assertThat(json.outcome("complete-upload", complete.formatted(7) + ",'ifExists':true"))
        .isEqualTo("404 NoSuchKey");
    json.ok("complete-upload", complete.formatted(7) + ",'ifAbsent':true");
    json.ok("put", named + ",'size':20,'etag':'all','storageClass':'GLACIER'");

    JsonNode range = json.ok("list-parts", "'key':'k','fromByte':10,'toByte':11");
    assertThat(range.findValuesAsText("location")).containsExactly("AAA7");
    assertThat(range.at("/object/partCount").asInt()).isEqualTo(2);
    for (String ended : List.of(named, "'key':'k','uploadId':'0'", "'key':'k','uploadId':'x'")) {
      assertThat(json.outcome("list-parts", ended)).isEqualTo("404 NoSuchUpload");
      assertThat(json.outcome("abort-upload", ended)).isEqualTo("404 NoSuchUpload");
    }
  }

  @Test
  void onTheCommandLineAnUnusedPartIsFreed() {
    long start = client.readIndex();
    String path = bucket + "/k";
    String id = cli.ok("upload", "begin", path, "--meta", "a=b").out().strip();
    String birth = "--birth-token=" + cli.ok("birth-token").out().strip();
    cli.ok(
        "upload",
        "put-part",
        path,
        id,
        1,
        "--size",
        5,
        "--etag",
        "x",
        "--location",
        "unused",
        birth);
    cli.ok(
        "upload", "put-part", path, id, 2, "--size", 6, "--etag", "y", "--location", "used", birth);
    assertThat(cli.ok("upload", "list", bucket).out()).contains(id, path);
    assertThat(cli.run("upload", "complete", path, id, "--etag", "e", "--part", "2=x").code())
        .isEqualTo(4);

    cli.ok("upload", "complete", path, id, "--etag", "e", "--part", "2=y");

    assertThat(cli.run("upload", "abort", path, id).code()).isEqualTo(3);
    assertThat(cli.ok("upload", "parts", path, "--json").json().get("size").asInt()).isEqualTo(6);
    assertThat(cli.ok("stat", path, "--json").out()).contains("\"partCount\":1", "\"a\":\"b\"");
    List<JsonNode> lines =
        cli.ok(
                "watch",
                bucket,
                "--after",
                start,
                "--trust-index",
                "--limit",
                7,
                "--object-model",
                "--json")
            .jsonLines();
    assertThat(lines)
        .filteredOn(line -> line.has("frees"))
        .extracting(line -> line.get("kind").asText(), line -> line.get("frees").toString())
        .containsExactly(tuple("parts-freed", "[\"dW51c2Vk\"]"));
  }

  @Test
  void aStreamEndsJustBeforeAKindThatItsReaderHasNotNamed() throws Exception {
    Cursor start = client.cursor();
    client.put(bucket, PutOp.of("first", 1, "e"));
    open("k", 1);
    ChangeStream stream =
        client
            .changesAfter(start, bucket, "")
            .withObjectModel()
            .knowing(Set.of(Change.Kind.OBJECT));

    assertThat(stream.next(Duration.ZERO)).hasSize(1);
    assertThatThrownBy(() -> stream.next(Duration.ZERO))
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.isUnknownChangeKind()).isTrue());
    String read = "'objectModel':true,'cursor':'" + stream.cursor().token() + "','knownKinds':";
    assertThat(json.outcome("changes", read + "['put']")).isEqualTo("400 InvalidArgument");
    assertThat(json.outcome("changes", read + "['put','delete']"))
        .isEqualTo("400 UnknownChangeKind");
    assertThat(
            json.ok("changes", read + "['put','delete','upload','later']").findValuesAsText("kind"))
        .containsOnly("upload");
  }

  @Test
  void s3ListsUploadsAndPartsInPages() {
    List<String> keys = List.of("a", "a", "d/1", "d/2", "d/3", "é <");
    Upload upload = keys.stream().map(key -> open(key, 3)).toList().getFirst();

    assertThat(s3.listMultipartUploadsPaginator(r -> r.bucket(bucket).maxUploads(1)).uploads())
        .extracting(MultipartUpload::key)
        .isEqualTo(keys);
    var folded =
        s3.listMultipartUploadsPaginator(r -> r.bucket(bucket).maxUploads(2).delimiter("/"));
    assertThat(folded.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("d/");
    assertThat(folded.uploads()).hasSize(3);
    assertThat(
            s3.listPartsPaginator(
                    r -> r.bucket(bucket).key("a").uploadId("" + upload.id()).maxParts(2))
                .parts())
        .extracting(part -> part.partNumber())
        .containsExactly(1, 2, 3);
    assertThatThrownBy(
            () -> s3.listParts(r -> r.bucket(bucket).key("b").uploadId("" + upload.id())))
        .isInstanceOf(NoSuchUploadException.class);
    assertThat(s3.listObjectsV2(r -> r.bucket(bucket)).contents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void s3CountsAnObjectsPartsFromOneWhateverTheirNumbers(int step) {
    List<Part> parts =
        IntStream.rangeClosed(1, 2500).mapToObj(i -> part(bucket, step * i)).toList();
    client.put(
        bucket,
        PutOp.of(
                ObjectRecord.newBuilder()
                    .setKey(ByteString.copyFromUtf8("k"))
                    .setSize(25_000)
                    .addAllPartList(parts)
                    .build())
            .newLocation(ByteString.EMPTY, client.birthToken()));

    for (int place : List.of(1, 1000, 1001, 2500)) {
      HeadObjectResponse head = s3.headObject(r -> r.bucket(bucket).key("k").partNumber(place));
      assertThat(head.contentRange())
          .isEqualTo("bytes %d-%d/25000".formatted(10 * place - 10, 10 * place - 1));
      assertThat(head.partsCount()).isEqualTo(2500);
    }
    assertThatThrownBy(() -> s3.headObject(r -> r.bucket(bucket).key("k").partNumber(2501)))
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(416));
  }

  @Test
  void anOpenUploadAddsBytesToTheViewAndACompletedOneCountsOnce() {
    Upload aborted = open("k", 2);
    Upload completed = open("k", 3);
    awaitUsage("0 50");
    client.put(bucket, PutOp.of("k", 1, "e"));
    awaitUsage("1 51");
    client.withObjectModel().delete(bucket, "k");
    awaitUsage("0 50");
    cli.ok("ledgerview", "verify");
    cli.ok("ledgerview", "rebuild", "bucket_usage");
    awaitUsage("0 50");

    cli.ok("upload", "complete", bucket + "/k", completed.id(), "--etag", "e");
    awaitUsage("1 50");
    client.withObjectModel().delete(bucket, "k");
    awaitUsage("0 20");
    client.uploads().abort(aborted);
    awaitUsage("no row");
    cli.ok("ledgerview", "verify");
  }

  private void awaitUsage(String expected) {
    await()
        .atMost(MixedCluster.PATIENCE)
        .untilAsserted(() -> assertThat(UsageRows.of(cluster, bucket)).isEqualTo(expected));
  }

  private Upload open(String key, int parts) {
    Upload upload = client.uploads().begin(bucket, PutOp.of(key, 0, ""));
    IntStream.rangeClosed(1, parts)
        .forEach(
            number ->
                client
                    .uploads()
                    .putNewPart(upload, part("" + upload.id(), number), client.birthToken()));
    return upload;
  }

  private static Part part(String owner, int number) {
    return Part.newBuilder()
        .setNumber(number)
        .setSize(10)
        .setEtag("e")
        .setLocation(ByteString.copyFromUtf8(owner + "/" + number))
        .build();
  }
}
