package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.acceptance.RightsTable.Caller;
import quarry.meta.acceptance.RightsTable.Row;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.Cursor;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.security.Authority;
import quarry.meta.security.Role;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Asks every operation of {@link RightsTable} as every kind of credential, on every port. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RightsTest {
  private static final String CALLERS = "quarry.meta.acceptance.RightsTable#CALLERS";
  private static final List<String> BOTH = List.of(RightsTable.OWN, RightsTable.OTHER);
  private static final List<String> VISIBLE = List.of("acme-data", RightsTable.OWN, "shared");
  private static final List<String> HIDDEN =
      List.of("aaa-hidden", "acme.hidden", "hidden", RightsTable.OTHER, "zzz-hidden");

  private SecureCluster cluster;

  @BeforeAll
  void start(@TempDir Path temp) throws IOException {
    cluster = new SecureCluster(temp);
    for (Caller caller : RightsTable.CALLERS) {
      if (caller.role() == Role.READ || caller.role() == Role.WRITE) {
        List<String> arguments = new ArrayList<>(List.of(caller.name(), "--role=" + caller.role()));
        caller.buckets().forEach(pattern -> arguments.add("--bucket=" + pattern));
        cluster.credentials("add", arguments.toArray());
      }
    }
    try (QuarryClient admin = cluster.client("admin")) {
      for (String bucket : Stream.concat(HIDDEN.stream(), VISIBLE.stream()).toList()) {
        admin.createBucket(bucket);
        admin.put(bucket, PutOp.of("k", 1, "e"));
        admin.put(bucket, PutOp.of("of-" + bucket, 1, "e"));
      }
    }
    cluster.awaitReady("listener");
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @FieldSource(CALLERS)
  void theNativePort(Caller caller) throws IOException {
    try (QuarryClient client = cluster.client(caller.name())) {
      for (Row row : RightsTable.ROWS) {
        for (String bucket : BOTH) {
          Reply reply = client.send(row.request(bucket)).join();
          String text = reply.toByteString().toString(StandardCharsets.ISO_8859_1);
          judge(caller, row, bucket, reply.getError() == ErrorCode.ACCESS_DENIED, text);
        }
      }
    }
  }

  @Test
  void aBatchNeedsRightsOnBothEndsOverJsonAndOnTheCommandLine(@TempDir Path dir) throws Exception {
    cluster.credentials(
        "add", "two-buckets", "--role=write", "--bucket=shared", "--bucket=acme-data");
    String token = cluster.token("two-buckets");
    String check = "[{\"op\":\"check\",\"bucket\":\"%s\",\"key\":\"none\",\"ifAbsent\":true}]";
    for (String own : List.of("shared", "hidden")) {
      for (String other : List.of("acme-data", "hidden", "missing")) {
        boolean isAllowed = own.equals("shared") && other.equals("acme-data");
        String body = "{\"bucket\":\"%s\",\"ops\":%s}".formatted(own, check.formatted(other));
        Path ops = Files.writeString(dir.resolve("ops.json"), check.formatted(other));

        assertThat(cluster.post("batch", body, token).statusCode())
            .as(body)
            .isEqualTo(isAllowed ? 200 : 403);
        assertThat(cluster.as("two-buckets", "batch", own, ops).code())
            .as(body)
            .isEqualTo(isAllowed ? 0 : 7);
      }
    }
    assertThat(cluster.as("two-buckets", "update-bucket", "shared", "--owner", "x").code())
        .isEqualTo(7);
    assertThat(
            cluster
                .post("update-bucket", "{\"bucket\":\"shared\",\"quotaBytes\":-1}", token)
                .statusCode())
        .isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--owner=acme", "--quota-bytes=0", "--quota-objects=5"})
  void aTenantCannotShedAnOwnerOrAQuotaByDeletingItsBucket(String limit) throws Exception {
    String bucket = RightsTable.OWN + "-limited";
    String body = "{\"bucket\":\"%s\"}".formatted(bucket);
    try (QuarryClient admin = cluster.client("admin");
        QuarryClient tenant = cluster.client("limited-writer");
        S3Client s3 = cluster.s3("limited-writer")) {
      assertThat(cluster.as("admin", "mb", bucket, limit).code()).isZero();

      assertThat(cluster.as("limited-writer", "rb", bucket).code()).isEqualTo(7);
      HttpResponse<String> json =
          cluster.post("delete-bucket", body, cluster.token("limited-writer"));
      assertThat(json.statusCode()).isEqualTo(403);
      assertThat(json.body()).contains("AccessDenied", "an owner or a quota");
      assertThatThrownBy(() -> s3.deleteBucket(r -> r.bucket(bucket)))
          .isInstanceOfSatisfying(
              S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(403));
      assertThat(cluster.post("delete-bucket", body, cluster.token("writer")).statusCode())
          .isEqualTo(200);

      admin.createBucket(bucket);
      admin.updateBucket(bucket, BucketUpdate.of().owner("acme"));
      admin.updateBucket(bucket, BucketUpdate.of().owner(""));
      tenant.deleteBucket(bucket);
      assertThat(admin.statBucket(bucket)).isEmpty();
    }
  }

  /** A token is at most a writer's, even an admin's. Nodes have none. */
  @ParameterizedTest
  @FieldSource(CALLERS)
  void theJsonPort(Caller caller) throws Exception {
    if (caller.role().isNode()) {
      assertThat(cluster.folder(caller.name()).resolve(Authority.KEYS_FILE)).doesNotExist();
      return;
    }
    Caller holder =
        caller.role() == Role.ADMIN ? new Caller("admin", Role.WRITE, List.of()) : caller;
    for (Row row : RightsTable.ROWS.stream().filter(each -> !each.json().isEmpty()).toList()) {
      for (String bucket : BOTH) {
        HttpResponse<String> response =
            cluster.post(row.jsonName(), row.jsonBody(bucket), cluster.token(caller.name()));
        // JSON cannot prove a mark, so even a caller with the right to set one is told that.
        boolean needsProof = row.jsonBody(bucket).contains("\"complete\": true");
        assertThat(response.statusCode())
            .as(row + response.body())
            .isIn(needsProof ? List.of(403, 412) : List.of(200, 403, 404, 409, 410));
        judge(holder, row, bucket, response.statusCode() == 403, response.body());
      }
    }
  }

  @Test
  void everyJsonOperationIsInTheTable() throws Exception {
    String refusal = cluster.post("unknown", "{}", cluster.token("admin")).body();
    String names = refusal.substring(refusal.indexOf('[') + 1, refusal.indexOf(']'));
    assertThat(RightsTable.ROWS).extracting(Row::jsonName).contains(names.split(", "));
  }

  private static void judge(Caller caller, Row row, String bucket, boolean denied, String reply) {
    String what = "%s in %s gave %s".formatted(row, bucket, reply);
    assertThat(denied).as(what).isEqualTo(!row.isOpenTo(caller, bucket));
    if (!caller.buckets().isEmpty()) {
      assertThat(reply).as(what).doesNotContain("hidden");
    }
  }

  @Test
  void theS3Port() throws Exception {
    try (S3Client s3 = cluster.s3("limited-writer")) {
      assertThat(s3.listBuckets().buckets()).extracting(Bucket::name).isEqualTo(VISIBLE);
      ObjectIdentifier absent = ObjectIdentifier.builder().key("x").build();
      List<Consumer<String>> calls =
          List.of(
              bucket -> s3.headBucket(r -> r.bucket(bucket)),
              bucket -> s3.getBucketLocation(r -> r.bucket(bucket)),
              bucket -> s3.listObjectsV2(r -> r.bucket(bucket)),
              bucket -> s3.headObject(r -> r.bucket(bucket).key("k")),
              bucket -> s3.putObject(r -> r.bucket(bucket).key("k"), RequestBody.fromString("v")),
              bucket -> s3.getObjectAsBytes(r -> r.bucket(bucket).key("k")),
              bucket ->
                  s3.copyObject(
                      r ->
                          r.sourceBucket(bucket)
                              .sourceKey("k")
                              .destinationBucket(RightsTable.OWN)
                              .destinationKey("x")),
              bucket ->
                  s3.copyObject(
                      r ->
                          r.sourceBucket(RightsTable.OWN)
                              .sourceKey("k")
                              .destinationBucket(bucket)
                              .destinationKey("x")),
              bucket -> s3.deleteObject(r -> r.bucket(bucket).key("x")),
              bucket -> s3.deleteObjects(r -> r.bucket(bucket).delete(d -> d.objects(absent))),
              bucket -> s3.createBucket(r -> r.bucket(bucket + "-new")),
              bucket -> s3.deleteBucket(r -> r.bucket(bucket + "-new")));
      for (Consumer<String> call : calls) {
        call.accept(RightsTable.OWN);
        assertThatThrownBy(() -> call.accept(RightsTable.OTHER))
            .isInstanceOfSatisfying(
                S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(403));
      }
    }
  }

  @Test
  void pagesOfOneRowGiveAllOfATenantsOwnAndNameNothingElse() throws IOException {
    try (QuarryClient tenant = cluster.client("limited-reader")) {
      List<String> scanned = new ArrayList<>();
      Request.Builder request = Request.newBuilder();
      do {
        request.getScanBuilder().setMaxBytes(1);
        ScanPage page = ScanPage.parseFrom(tenant.send(request.build()).join().getBody());
        assertThat(page.getNext().toStringUtf8()).doesNotContain("hidden");
        scanned.add(page.getBuckets(0).getBucket());
        request.getScanBuilder().setFrom(page.getNext());
      } while (!request.getScan().getFrom().isEmpty());
      assertThat(scanned.stream().distinct()).isEqualTo(VISIBLE);

      request.getListBucketsBuilder().setStartAfter(RightsTable.OWN).setMaxBuckets(1);
      BucketPage last = BucketPage.parseFrom(tenant.send(request.build()).join().getBody());
      assertThat(last.getBucketsList()).extracting(BucketRecord::getName).containsExactly("shared");
      assertThat(last.getTruncated()).isFalse();
    }
  }

  @Test
  void anothersPinShowsATenantNothingAndItsOwnTellsNothingOfTheWhole() throws Exception {
    String others = "{\"pin\": " + openPin("reader") + "}";
    String pin = "{\"pin\": " + openPin("limited-reader") + "}";
    for (String operation : List.of("scan", "list-buckets")) {
      assertThat(cluster.post(operation, others, cluster.token("limited-reader")).body())
          .contains("PinLost");
      assertThat(cluster.post(operation, pin, cluster.token("limited-reader")).body())
          .contains(VISIBLE)
          .doesNotContain("hidden");
    }
    try (QuarryClient tenant = cluster.client("limited-reader");
        Snapshot snapshot = tenant.snapshot(8)) {
      assertThat(snapshot.ranges()).hasSize(1);
      assertThat(snapshot.estimatedObjects()).isZero();
      assertThat(snapshot.digest()).isEmpty();
    }
  }

  @Test
  void aTenantClosesOnlyItsOwnPins() throws Exception {
    for (String owner : List.of("reader", "limited-writer", "limited-reader")) {
      String pin = "{\"pin\": " + openPin(owner) + "}";

      assertThat(cluster.post("close-pin", pin, cluster.token("limited-reader")).statusCode())
          .isEqualTo(200);

      assertThat(cluster.post("scan", pin, cluster.token(owner)).statusCode())
          .as(owner)
          .isEqualTo(owner.equals("limited-reader") ? 410 : 200);
      cluster.post("close-pin", pin, cluster.token("reader"));
      assertThat(cluster.post("scan", pin, cluster.token(owner)).statusCode()).isEqualTo(410);
    }
  }

  @Test
  void anothersPinShowsNoDeletedBucketToTheTenantThatGetsItsName() throws Exception {
    cluster.credentials("add", "former", "--role=read", "--bucket=handed-on");
    cluster.credentials("add", "heir", "--role=read", "--bucket=handed-on", "--bucket=shared");
    try (QuarryClient admin = cluster.client("admin")) {
      admin.createBucket("handed-on");
      admin.put("handed-on", PutOp.of("secret", 1, "e"));
      String pin = "{\"pin\": " + openPin("former");
      String list = pin + ", \"bucket\": \"handed-on\"}";
      admin.delete("handed-on", DeleteOp.of("secret"));
      admin.deleteBucket("handed-on");
      admin.createBucket("handed-on");
      String later = "{\"pin\": " + openPin("heir") + "}";

      String heir = cluster.token("heir");
      assertThat(cluster.post("list", list, heir).body()).contains("PinLost");
      assertThat(cluster.post("scan", pin + "}", heir).body()).contains("PinLost");
      assertThat(cluster.post("list", pin + ", \"bucket\": \"shared\"}", heir).body())
          .contains("PinLost");
      assertThat(cluster.post("scan", later, heir).body()).contains("of-shared");
      for (String rightful : List.of("former", "reader")) {
        assertThat(cluster.post("list", list, cluster.token(rightful)).body()).contains("secret");
      }
      admin.deleteBucket("handed-on");
    }
  }

  @Test
  void norDoTheChanges() throws Exception {
    cluster.credentials("add", "later-heir", "--role=read", "--bucket=passed-on");
    try (QuarryClient admin = cluster.client("admin");
        QuarryClient heir = cluster.client("later-heir")) {
      admin.createBucket("passed-on");
      Cursor start = admin.cursor();
      admin.put("passed-on", PutOp.of("secret", 1, "e"));
      admin.delete("passed-on", DeleteOp.of("secret"));
      admin.deleteBucket("passed-on");
      admin.createBucket("passed-on");

      assertThatThrownBy(() -> changesUpTo(admin.readIndex(), heir.changesAfter(start)))
          .isInstanceOfSatisfying(
              QuarryException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.CURSOR_COMPACTED))
          .hasMessageContaining("an earlier bucket named passed-on");

      // From now on the nodes know the heir, so its own deleted bucket leaves its stream whole.
      ChangeStream own = heir.changesAfter(admin.cursor());
      admin.put("passed-on", PutOp.of("the-heirs", 1, "e"));
      admin.delete("passed-on", DeleteOp.of("the-heirs"));
      admin.deleteBucket("passed-on");
      assertThat(changesUpTo(admin.readIndex(), own)).contains("the-heirs", "BUCKET_DELETED");
    }
  }

  private static String changesUpTo(long end, ChangeStream stream) {
    List<ChangeEntry> seen = new ArrayList<>();
    while (stream.cursor().index() < end) {
      seen.addAll(stream.next(Duration.ofSeconds(1)));
    }
    return seen.toString();
  }

  private String openPin(String credential) throws Exception {
    String opened = cluster.post("open-pin", "{}", cluster.token(credential)).body();
    return new JsonMapper().readTree(opened).get("pin").toString();
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan {}", "read_changes {}"})
  void aClientOfTheFirstReleaseCopiesNothing(String text) throws IOException {
    Request request = TextFormat.parse("id: 1 " + text, Request.class);

    Reply refusal = cluster.askAsFirstRelease("limited-reader", request);
    assertThat(refusal.getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(refusal.getMessage()).contains("may only stat and list");
    assertThat(cluster.askAsFirstRelease("admin", request)).isEqualTo(refusal);
  }

  @Test
  void aTenantFollowsAndExportsItsOwnBucketsButTakesNoBackup(@TempDir Path temp) throws Exception {
    assertThat(
            cluster
                .post(
                    "changes",
                    "{\"afterIndex\": 0, \"objectModel\": true}",
                    cluster.token("limited-reader"))
                .body())
        .contains(VISIBLE.stream().map(bucket -> "of-" + bucket).toList());

    Path export = temp.resolve("own.jsonl");
    try (QuarryClient admin = cluster.client("admin")) {
      Upload upload = admin.uploads().begin(RightsTable.OWN, PutOp.of("in-parts", 0, ""));
      Part part = Part.newBuilder().setNumber(1).setEtag("its-part").build();
      admin.uploads().putPart(upload, part);
      admin.uploads().complete(upload, CompleteOp.of("e", List.of(part)));
    }
    assertThat(cluster.as("limited-reader", "export", export).code()).isZero();
    assertThat(export)
        .content()
        .contains("of-acme-data", "of-shared", "its-part", "objectModel")
        .doesNotContain("hidden");

    Path backup = temp.resolve("all.qmb");
    assertThat(cluster.as("limited-reader", "backup", backup).err()).contains("limited");
    assertThat(backup).doesNotExist();
  }
}
