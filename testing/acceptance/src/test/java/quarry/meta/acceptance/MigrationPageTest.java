package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.protocol.wire.DeleteTracking.State;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Runs the commands of docs/guides/migration.md, with SeaweedFS as the old store. */
@Tag("slow")
@Timeout(1200)
class MigrationPageTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath();
  private static final String BUCKET = "lake";

  private record Original(String data, String contentType, String owner) {}

  private record Result(int code, String output) {}

  @TempDir private Path dir;
  private final List<Process> processes = new ArrayList<>();
  private final Map<String, Original> originals = new TreeMap<>();
  private final Random random = new Random(1);
  private LocalCluster cluster;
  private QuarryClient client;
  private S3Client old;
  private int port;

  @BeforeEach
  void start() throws Exception {
    port = SeaweedFs.claimPorts(SeaweedFs.PORTS + 1);
    Files.writeString(
        dir.resolve("identities.json"),
        """
        {"identities": [{"name": "tenant", "actions": ["Admin"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ProxySite.ACCESS_KEY, ProxySite.SECRET));
    spawn(new ProcessBuilder(SeaweedFs.command(dir, port)), "seaweed");
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(1).small();
    cluster = LocalCluster.start(spec.billingPeriod(new PeriodLength(2000)));
    client =
        QuarryClient.builder(cluster.describe().addresses()).timeout(MixedCluster.PATIENCE).build();
    Files.createDirectory(dir.resolve("blobs"));
    old =
        ExampleStore.s3(urlOf(port))
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .build();
    await().atMost(MixedCluster.PATIENCE).ignoreExceptions().untilAsserted(() -> old.listBuckets());
    old.createBucket(create -> create.bucket(BUCKET));
    await().atMost(MixedCluster.PATIENCE).ignoreExceptions().untilAsserted(() -> put("first"));
  }

  @AfterEach
  void stop() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    old.close();
    client.close();
    cluster.discard();
  }

  @Test
  void everyObjectIsServedWithItsBytesAndHeadersAndIsBilled() throws Exception {
    List<String> steps = steps();
    assertThat(steps).hasSize(6);
    Stream.iterate(0, i -> i < 150, i -> i + 1)
        .forEach(i -> put("table/day=" + i % 7 + "/é +%" + i));
    Stream.of("replaced", "retyped", "deleted").forEach(this::put);

    ok(steps.get(0));
    ok(steps.get(1));
    put("replaced");
    put("added");
    store("retyped", new Original(originalOf("retyped").data, "image/png", "another"));
    old.deleteObject(delete -> delete.bucket(BUCKET).key("deleted"));
    originals.remove("deleted");
    startNewStore();
    assertThat(ok(steps.get(3))).contains("lake is ready", "copied the headers of 3 objects");
    ok(steps.get(4));

    try (S3Client served = ExampleStore.s3(urlOf(port + SeaweedFs.PORTS)).build();
        S3Client listener = listenerAsProxy()) {
      assertThat(served.listObjectsV2Paginator(list -> list.bucket(BUCKET)).contents())
          .map(S3Object::key)
          .containsExactlyInAnyOrderElementsOf(originals.keySet());
      for (String key : originals.keySet()) {
        var object = served.getObjectAsBytes(get -> get.bucket(BUCKET).key(key));
        assertThat(
                new Original(
                    object.asUtf8String(),
                    object.response().contentType(),
                    String.valueOf(object.response().metadata().get("owner"))))
            .isEqualTo(originals.get(key));
        assertThat(object.response().cacheControl()).isEqualTo("max-age=60");
        assertThat(
                listener
                    .headObject(head -> head.bucket(BUCKET).key(key))
                    .sdkHttpResponse()
                    .headers())
            .as("a listener answers for %s", key)
            .containsEntry("x-quarry-headers", List.of("whole"));
      }
    }
    await()
        .atMost(MixedCluster.PATIENCE)
        .untilAsserted(
            () -> assertThat(run(steps.get(5)).output).containsPattern("lake +STANDARD"));
  }

  @Test
  void aCutoverNamesEachObstacleAndFinishesNothing() throws Exception {
    List<String> steps = steps();
    ok(steps.get(0));
    ok(steps.get(1));
    old.putBucketPolicy(
        put ->
            put.bucket(BUCKET)
                .policy(
                    """
                    {"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Principal": "*",
                      "Action": "s3:GetObject", "Resource": "arn:aws:s3:::lake/secret/*"}]}
                    """));
    LifecycleRule expiry =
        LifecycleRule.builder()
            .id("expiry")
            .status(ExpirationStatus.ENABLED)
            .filter(only -> only.prefix("tmp/"))
            .expiration(after -> after.days(1))
            .build();
    old.putBucketLifecycleConfiguration(
        put -> put.bucket(BUCKET).lifecycleConfiguration(rules -> rules.rules(expiry)));
    setVersioning(BucketVersioningStatus.ENABLED);
    put("versioned");
    put("versioned");
    client.put(BUCKET, PutOp.of("recorded", 5, "e"));
    startNewStore();
    String cutover =
        "quarry-meta migration cutover first.jsonl --as-of %s --paused-at %s" + stores();
    Instant earlier = Instant.now().minusSeconds(600);

    Result refused = run(cutover.formatted(earlier, Instant.now()));

    assertThat(refused.code).isEqualTo(4);
    assertThat(refused.output)
        .contains(
            "before the writers were paused",
            "writer is not paused",
            "where their data is",
            "lack their headers",
            "keeps versions",
            "a policy",
            "lifecycle");
    setVersioning(BucketVersioningStatus.SUSPENDED);
    assertThat(run(cutover.formatted(earlier, earlier)).output)
        .contains("has old versions")
        .doesNotContain("keeps versions", "before the writers");
    assertThat(client.migrations().tracking(BUCKET).getState()).isEqualTo(State.MIGRATING);

    old.createBucket(create -> create.bucket("locked").objectLockEnabledForBucket(true));
    client.createBucket("locked");
    Files.writeString(
        dir.resolve("first.jsonl"), "{\"bucket\":\"locked\",\"key\":\"a\",\"size\":1}");
    assertThat(run(cutover.formatted(earlier, earlier)).output)
        .contains("object lock", "lack an etag", "not as the inventory");
  }

  /** The first try's blobs are announced as free, and a collector may hear of that at any time. */
  @Test
  void aMigrationThatIsBegunAgainReusesNoLocation() throws Exception {
    List<String> steps = steps();
    ok(steps.get(0) + steps.get(1));
    ByteString freed = locationOf("first");
    ok("quarry-meta rm -r lake --object-model; quarry-meta migration begin lake");

    ok(steps.get(1));

    assertThat(locationOf("first")).isNotEqualTo(freed);
  }

  @Test
  void anObjectThatTheLastInventoryCouldNotCopyStopsTheCutover() throws Exception {
    List<String> steps = steps();
    ok(steps.get(0) + steps.get(1));
    store("first", new Original("changed", "text/csv", "team"));
    Files.writeString(
        dir.resolve("racing.py"),
        """
        import boto3, runpy, sys
        sys.argv.pop(0)
        writer = boto3.client("s3", endpoint_url=sys.argv[1])
        def write(**_):
            writer.put_object(Bucket="lake", Key="first", Body=b"changed again")
        boto3.DEFAULT_SESSION.events.register("before-call.s3.GetObject", write)
        runpy.run_path(sys.argv[0], run_name="__main__")
        """);

    startNewStore();

    Result result = run("set +e\n" + steps.get(3).replace(" -B ", " -B racing.py "));

    assertThat(result.output).contains("could not be copied", "lake is refused");
    assertThat(client.stat(BUCKET, "first").object()).isPresent();
  }

  @Test
  void aBlobThatIsMissingOrCutShortStopsTheCutover() throws Exception {
    Stream.of("lost", "short", "sound")
        .forEach(key -> store(key, new Original("data", "text/csv", "team")));
    ok(steps().get(0) + steps().get(1));
    startNewStore();
    Files.delete(blobOf("lost"));
    Files.writeString(blobOf("short"), "dat");

    String refusal = refused(cutover("first.jsonl"));

    assertThat(refusal)
        .contains("2 records whose data", "lake/lost", "lake/short")
        .doesNotContain("lake/sound");
    String newUrl = urlOf(port + SeaweedFs.PORTS).toString();
    assertThat(refused(cutover("first.jsonl").replace(newUrl, urlOf(port).toString())))
        .as("the old store has the data, but not by the records")
        .contains("an index of its own");
    Files.writeString(blobOf("lost"), "data");
    Files.writeString(blobOf("short"), "data");
    Files.writeString(
        dir.resolve("keys"),
        "[new]\naws_access_key_id=%s\naws_secret_access_key=%s\n"
            .formatted(ProxySite.ACCESS_KEY, ProxySite.SECRET));
    String profiled =
        "export AWS_SHARED_CREDENTIALS_FILE=keys; "
            + cutover("first.jsonl")
            + " --new-store-profile ";
    assertThat(run(profiled + "other").output).contains("other gives no keys");
    assertThat(ok(profiled + "new")).contains("lake is ready");
  }

  @Test
  void soDoesAnyPartThatIsMissing() throws Exception {
    old.deleteObject(delete -> delete.bucket(BUCKET).key("first"));
    store("parts", new Original("abc", "text/csv", "team"));
    ok(steps().get(0) + steps().get(1));
    startNewStore();
    ObjectNode row = firstRow().put("placedMs", System.currentTimeMillis());
    row.remove("location");
    ArrayNode parts = row.put("partCount", 3).putArray("parts");
    for (String name : List.of("a", "b", "c")) {
      Files.writeString(dir.resolve("blobs/lake/" + name), name);
      parts
          .addObject()
          .put("partNumber", parts.size())
          .put("size", 1)
          .put("etag", name)
          .put("location", name.getBytes(UTF_8));
    }
    importRow(row);
    Files.delete(dir.resolve("blobs/lake/b"));

    assertThat(refused(cutover("row.jsonl"))).contains("does not give byte 1");

    Files.writeString(dir.resolve("blobs/lake/b"), "b");
    assertThat(ok(cutover("row.jsonl"))).contains("lake is ready");
  }

  @Test
  void aTagThatWasAddedAfterTheHeadersStopsTheCutoverUntilARowHasIt() throws Exception {
    ok(steps().get(0) + steps().get(1));
    startNewStore();
    old.putObjectTagging(
        put ->
            put.bucket(BUCKET)
                .key("first")
                .tagging(tags -> tags.tagSet(tag -> tag.key("keep").value("yes"))));

    assertThat(refused(steps().get(3))).contains("1 objects whose tags", "lake/first");

    ObjectNode row =
        firstRow()
            .put("attributesBase64", "keep=yes".getBytes(UTF_8))
            .put("placedMs", System.currentTimeMillis());
    row.putObject("userMetadata").put(":headers", "whole").put(":x-amz-tagging-count", "1");
    importRow(row);
    assertThat(refused(cutover("first.jsonl")))
        .as("an inventory without attributes does not show that they are current")
        .contains("1 objects whose tags");
    assertThat(ok(cutover("row.jsonl"))).contains("lake is ready");
  }

  @Test
  void anEmptyBucketIsCutOverOnlyIfTheOldStoresIsEmpty() throws Exception {
    old.deleteObject(delete -> delete.bucket(BUCKET).key("first"));
    ok(steps().get(0) + steps().get(1));
    startNewStore();
    put("unlisted");
    assertThat(refused(cutover("first.jsonl")))
        .contains("1 objects of the old store", "lake/unlisted");
    old.deleteObject(delete -> delete.bucket(BUCKET).key("unlisted"));

    assertThat(ok(steps().get(3))).contains("lake is ready");

    assertThat(client.migrations().tracking(BUCKET).getState()).isNotEqualTo(State.MIGRATING);
  }

  /** SeaweedFS lists "a/b" before "a.b", which sorts first. */
  @Test
  void soIsAnyBucketOnlyIfItsInventoryEqualsTheOldStoresWholeListing() throws Exception {
    Stream.of("a.b", "a/b", "z").forEach(this::put);
    ok(steps().get(0) + steps().get(1));
    startNewStore();

    for (String hole : List.of("0-before", "between", "zz-after")) {
      put(hole);
      assertThat(refused(cutover("first.jsonl"))).contains("1 objects of the old", "lake/" + hole);
      old.deleteObject(delete -> delete.bucket(BUCKET).key(hole));
    }
    Original listed = originalOf("z");
    store("z", new Original("other", "text/csv", "team"));
    assertThat(refused(cutover("first.jsonl"))).contains("lake/z' has another etag");
    store("z", listed);

    assertThat(ok(cutover("first.jsonl"))).contains("lake is ready");
  }

  private void startNewStore() throws IOException {
    spawn(shell("exec " + steps().get(2)), "example");
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> Files.readString(dir.resolve("example.log")).contains("Serving"));
  }

  private String stores() {
    return " --store " + urlOf(port) + " --new-store " + urlOf(port + SeaweedFs.PORTS);
  }

  /** Takes the file for an inventory of this moment. */
  private String cutover(String file) {
    return "quarry-meta migration cutover %s --as-of %s --paused-at %2$s%s"
        .formatted(file, Instant.now(), stores());
  }

  private String refused(String commands) throws Exception {
    Result result = run(commands);
    assertThat(result.code).as(result.output).isEqualTo(4);
    assertThat(client.migrations().tracking(BUCKET).getState()).isEqualTo(State.MIGRATING);
    return result.output;
  }

  private ObjectNode firstRow() throws IOException {
    return (ObjectNode) new ObjectMapper().readTree(dir.resolve("first.jsonl").toFile());
  }

  private void importRow(ObjectNode row) throws Exception {
    Files.writeString(dir.resolve("row.jsonl"), row.toString());
    ok("quarry-meta import row.jsonl --as-of " + Instant.now());
    ok("quarry-meta migration headers lake --store " + urlOf(port));
  }

  private Path blobOf(String key) {
    return dir.resolve("blobs/lake/" + locationOf(key).toStringUtf8());
  }

  private ByteString locationOf(String key) {
    return client.stat(BUCKET, key).object().orElseThrow().record().getLocation();
  }

  private void setVersioning(BucketVersioningStatus status) {
    old.putBucketVersioning(
        put -> put.bucket(BUCKET).versioningConfiguration(is -> is.status(status)));
  }

  private Original originalOf(String key) {
    return Objects.requireNonNull(originals.get(key));
  }

  private void put(String key) {
    String data = Long.toString(random.nextLong()).repeat(random.nextInt(200));
    store(key, new Original(data, "text/csv", "team-" + random.nextInt(9)));
  }

  /**
   * A whole minute may have lost its seconds, and would leave a change in that minute unsettled.
   */
  private void store(String key, Original object) {
    do {
      old.putObject(
          put ->
              put.bucket(BUCKET)
                  .key(key)
                  .contentType(object.contentType)
                  .cacheControl("max-age=60")
                  .metadata(Map.of("owner", object.owner)),
          RequestBody.fromString(object.data));
    } while (old.headObject(head -> head.bucket(BUCKET).key(key)).lastModified().getEpochSecond()
            % 60
        == 0);
    originals.put(key, object);
  }

  private S3Client listenerAsProxy() {
    ClusterFile site = cluster.describe();
    return ExampleStore.s3(URI.create(site.listeners().getFirst().s3()))
        .credentialsProvider(
            () ->
                AwsBasicCredentials.create(
                    site.s3Credentials().accessKey(), site.s3Credentials().secretKey()))
        .overrideConfiguration(settings -> settings.putHeader("x-quarry-require-complete", "1"))
        .build();
  }

  /** The page's blocks of commands, with this site's names. */
  private List<String> steps() throws IOException {
    String page =
        Files.readString(ROOT.resolve("docs/guides/migration.md"))
            .replace("https://old.example.com", urlOf(port).toString())
            .replace("127.0.0.1:9000", "127.0.0.1:" + (port + SeaweedFs.PORTS))
            .replace("/srv/blobs", "blobs")
            .replace("/srv", ExampleStore.mountOf(dir.resolve("blobs")).toString())
            .replace("--database views.db", "--dir c")
            .replace(
                "examples/migration/",
                SeaweedFs.program("python") + " -B " + ROOT + "/examples/migration/");
    return Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
        .matcher(page)
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  private String ok(String commands) throws Exception {
    Result result = run(commands);
    assertThat(result.code).as(result.output).isZero();
    return result.output;
  }

  private Result run(String commands) throws Exception {
    int code = spawn(shell(commands), "step").waitFor();
    return new Result(code, Files.readString(dir.resolve("step.log")));
  }

  private ProcessBuilder shell(String commands) throws IOException {
    Path program = dir.resolve("quarry-meta");
    if (Files.notExists(program)) {
      Files.writeString(
          program,
          Commands.small().stream().collect(joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n")));
      assertThat(program.toFile().setExecutable(true)).isTrue();
    }
    ProcessBuilder builder = Commands.process(List.of("bash", "-e", "-c", commands));
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.matches("(?i)AWS_.*|.*_proxy"));
    environment.putAll(
        Map.of(
            "PATH",
            dir + ":" + System.getenv("PATH"),
            "QUARRY_META_SEEDS",
            String.join(",", cluster.describe().addresses()),
            "AWS_ACCESS_KEY_ID",
            ProxySite.ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY",
            ProxySite.SECRET,
            "AWS_DEFAULT_REGION",
            "us-east-1",
            "AWS_EC2_METADATA_DISABLED",
            "true"));
    return builder;
  }

  private Process spawn(ProcessBuilder builder, String name) throws IOException {
    processes.add(
        builder
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve(name + ".log").toFile())
            .start());
    return processes.getLast();
  }

  private static URI urlOf(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }
}
