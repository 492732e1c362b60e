package quarry.meta.transfer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Receipt;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Tombstones;
import quarry.meta.protocol.wire.UpdateBucket;

/**
 * Finds out what an import needs to know of deleted keys, from tombstones and from the change
 * stream. Thread-safe, except that nothing may overlap {@link #catchUp}.
 */
final class DeletedKeys {
  private static final String UNGUARDED =
      "below format level 3, the import could bring back a key that a client deletes while it runs;"
          + " run 'quarry-meta upgrade' first, or stop all other writers of these buckets and add"
          + " --writers-stopped";

  private static final String ANOTHER_BUCKET =
      " may have been removed and made again, and its owner, quotas, settings or"
          + " countBlobs differ from the file's; if it is meant to take these rows, give it the"
          + " same with 'update-bucket'";

  /** A bucket in the cluster, and whether it has the properties of the files' bucket. */
  record Found(long createdMs, boolean hasConfig, boolean isAlike) {
    static Found of(BucketRecord present, InputBucket bucket) {
      UpdateBucket has = BucketConfigs.withoutMark(BucketConfigs.of(present));
      UpdateBucket had = BucketConfigs.withoutMark(bucket.config());
      return new Found(present.getCreatedMs(), present.hasConfig(), has.equals(had));
    }
  }

  final OwnExports exports;
  final ForeignRows foreign;
  final DeleteWatch watch;
  final ListingMarks listings;
  final UnguardedPuts unguarded;

  /** Whether rows take keys that were deleted. */
  final boolean revives;

  /** Whether the cluster's format level has tombstones. */
  final boolean areTracked;

  /**
   * Why no row may take a free key, or null. Without tombstones, no condition of a put fails for a
   * key that was written and deleted after the stream was read.
   */
  final @Nullable String vetoOfFreeKeys;

  private final QuarryClient client;
  private final List<LoggedDeletes> streams;
  private final @Nullable LoggedDeletes sinceFirstRun;

  /** Each bucket's, as it was last read. A put that rests on it fails if it has changed. */
  private final Map<String, DeleteTracking> tracking = new ConcurrentHashMap<>();

  /**
   * @param firstIndex the log's index before the import's first run
   */
  DeletedKeys(
      QuarryClient client,
      List<Input> inputs,
      Map<String, InputBucket> buckets,
      ImportOptions options,
      long firstIndex,
      OwnMigrations migrations) {
    this.client = client;
    this.revives = options.revives();
    this.areTracked =
        buckets.isEmpty()
            || client.migrations().tracking(buckets.keySet().iterator().next()).isPresent();
    OwnExports own = new OwnExports(client, buckets, options.revives(), areTracked);
    this.exports = own;
    this.vetoOfFreeKeys =
        areTracked || options.revives() || options.writersStopped() ? null : UNGUARDED;
    this.unguarded = new UnguardedPuts(client);
    this.sinceFirstRun =
        areTracked || options.revives() || buckets.values().stream().allMatch(own::aloneName)
            ? null
            : new LoggedDeletes(client, firstIndex, buckets, _ -> true, OptionalLong.empty());
    this.foreign = new ForeignRows(inputs, options, own, sinceFirstRun);
    this.watch = new DeleteWatch(migrations, this::read);
    this.listings = new ListingMarks(client, buckets);
    this.streams = Stream.of(own.deletes, sinceFirstRun).filter(Objects::nonNull).toList();
  }

  /** Reads whether a bucket exists, and its {@link #trackingOf}. */
  CompletableFuture<Boolean> readBucket(String bucket) {
    return areTracked
        ? read(bucket, List.of()).thenApply(Tombstones::getBucketExists)
        : client.async().statBucket(bucket).thenApply(found -> found.isPresent());
  }

  /** Reads some keys' tombstones. The result is empty unless deletes {@link #areTracked}. */
  CompletableFuture<Tombstones> read(String bucket, List<String> keys) {
    if (!areTracked) {
      return CompletableFuture.completedFuture(Tombstones.getDefaultInstance());
    }
    return client
        .migrations()
        .tombstones(bucket, keys)
        .thenApply(
            found -> {
              tracking.put(bucket, found.getTracking());
              return found;
            });
  }

  DeleteTracking trackingOf(String bucket) {
    return tracking.getOrDefault(bucket, DeleteTracking.getDefaultInstance());
  }

  /** Returns why a missing bucket may not be made, or null. */
  @Nullable String vetoOfBucket(String name, InputBucket bucket) {
    String objection =
        exports.aloneName(bucket)
            ? exports.vetoOfBucket(name, bucket)
            : foreign.vetoOfBucket(name, trackingOf(name));
    // A bucket that this import made and left empty could not be filled by the next one.
    return objection == null ? vetoOfFreeKeys : objection;
  }

  /**
   * Returns why a bucket that exists may take none of the rows, or null. If it may be a later
   * bucket of the name, it must already have the properties that the rows' bucket had.
   *
   * @param present null if the rows do not say when their bucket was created
   */
  @Nullable String vetoOfPresentBucket(String name, InputBucket bucket, @Nullable Found present) {
    boolean isOwn = exports.aloneName(bucket);
    if ((revives && !isOwn) || (present != null && present.createdMs == bucket.createdMs)) {
      return null;
    }
    String removal = isOwn ? exports.removalOfBucket(name, bucket) : null;
    if (removal != null || present == null) {
      return removal;
    }
    // Rows from elsewhere are meant for another bucket than theirs, and replace no property.
    boolean mayMislead =
        isOwn
            || (!present.hasConfig()
                && trackingOf(name).getState() == DeleteTracking.State.UNTRACKED);
    return mayMislead && !present.isAlike ? "the bucket " + name + ANOTHER_BUCKET : null;
  }

  /** Whether the row takes a free key only under the {@link #watch}. */
  boolean needsWatch(Row row) {
    return areTracked && exports.deletes != null && exports.include(row);
  }

  /** Whether the row ignores deletes, and needs the {@link #watch} only to stay in its bucket. */
  boolean needsSameBucket(Row row) {
    return areTracked && revives && exports.include(row);
  }

  /** Must be told of each row that has taken a free key. */
  void onTaken(String bucket, Row row, Receipt receipt) {
    LoggedDeletes log = exports.include(row) ? exports.deletes : sinceFirstRun;
    if (!areTracked && log != null) {
      unguarded.note(bucket, row, receipt, log);
    }
  }

  boolean followsStream() {
    return streams.stream().anyMatch(stream -> stream.whyUnknown() == null);
  }

  /** See {@link LoggedDeletes#catchUp}. */
  void catchUp() {
    streams.forEach(LoggedDeletes::catchUp);
  }
}
