package quarry.meta.client;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;

/**
 * Blocking reads and writes, and the highest log index that they have seen. A read never reflects
 * less than a call of the same session that had finished before it began. Thread-safe, and cheap: a
 * session holds no connection and needs no closing.
 *
 * <p>Reads are linearizable unless {@link #withMaxStaleness} is used. A write that is retried takes
 * effect once. Calls throw {@link QuarryException}. The {@code with} methods and {@link #at} return
 * views that share the session's index.
 */
public sealed class Session permits QuarryClient {
  final Scope scope;
  private final AsyncSession async;

  Session(Scope scope) {
    this.scope = scope;
    this.async = new AsyncSession(scope);
  }

  /** The same calls without blocking. */
  public AsyncSession async() {
    return async;
  }

  /** The calls for importing a bucket that is in use. */
  public Migrations migrations() {
    return new Migrations(scope);
  }

  /** The calls for multipart uploads. */
  public Uploads uploads() {
    return new Uploads(scope, 0);
  }

  /** The reads of old versions and delete markers. */
  public Versions versions() {
    return new Versions(scope, 0);
  }

  /** A view whose reads may miss writes up to this old, and so need not wait for the voters. */
  public Session withMaxStaleness(Duration bound) {
    if (bound.isNegative()) {
      throw new IllegalArgumentException("Staleness must not be negative: " + bound);
    }
    return new Session(
        scope.withMaxStalenessMs((int) Math.min(Integer.MAX_VALUE, bound.toMillis())));
  }

  /** A view whose calls give up after this long, retries included. */
  public Session withTimeout(Duration timeout) {
    return new Session(scope.withTimeout(timeout));
  }

  /** A view whose reads go only to the node at {@code host:port}. Writes still go to the leader. */
  public Session at(String address) {
    Addresses.parse(address);
    return new Session(scope.at(address));
  }

  /** A view whose reads report the first refusal or lost connection. */
  public Session withoutRetries() {
    return new Session(scope.withoutRetries());
  }

  /**
   * A view whose reads of objects, versions, uploads and parts fail with PRECONDITION_FAILED unless
   * the bucket is {@linkplain BucketUpdate#complete marked complete} at the index that they read.
   * Its snapshots' scans, which span buckets, fail with INVALID_ARGUMENT. Needs format level 3.
   */
  public Session requiringCompleteBuckets() {
    return new Session(scope.requiringCompleteBuckets(true));
  }

  /**
   * A view for a program that knows that records may share blobs, and so frees only what a change's
   * {@code frees} names. In a bucket that {@linkplain BucketDetails#usesObjectModel needs it},
   * other views are refused changes, whole records of a snapshot, and displaced records. They are
   * also refused a write that removes or replaces a record with parts or a counted blob, so this
   * view must move an object only by a rename or a copy.
   */
  public Session withObjectModel() {
    return new Session(scope.withObjectModel());
  }

  /**
   * The same, for a program that passes records on to one which may know no old versions. In a
   * bucket that keeps them, it is refused scans, whole records of a snapshot's listing of objects,
   * and displaced records.
   */
  public Session withObjectModelButNoVersions() {
    return new Session(scope.withObjectModelButNoVersions());
  }

  /** The highest log index that this session has seen. */
  public long index() {
    return scope.index().get();
  }

  /** This session's position, for {@link QuarryClient#resume} in any process. */
  public Cursor cursor() {
    return scope.cursor();
  }

  /** Looks up one key. A missing bucket is an error, and a missing key is not. */
  public Lookup stat(String bucket, String key) {
    return scope.await(() -> async.stat(bucket, key));
  }

  /** Looks up as many as 1,000 keys at one index. The results are in the order of the keys. */
  public Indexed<List<Optional<ObjectInfo>>> statMany(String bucket, List<String> keys) {
    return scope.await(() -> async.statMany(bucket, keys));
  }

