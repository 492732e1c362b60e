package quarry.meta.transfer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Tombstones;

/**
 * Finds out what an import needs to know of deleted keys, from tombstones and from the change
 * stream. Thread-safe, except that nothing may overlap {@link #catchUp}.
 */
final class DeletedKeys {
  final OwnExports exports;
  final ForeignRows foreign;
  final DeleteWatch watch;

  /** Whether the cluster's format level has tombstones. */
  final boolean areTracked;

  private final QuarryClient client;
  private final List<LoggedDeletes> streams;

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
      long firstIndex) {
    OwnExports own = new OwnExports(client, buckets, options.revives());
    this.client = client;
    this.exports = own;
    this.areTracked =
        buckets.isEmpty() || hasTombstones(client, buckets.keySet().iterator().next());
    LoggedDeletes sinceFirstRun =
        areTracked || options.revives() || buckets.values().stream().allMatch(own::aloneName)
            ? null
            : new LoggedDeletes(client, firstIndex, buckets, _ -> true);
    this.foreign = new ForeignRows(inputs, options, own, sinceFirstRun);
    this.watch = new DeleteWatch(client.migrations(), this::read);
    this.streams = Stream.of(own.deletes, sinceFirstRun).filter(Objects::nonNull).toList();
  }

  private static boolean hasTombstones(QuarryClient client, String anyBucket) {
    try {
      client.migrations().tombstones(anyBucket, List.of()).join();
      return true;
    } catch (CompletionException e) {
      // The bucket's name is valid, so only a node of 0.3.0 calls the request invalid.
      if (e.getCause() instanceof QuarryException refused
          && (refused.code() == ErrorCode.UPGRADE_REQUIRED
              || refused.code() == ErrorCode.INVALID_ARGUMENT)) {
        return false;
      }
      throw e;
    }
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
    return exports.aloneName(bucket)
        ? exports.vetoOfBucket(name, bucket)
        : foreign.vetoOfBucket(name, trackingOf(name));
  }

  /** Whether the row takes a free key only under the {@link #watch}. */
  boolean needsWatch(Row row) {
    return areTracked && exports.deletes != null && exports.include(row);
  }

  boolean followsStream() {
    return streams.stream().anyMatch(stream -> stream.whyUnknown() == null);
  }

  /** See {@link LoggedDeletes#catchUp}. */
  ImportCounts catchUp() {
    ImportCounts raced = new ImportCounts();
    streams.forEach(stream -> raced.add(stream.catchUp()));
    return raced;
  }
}
