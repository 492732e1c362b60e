package quarry.meta.cli;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.protocol.wire.Versioning;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.S3Response;

/**
 * Checks, through a store's own endpoint, that an object of one bucket exists exactly when its
 * record does.
 *
 * <p>It writes only {@link #KEY}, and deletes only an empty object of its own content type. So it
 * harms no object, and the next run can remove what a killed one left.
 */
final class StoreProof {
  /** Hadoop, Spark and pyarrow pass over names that begin with a dot. */
  static final String KEY = ".quarry-meta-proof";

  static final String CONTENT_TYPE = "application/x-quarry-meta-proof";

  /** Only nodes send it. They would pass the proof, whatever the store does. */
  private static final String NODES_HEADER = "x-quarry-index";

  private static final String OWN_INDEX = ", so it keeps an index of its own";

  /** The bucket has not been proved, for the reason in the message. */
  static final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failure(String reason) {
      super(reason, null, false, false);
    }
  }

  private final Session records;
  private final S3Client store;
  private final String bucket;

  StoreProof(Session records, S3Client store, String bucket) {
    // The only record that this deletes is its own, whose blobs the store frees by the stream.
    this.records = records.withObjectModel();
    this.store = store;
    this.bucket = bucket;
  }

  /** Returns only if the store passes. */
  void run() {
    try {
      prove();
    } catch (S3Exception e) {
      throw new Failure("the store refused a call: " + e.getMessage());
    } catch (QuarryException e) {
      throw e.isQuotaExceeded()
          ? new Failure("the proof needs room for one object within the quota")
          : e;
    }
  }

  private void prove() {
    removeLeftovers();
    try {
      followAddedRecord();
      followStoresOwnWrite();
    } catch (Failure | S3Exception e) {
      removeLeftovers();
      removeVersions();
      throw e;
    }
    removeVersions();
  }

  /** They would keep a versioned bucket from ever being empty. If any is another's, all stay. */
  private void removeVersions() {
    if (records.describeBucket(bucket).value().versioning() == Versioning.UNVERSIONED) {
      return;
    }
    List<ObjectVersion> all =
        records.versions().list(ListQuery.of(bucket).prefix(KEY).fullRecords()).versions().stream()
            .filter(each -> each.key().equals(KEY))
            .toList();
    if (!all.isEmpty()
        && all.stream()
            .allMatch(
                each ->
                    each.isDeleteMarker()
                        || isOurs(each.object().contentType(), each.object().size()))) {
      records.batch(
          bucket, all.stream().<Op>map(each -> DeleteOp.of(KEY).versionId(each.id())).toList());
    }
  }

  private static boolean isOurs(String contentType, Long size) {
    return CONTENT_TYPE.equals(contentType) && Objects.equals(size, 0L);
  }

  private void followAddedRecord() {
    String etag = UUID.randomUUID().toString().replace("-", "");
    long version =
        records.put(bucket, PutOp.of(KEY, 0, etag).contentType(CONTENT_TYPE).ifAbsent()).version();
    requireShown(Optional.of(etag), "does not show a record that was added here" + OWN_INDEX);
    records.delete(bucket, DeleteOp.of(KEY).ifVersion(version));
    requireShown(Optional.empty(), "still shows a record that was removed here" + OWN_INDEX);
  }

  /** A store that only falls back on the records passes the first step, and fails this one. */
  private void followStoresOwnWrite() {
    fromStore(
        () ->
            store.putObject(
                put -> put.bucket(bucket).key(KEY).contentType(CONTENT_TYPE).ifNoneMatch("*"),
                RequestBody.empty()));
    if (!removeRecord()) {
      throw new Failure("the store acknowledged a put that has no record here");
    }
    requireShown(
        Optional.empty(), "still shows its own object after the record was removed" + OWN_INDEX);
  }

  private void requireShown(Optional<String> etag, String otherwise) {
    require(
        etag, "HEAD", otherwise, ifFound(this::head).map(found -> String.valueOf(found.eTag())));
    require(etag, "GET", otherwise, ifFound(this::get).map(found -> String.valueOf(found.eTag())));
    List<S3Object> page =
        fromStore(() -> store.listObjectsV2(list -> list.bucket(bucket).prefix(KEY).maxKeys(1)))
            .contents();
    require(
        etag,
        "listing",
        otherwise,
        page.stream()
            .filter(each -> KEY.equals(each.key()))
            .findAny()
            .map(each -> String.valueOf(each.eTag())));
  }

  private static void require(
      Optional<String> etag, String call, String otherwise, Optional<String> shown) {
    if (!shown.map(quoted -> quoted.replace("\"", "")).equals(etag)) {
      throw new Failure("the store's " + call + " " + otherwise);
    }
  }

  private void removeLeftovers() {
    removeRecord();
    ifFound(this::head)
        .ifPresent(
            object -> {
              requireOurs(object.contentType(), object.contentLength());
              fromStore(() -> store.deleteObject(delete -> delete.bucket(bucket).key(KEY)));
            });
  }

  /** Returns whether there was one. */
  private boolean removeRecord() {
    Optional<ObjectInfo> found = records.stat(bucket, KEY).object();
    found.ifPresent(
        record -> {
          requireOurs(record.contentType(), record.size());
          records.delete(bucket, DeleteOp.of(KEY).ifVersion(record.version()));
        });
    return found.isPresent();
  }

  private static void requireOurs(String contentType, Long size) {
    if (!isOurs(contentType, size)) {
      throw new Failure("the key " + KEY + " is reserved for the proof, but holds an object");
    }
  }

  private HeadObjectResponse head() {
    return fromStore(() -> store.headObject(head -> head.bucket(bucket).key(KEY)));
  }

  private GetObjectResponse get() {
    return fromStore(
        () -> store.getObject(get -> get.bucket(bucket).key(KEY), (response, _) -> response));
  }

  private static <T extends S3Response> T fromStore(Supplier<T> call) {
    T response = call.get();
    requireStore(response.sdkHttpResponse());
    return response;
  }

  private static <T> Optional<T> ifFound(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (S3Exception e) {
      if (e.statusCode() != 404) {
        throw e;
      }
      requireStore(e.awsErrorDetails().sdkHttpResponse());
      return Optional.empty();
    }
  }

  private static void requireStore(SdkHttpResponse response) {
    if (response.firstMatchingHeader(NODES_HEADER).isPresent()) {
      throw new IllegalArgumentException(
          "a node of quarry-meta answered for the store; give the store's own address, and not a"
              + " node's or the proxy's");
    }
  }
}