  /** Fetches one page. */
  public ListPage list(ListQuery query) {
    // A page takes as long to decode as a hundred stats, which would wait for it on an I/O thread.
    Reply page = scope.await(() -> async.list(query, (reply, from) -> reply));
    try {
      return PageCollector.pageOf(page);
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }

  /** Walks all pages. Writes may fall between them; {@link #snapshot} prevents that. */
  public Listing listAll(ListQuery query) {
    return new Listing(query, this::list);
  }

  /** Adds up the objects under a prefix, at one index. The timeout applies to each page. */
  public Summary summarize(String bucket, String prefix) {
    return Summaries.atOneIndex(scope, bucket, prefix);
  }

  public Optional<BucketInfo> statBucket(String bucket) {
    return scope.await(() -> async.statBucket(bucket));
  }

  /** As {@link #statBucket}, with the index that the answer reflects. */
  public Indexed<Optional<BucketInfo>> statBucketWithIndex(String bucket) {
    return scope.await(() -> async.statBucketWithIndex(bucket));
  }

  /** Returns a bucket's id, owner, quotas, settings and totals. Fails with NO_SUCH_BUCKET. */
  public Indexed<BucketDetails> describeBucket(String bucket) {
    return scope.await(() -> async.describeBucket(bucket));
  }

  /** Fetches every bucket whose name begins with the prefix, in order. */
  public List<BucketInfo> listBuckets(String prefix) {
    return listBucketsWithIndex(prefix).value();
  }

  /** As {@link #listBuckets}, with the index that the list reflects. */
  public Indexed<List<BucketInfo>> listBucketsWithIndex(String prefix) {
    return Buckets.list(scope, prefix);
  }

  /**
   * Names the buckets that are marked complete, but not {@linkplain BucketDetails#isProved proved}.
   */
  public List<String> bucketsWithUnprovedMarks() {
    return Buckets.withUnprovedMarks(scope);
  }

  /** Returns the index that a read would reflect now. */
  public long readIndex() {
    return scope.await(async::readIndex);
  }

  /** Holds the namespace still at one index, on one node, until the snapshot is closed. */
  public Snapshot snapshot() {
    return snapshot(1);
  }

  /** As {@link #snapshot()}, divided into at most this many ranges for parallel scans. */
  public Snapshot snapshot(int ranges) {
    return snapshot(ranges, Duration.ZERO);
  }

  /** As {@link #snapshot(int)}, kept for this long when unused: up to ten minutes, and not one. */
  public Snapshot snapshot(int ranges, Duration lease) {
    return scope.await(() -> Snapshot.open(scope, OpenPin.newBuilder(), ranges, lease));
  }

  /**
   * As {@link #snapshot(int)}, with up to 64 ranges that divide one prefix. Fails with
   * NO_SUCH_BUCKET.
   */
  public Snapshot snapshot(String bucket, String prefix, int ranges) {
    return snapshot(bucket, prefix, ranges, Duration.ZERO);
  }

  /** The same, with a lease as in {@link #snapshot(int, Duration)}. */
  public Snapshot snapshot(String bucket, String prefix, int ranges, Duration lease) {
    OpenPin.Builder request = OpenPin.newBuilder().setBucket(bucket).setPrefix(Utf8.encode(prefix));
    return scope.await(() -> Snapshot.open(scope, request, ranges, lease));
  }

  /** Takes up a snapshot by its {@link Snapshot#token}. Its calls tell whether it has been lost. */
  public Snapshot resumeSnapshot(String token) {
    return Snapshot.parse(scope, token);
  }

  /** Follows every change after the cursor. */
  public ChangeStream changesAfter(Cursor cursor) {
    return new ChangeStream(scope, cursor, ReadChanges.newBuilder());
  }

  /**
   * Follows the changes to the objects under a prefix. With an empty prefix, the stream also has
   * the bucket's creation and deletion. The bucket need not exist.
   */
  public ChangeStream changesAfter(Cursor cursor, String bucket, String prefix) {
    return new ChangeStream(
        scope, cursor, ReadChanges.newBuilder().setBucket(bucket).setPrefix(Utf8.encode(prefix)));
  }

  /**
   * Returns the cursor just before the first change that was logged at or after a time, or the
   * log's end if there is none yet. Fails with CURSOR_COMPACTED if no node's log goes back that
   * far.
   */
  public Cursor cursorAt(Instant time) {
    ReadChanges.Builder search =
        ReadChanges.newBuilder().setSinceMs(time.toEpochMilli()).setCursorOnly(true);
    return Cursor.of(
        scope
            .await(
                () ->
                    async.readChanges(
                        Cursor.ANYWHERE,
                        search,
                        Duration.ZERO,
                        (reply, from) -> ChangePage.parseFrom(reply.getBody())))
            .getCursor());
  }

  /**
   * As {@link #changesAfter}, with all that an exact copy needs: entries that only advance the
   * log's time, the log's count and digest after each, settings, and buckets' creation times. Needs
   * a credential for every bucket.
   */
  public ChangeStream fullEntriesAfter(Cursor cursor) {
    return new ChangeStream(scope, cursor, ReadChanges.newBuilder().setFullEntries(true));
  }

  /** Status, membership and leadership, under this view's timeout. */
  public ClusterAdmin admin() {
    return new ClusterAdmin(scope);
  }

  /** Fails with BUCKET_ALREADY_EXISTS or INVALID_BUCKET_NAME. */
  public Receipt createBucket(String bucket) {
    return scope.await(() -> async.createBucket(bucket));
  }

  /** Changes a bucket's settings. Fails with NO_SUCH_BUCKET, and needs format level 3. */
  public Receipt updateBucket(String bucket, BucketUpdate update) {
    return scope.await(() -> async.updateBucket(bucket, update));
  }

  /** Creates a bucket that has its owner, quotas and settings from the start. */
  public Receipt createBucket(String bucket, BucketUpdate initial) {
    return scope.await(() -> async.createBucket(bucket, initial));
  }

  /** Fails with BUCKET_NOT_EMPTY. */
  public Receipt deleteBucket(String bucket) {
    return scope.await(() -> async.deleteBucket(bucket));
  }

  public Receipt put(String bucket, PutOp put) {
    return scope.await(() -> async.put(bucket, put));
  }

  /** Succeeds on a missing key. */
  public Receipt delete(String bucket, String key) {
    return delete(bucket, DeleteOp.of(key));
  }

  public Receipt delete(String bucket, DeleteOp delete) {
    return scope.await(() -> async.delete(bucket, delete));
  }

  /** Moves an object atomically, replacing the target. Fails with NO_SUCH_KEY. */
  public Receipt rename(String bucket, String key, String to) {
    return scope.await(() -> async.rename(bucket, key, to));
  }

  public Receipt rename(String bucket, RenameOp rename) {
    return scope.await(() -> async.rename(bucket, rename));
  }

  /** Moves an object atomically, but fails with PRECONDITION_FAILED if the target exists. */
  public Receipt renameIfAbsent(String bucket, String key, String to) {
    return scope.await(() -> async.renameIfAbsent(bucket, key, to));
  }

  /** Copies an object into this bucket, sharing its blobs. Fails with NO_SUCH_KEY. */
  public Receipt copy(String bucket, CopyOp copy) {
    return scope.await(() -> async.copy(bucket, copy));
  }

  /** Replaces an object's attributes, and keeps its time. Fails with NO_SUCH_KEY. */
  public Receipt patch(String bucket, PatchOp patch) {
    return scope.await(() -> async.patch(bucket, patch));
  }

  /**
   * Applies up to 1,000 operations on distinct keys, {@linkplain Op#in of any buckets}: all or
   * none.
   */
  public Receipt batch(String bucket, List<? extends Op> ops) {
    return scope.await(() -> async.batch(bucket, ops));
  }

  /** Puts, deletes or renames, and tells what that displaced, so that its data can be freed. */
  public Displaced writeReturningPrevious(String bucket, Op op) {
    return scope.await(() -> async.writeReturningPrevious(bucket, op));
  }

  /** As {@link #batch}, and tells what each operation displaced. */
  public Displaced batchReturningPrevious(String bucket, List<? extends Op> ops) {
    return scope.await(() -> async.batchReturningPrevious(bucket, ops));
  }
}
