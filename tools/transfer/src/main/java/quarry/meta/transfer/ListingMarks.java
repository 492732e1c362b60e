package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.ListingMark;

/**
 * Carries files' times from one import to the next, in each bucket's {@link ListingMark}.
 * Thread-safe.
 */
final class ListingMarks {
  private record Raise(long fromMs, long toMs) {}

  private final QuarryClient client;
  private final Map<String, InputBucket> buckets;
  private final Map<String, CompletableFuture<?>> writes = new ConcurrentHashMap<>();
  private final Map<String, Raise> raised = new ConcurrentHashMap<>();

  ListingMarks(QuarryClient client, Map<String, InputBucket> buckets) {
    this.buckets = buckets;
    this.client = client;
  }

  /**
   * Must end before a row is stored or confirmed, so that whoever finds its record finds the mark.
   */
  CompletableFuture<?> raise(String bucket) {
    long timeMs = requireNonNull(buckets.get(bucket)).listedMs;
    return timeMs == 0
        ? CompletableFuture.completedFuture(null)
        : writes.computeIfAbsent(bucket, _ -> write(bucket, timeMs));
  }

  private CompletableFuture<?> write(String bucket, long timeMs) {
    // A mistyped year must not put every later change in doubt.
    Instant given = Instant.ofEpochMilli(timeMs);
    Instant time = Age.isInFuture(given) ? Instant.now() : given;
    return read(bucket)
        .thenCompose(
            fromMs -> {
              raised.put(bucket, new Raise(fromMs, time.toEpochMilli()));
              DeleteOp raise = DeleteOp.of(ListingMark.KEY).asMarker(time).ifAbsent();
              return client.async().batch(bucket, List.of(raise));
            });
  }

  /** Returns the mark, or 0, without this import's files, which are judged key by key. Blocks. */
  long ofOthers(String bucket) {
    long timeMs = Calls.await(read(bucket));
    Raise own = raised.get(bucket);
    return own != null && own.toMs == timeMs ? own.fromMs : timeMs;
  }

  private CompletableFuture<Long> read(String bucket) {
    return client
        .migrations()
        .tombstones(bucket, List.of(ListingMark.KEY))
        .thenApply(found -> found.getTombstones(0).getTimeMs());
  }
}
