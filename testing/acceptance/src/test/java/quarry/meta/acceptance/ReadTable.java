package quarry.meta.acceptance;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import quarry.meta.acceptance.ReadSite.Ask;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Request;
import software.amazon.awssdk.awscore.AwsResponse;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Every read on every interface. {@link FreshnessTest} holds each row to the promises, and fails
 * for an operation that has neither a row nor a place in {@link #NOT_READS}.
 */
final class ReadTable {
  static final String BUCKET = "fresh";
  static final String KEY = "key";

  /** Has an object made of parts, and an open upload with a part. */
  static final String PARTED = "parted";

  enum Way {
    NATIVE,
    JSON,
    JAVA,
    S3,
    COMMAND
  }

  /** Which freshness a read can be asked for. */
  enum Kind {
    ALWAYS_DEFAULT,
    DEFAULT_OR_STALE,
    /** Likewise, and it can name the index that its session has seen. */
    IN_SESSION,
    PINNED,
    PINNED_IN_SESSION
  }

  record Row(Way way, String operation, Kind kind, BiFunction<ReadSite, Ask, OptionalLong> read) {
    boolean isPinned() {
      return kind == Kind.PINNED || kind == Kind.PINNED_IN_SESSION;
    }

    @Override
    public String toString() {
      return way + " " + operation + (isPinned() ? " at a pin" : "");
    }
  }

  /** Operations that write, describe a node or the caller, or read no node's copy. */
  static final Map<Way, Set<String>> NOT_READS =
      Map.of(
          Way.NATIVE,
          words("WRITE GET_STATUS DISCOVER ADMIN BOOTSTRAP OPERATION_NOT_SET"),
          Way.JSON,
          words(
              "create-bucket delete-bucket update-bucket put delete rename batch add-voter"
                  + " remove-voter copy patch begin-upload put-part complete-upload abort-upload"
                  + " transfer-leader add-storage-class remove-storage-class reset-time"),
          Way.JAVA,
          words(
              "createBucket deleteBucket updateBucket put delete rename renameIfAbsent batch"
                  + " copy patch admin async at requiringCompleteBuckets"
                  + " writeReturningPrevious batchReturningPrevious withMaxStaleness withTimeout"
                  + " withoutRetries index cursor send resumeSnapshot Snapshot.token Snapshot.index"
                  + " Snapshot.cursor Snapshot.estimatedObjects Snapshot.ranges Snapshot.close"
                  + " Snapshot.digest Snapshot.settings Snapshot.isLimited Snapshot.timeMs"
                  + " Snapshot.otherRowsLevel Snapshot.oldReset Snapshot.unwatchedTime"
                  + " withObjectModel withObjectModelButNoVersions bucketsWithUnprovedMarks"),
          Way.S3,
          words(
              "PutObject CopyObject DeleteObject DeleteObjects CreateBucket DeleteBucket"
                  + " CreateMultipartUpload UploadPart UploadPartCopy CompleteMultipartUpload"
                  + " AbortMultipartUpload PutBucketVersioning"),
          Way.COMMAND,
          words(
              "demo up init node listener bench faults mb rb put mv rm import status voter upgrade"
                  + " credentials restore ledgerview storage-class reset-time archive migration"
                  + " train bootstrap update-bucket compare cp patch batch load seeds"
                  + " example-store"));

  final List<Row> rows = new ArrayList<>();

  ReadTable() {
    addNative();
    addJson();
    addJava();
    addS3();
    command("stat " + BUCKET + "/" + KEY, Kind.DEFAULT_OR_STALE);
    command("stat " + BUCKET + "/missing", Kind.DEFAULT_OR_STALE);
    command("stat-bucket " + BUCKET, Kind.DEFAULT_OR_STALE);
    command("ls", Kind.DEFAULT_OR_STALE);
    command("ls " + BUCKET, Kind.DEFAULT_OR_STALE);
    command("ls " + BUCKET + " --pinned", Kind.DEFAULT_OR_STALE);
    command("ls " + BUCKET + " --glob k*", Kind.DEFAULT_OR_STALE);
    command("du " + BUCKET, Kind.DEFAULT_OR_STALE);
    command("upload list " + BUCKET, Kind.DEFAULT_OR_STALE);
    command("upload parts " + BUCKET + "/" + PARTED, Kind.DEFAULT_OR_STALE);
    command("birth-token", Kind.ALWAYS_DEFAULT);
    command("check-blobs", Kind.ALWAYS_DEFAULT);
    command("watch --limit 0", Kind.ALWAYS_DEFAULT);
    command("export FILE", Kind.ALWAYS_DEFAULT);
    command("backup FILE", Kind.ALWAYS_DEFAULT);
  }

  private void addNative() {
    ByteString key = ByteString.copyFromUtf8(KEY);
    wire(Kind.IN_SESSION, (r, _) -> r.getStatBuilder().setBucket(BUCKET).setKey(key));
    wire(Kind.IN_SESSION, (r, _) -> r.getStatBuilder().setBucket(BUCKET).setKey(key.concat(key)));
    wire(Kind.IN_SESSION, (r, _) -> r.getStatManyBuilder().setBucket(BUCKET).addKeys(key));
    wire(Kind.IN_SESSION, (r, _) -> r.getStatBucketBuilder().setBucket(BUCKET));
    wire(Kind.IN_SESSION, (r, _) -> r.getListObjectsBuilder().setBucket(BUCKET));
    wire(Kind.IN_SESSION, (r, _) -> r.getListBucketsBuilder());
    wire(Kind.IN_SESSION, (r, _) -> r.getReadTombstonesBuilder().setBucket(BUCKET).addKeys(key));
    wire(Kind.IN_SESSION, (r, _) -> r.getOpenPinBuilder().setLeaseMs(1));
    wire(Kind.IN_SESSION, (r, _) -> r.getClosePinBuilder().setPinId(1));
    wire(Kind.IN_SESSION, (r, _) -> r.getScanBuilder());
    wire(
        Kind.IN_SESSION, (r, _) -> r.getReadChangesBuilder().setAfterIndex(1).setObjectModel(true));
    wire(
        Kind.IN_SESSION,
        (r, _) ->
            r.getReadChangesBuilder()
                .setBucket(BUCKET)
                .setSinceMs(Limits.TIME_MS)
                .setWaitMs(1)
                .setObjectModel(true));
    wire(Kind.IN_SESSION, (r, _) -> r.getReadIndexBuilder());
    wire(Kind.IN_SESSION, (r, _) -> r.getReadKeyRangesBuilder());
    wire(Kind.IN_SESSION, (r, _) -> r.getListObjectsBuilder().setBucket(BUCKET).setGlob(key));
    wire(Kind.IN_SESSION, (r, _) -> r.getSummarizeBuilder().setBucket(BUCKET));
    wire(Kind.IN_SESSION, (r, _) -> r.getOpenPinBuilder().setLeaseMs(1).setBucket(BUCKET));
    wire(Kind.IN_SESSION, (r, _) -> r.getStatBucketBuilder().setBucket(BUCKET).setDetails(true));
    ByteString parted = ByteString.copyFromUtf8(PARTED);
    wire(Kind.IN_SESSION, (r, _) -> r.getListUploadsBuilder().setBucket(BUCKET));
    wire(Kind.IN_SESSION, (r, _) -> r.getListPartsBuilder().setBucket(BUCKET).setKey(parted));
    wire(Kind.IN_SESSION, (r, _) -> r.getListVersionsBuilder().setBucket(BUCKET));
    wire(Kind.IN_SESSION, (r, _) -> r.getStatVersionBuilder().setBucket(BUCKET).setKey(key));
    Kind pinned = Kind.PINNED_IN_SESSION;
    wire(pinned, (r, pin) -> r.getListVersionsBuilder().setBucket(BUCKET).setPinId(pin));
    wire(pinned, (r, pin) -> r.getStatVersionBuilder().setBucket(BUCKET).setKey(key).setPinId(pin));
    wire(pinned, (r, pin) -> r.getListUploadsBuilder().setBucket(BUCKET).setPinId(pin));
    wire(
        pinned, (r, pin) -> r.getListPartsBuilder().setBucket(BUCKET).setKey(parted).setPinId(pin));
    wire(pinned, (r, pin) -> r.getSummarizeBuilder().setBucket(BUCKET).setPinId(pin));
    wire(
        pinned, (r, pin) -> r.getListObjectsBuilder().setBucket(BUCKET).setGlob(key).setPinId(pin));
    wire(pinned, (r, pin) -> r.getListObjectsBuilder().setBucket(BUCKET).setPinId(pin));
    wire(pinned, (r, pin) -> r.getListBucketsBuilder().setPinId(pin));
    wire(pinned, (r, pin) -> r.getScanBuilder().setPinId(pin));
    wire(pinned, (r, pin) -> r.getScanBuilder().setPinId(pin).setOtherRows(true));
  }

  private void addJson() {
    json("stat", Map.of("bucket", BUCKET, "key", KEY));
    json("stat", Map.of("bucket", BUCKET, "key", "missing"));
    json("stat-many", Map.of("bucket", BUCKET, "keys", List.of(KEY)));
    json("stat-bucket", Map.of("bucket", BUCKET));
    json("list", Map.of("bucket", BUCKET));
    json("list-buckets", Map.of());
    json("read-index", Map.of());
    json("birth-token", Map.of());
    json("open-pin", Map.of("leaseMs", 1));
    json("close-pin", Map.of("pin", "0000000000000001"));
    json("changes", Map.of("afterIndex", 1, "trustIndex", true, "objectModel", true));
    json("list", Map.of("bucket", BUCKET, "glob", "k*", "modifiedSinceMs", 1));
    json(
        "changes",
        Map.of("sinceMs", Limits.TIME_MS, "bucket", BUCKET, "prefix", "k", "objectModel", true));
    json("summarize", Map.of("bucket", BUCKET));
    json("open-pin", Map.of("leaseMs", 1, "bucket", BUCKET, "ranges", 4));
    json("stat", Map.of("bucket", BUCKET, "key", KEY, "versionId", "null"));
    json("list-versions", Map.of("bucket", BUCKET));
    pinnedJson("list-versions", pin -> Map.of("bucket", BUCKET, "pin", pin));
    json("list-uploads", Map.of("bucket", BUCKET));
    json("list-parts", Map.of("bucket", BUCKET, "key", PARTED));
    pinnedJson("list-uploads", pin -> Map.of("bucket", BUCKET, "pin", pin));
    pinnedJson("list-parts", pin -> Map.of("bucket", BUCKET, "key", PARTED, "pin", pin));
    pinnedJson("summarize", pin -> Map.of("bucket", BUCKET, "pin", pin));
    pinnedJson("list", pin -> Map.of("bucket", BUCKET, "pin", pin));
    pinnedJson("list-buckets", pin -> Map.of("pin", pin));
    pinnedJson("scan", pin -> Map.of("pin", pin));
  }

  /** A call that returns no index is judged by that of its session, which is new. */
  private void addJava() {
    ListQuery all = ListQuery.of(BUCKET);
    java("stat", s -> s.stat(BUCKET, KEY).index());
    java("stat", s -> s.stat(BUCKET, "missing").index());
    java("statMany", s -> s.statMany(BUCKET, List.of(KEY)).index());
    java("list", s -> s.list(all).index());
    java("listAll", s -> s.listAll(all).iterator().next().index());
    java("statBucket", s -> s.statBucket(BUCKET).isPresent() ? s.index() : 0);
    java("statBucketWithIndex", s -> s.statBucketWithIndex(BUCKET).index());
    java("listBuckets", s -> s.listBuckets("").isEmpty() ? 0 : s.index());
    java("listBucketsWithIndex", s -> s.listBucketsWithIndex("").index());
    java(
        "migrations",
        s ->
            joined(s.migrations().tombstones(BUCKET, List.of(KEY))).getBucketExists()
                ? s.index()
                : 0);
    java("readIndex", Session::readIndex);
    java("snapshot", ReadTable::pinAndClose);
    java("changesAfter", s -> follow(s, s.changesAfter(s.cursor())));
    java("changesAfter", s -> follow(s, s.changesAfter(s.cursor(), BUCKET, "k")));
    java("cursorAt", s -> s.cursorAt(Instant.now()).index() <= s.index() ? s.index() : 0);
    java("fullEntriesAfter", s -> follow(s, s.fullEntriesAfter(s.cursor())));
    java("readChanges", ReadTable::readChanges);
    java("list", s -> s.list(all.glob("k*")).index());
    java("summarize", s -> s.summarize(BUCKET, "").index());
    java("describeBucket", s -> s.describeBucket(BUCKET).index());
    java("versions", s -> s.versions().list(all).index());
    java("versions", s -> s.versions().stat(BUCKET, KEY, "null").index());
    snapshot("versions", s -> s.versions().list(all).index());
    snapshot("versions", s -> s.versions().stat(BUCKET, KEY, "null").index());
    java("uploads", s -> newestUpload(s.uploads()) > 0 ? s.index() : 0);
    java("uploads", s -> s.uploads().parts(BUCKET, PARTED).getPartsCount() * s.index());
    java("uploads", s -> s.uploads().parts(BUCKET, PARTED, 0, 1).getPartsCount() * s.index());
    rows.add(
        new Row(
            Way.JAVA,
            "uploads",
            Kind.IN_SESSION,
            (at, ask) ->
                at.java(ask, s -> s.uploads().parts(at.upload).getPartsCount() * s.index())));
    // Ids and versions rise together, and the key is put after each upload has begun.
    snapshot("uploads", s -> newestUpload(s.uploads()) < keyVersion(s) ? s.index() : 0);
    snapshot(
        "uploads",
        s ->
            s.uploads().parts(BUCKET, KEY).getRecord().getVersion() == keyVersion(s)
                ? s.index()
                : 0);
    snapshot(
        "scanOtherRows",
        s -> s.scanOtherRows().iterator().next().getSerializedSize() > 0 ? s.index() : 0);
    snapshot("describeBuckets", s -> s.describeBuckets("").isEmpty() ? 0 : s.index());
    snapshot("summarize", s -> s.summarize(BUCKET, "").index());
    snapshot("listAsync", s -> joined(s.listAsync(all.glob("k*"))).index());
    snapshot("list", s -> s.list(all).index());
    snapshot("listAll", s -> s.listAll(all).iterator().next().index());
    snapshot("listBuckets", s -> s.listBuckets("").isEmpty() ? 0 : s.index());
    // A scan's first page is a scanPage.
    for (String name : List.of("scan", "scanPage")) {
      snapshot(
          name,
          s ->
              s.scan(s.ranges().getFirst(), false).iterator().next().getBucketsCount() * s.index());
    }
  }

  private void addS3() {
    s3("HeadObject", c -> c.headObject(r -> r.bucket(BUCKET).key(KEY)));
    s3("HeadObject", c -> c.headObject(r -> r.bucket(BUCKET).key("missing")));
    s3("GetObject", c -> c.getObjectAsBytes(r -> r.bucket(BUCKET).key(KEY)).response());
    s3("ListObjects", c -> c.listObjects(r -> r.bucket(BUCKET)));
    s3("ListObjectsV2", c -> c.listObjectsV2(r -> r.bucket(BUCKET)));
    s3("ListObjectVersions", c -> c.listObjectVersions(r -> r.bucket(BUCKET)));
    s3("GetBucketLocation", c -> c.getBucketLocation(r -> r.bucket(BUCKET)));
    s3("GetBucketVersioning", c -> c.getBucketVersioning(r -> r.bucket(BUCKET)));
    s3("HeadBucket", c -> c.headBucket(r -> r.bucket(BUCKET)));
    s3("ListBuckets", S3Client::listBuckets);
    s3("ListMultipartUploads", c -> c.listMultipartUploads(r -> r.bucket(BUCKET)));
    rows.add(
        new Row(
            Way.S3,
            "ListParts",
            Kind.ALWAYS_DEFAULT,
            (at, _) ->
                at.s3(
                    c ->
                        c.listParts(
                            r ->
                                r.bucket(BUCKET)
                                    .key(PARTED)
                                    .uploadId(Long.toString(at.upload.id()))))));
  }

  private static long keyVersion(Snapshot snapshot) {
    return snapshot.list(ListQuery.of(BUCKET).prefix(KEY)).objects().getFirst().version();
  }

  private static long newestUpload(Uploads uploads) {
    return uploads.list(BUCKET, "").iterator().next().getUploadsList().getLast().getUploadId();
  }

  private static long pinAndClose(Session session) {
    try (Snapshot snapshot = session.snapshot()) {
      return snapshot.index();
    }
  }

  /** The session must have seen what its stream has. */
  private static long follow(Session session, ChangeStream stream) {
    stream.next(Duration.ZERO);
    return Math.min(session.index(), stream.cursor().index() + stream.lag());
  }

  private static long readChanges(Session session) {
    Cursor start = new Cursor(session.cursor().clusterId(), 1);
    return joined(session.async().readChanges(start, Duration.ZERO)).index();
  }

  private static <T> T joined(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void wire(Kind kind, BiConsumer<Request.Builder, Long> operation) {
    Function<Long, Request.Builder> request =
        pin -> {
          Request.Builder builder = Request.newBuilder();
          operation.accept(builder, pin);
          return builder;
        };
    String name = request.apply(0L).getOperationCase().name();
    rows.add(new Row(Way.NATIVE, name, kind, (at, ask) -> at.wire(ask, request.apply(at.pinId))));
  }

  private void json(String name, Map<String, Object> fields) {
    rows.add(new Row(Way.JSON, name, Kind.IN_SESSION, (at, ask) -> at.json(ask, name, fields)));
  }

  private void pinnedJson(String name, Function<String, Map<String, Object>> fields) {
    rows.add(
        new Row(
            Way.JSON,
            name,
            Kind.PINNED_IN_SESSION,
            (at, ask) -> at.json(ask, name, fields.apply(at.pinText()))));
  }

  private void java(String name, ToLongFunction<Session> read) {
    rows.add(new Row(Way.JAVA, name, Kind.IN_SESSION, (at, ask) -> at.java(ask, read)));
  }

  private void snapshot(String name, ToLongFunction<Snapshot> read) {
    rows.add(
        new Row(
            Way.JAVA,
            "Snapshot." + name,
            Kind.PINNED,
            (at, ask) -> at.java(ask, _ -> read.applyAsLong(at.snapshot))));
  }

  private void s3(String name, Function<S3Client, AwsResponse> read) {
    rows.add(new Row(Way.S3, name, Kind.ALWAYS_DEFAULT, (at, _) -> at.s3(read)));
  }

  private void command(String line, Kind kind) {
    rows.add(new Row(Way.COMMAND, line.split(" ", 2)[0], kind, (at, ask) -> at.command(ask, line)));
  }

  private static Set<String> words(String text) {
    return Set.of(text.split(" "));
  }
}
