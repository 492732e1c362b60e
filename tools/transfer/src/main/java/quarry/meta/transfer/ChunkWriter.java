package quarry.meta.transfer;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Stores chunks, one at a time, as many batches in parallel. Storing a chunk again changes nothing,
 * which is what makes an import resumable.
 */
final class ChunkWriter {
  /** Keeps the log busy without crowding out other writers. A request counts for at least 8. */
  private static final int ROWS_IN_FLIGHT = 32_000;

  private static final int MIN_REQUEST_COST = 8;

  private final AsyncSession cluster;
  private final ClusterAdmin admin;
  private final Consumer<String> onNotice;
  private final ImportWriter batches;
  private final Semaphore window = new Semaphore(ROWS_IN_FLIGHT);
  private final Set<String> knownBuckets = new HashSet<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private ImportCounts tally = new ImportCounts();

  ChunkWriter(QuarryClient client, boolean overwrite, Consumer<String> onNotice) {
    this.admin = client.admin();
    this.onNotice = onNotice;
    this.cluster = client.async();
    this.batches = new ImportWriter(cluster, overwrite, this::count);
  }

  /** Returns once every row is durable, or has been left out. */
  ImportCounts write(Chunk chunk) {
    for (String bucket : chunk.objects.keySet()) {
      if (knownBuckets.add(bucket)) {
        start(1, () -> create(bucket, chunk.createdMs.getOrDefault(bucket, 0L)));
      }
    }
    awaitAll();
    chunk.objects.forEach(
        (bucket, keys) ->
            keys.values().stream()
                .gather(Gatherers.windowFixed(Math.clamp(keys.size(), 1, Limits.BATCH_KEYS)))
                .forEach(rows -> start(rows.size(), () -> batches.store(bucket, rows))));
    awaitAll();
    retryRefused();
    return takeTally();
  }

  /**
   * The cluster is asked only now, since before an upgrade it takes classes that it cannot list.
   */
  private void retryRefused() {
    List<ImportWriter.Refused> refused = batches.takeRefused();
    if (refused.isEmpty()) {
      return;
    }
    ClassAdmission classes = new ClassAdmission(admin, onNotice);
    ImportCounts leftOut = new ImportCounts();
    // A row can still be refused for the class of the stored record that it is merged with.
    batches.setAsideUnknownClasses(false);
    for (ImportWriter.Refused batch : refused) {
      List<Chunk.Entry> rows = classes.admit(batch.rows(), leftOut);
      if (!rows.isEmpty()) {
        start(rows.size(), () -> batches.store(batch.bucket(), rows));
      }
    }
    awaitAll();
    count(leftOut);
    batches.setAsideUnknownClasses(true);
  }

  private synchronized void count(ImportCounts more) {
    tally.add(more);
  }

  private synchronized ImportCounts takeTally() {
    ImportCounts full = tally;
    tally = new ImportCounts();
    return full;
  }

  private void start(int rows, Supplier<CompletableFuture<?>> call) {
    int cost = Math.max(MIN_REQUEST_COST, rows);
    if (failure.get() != null) {
      return;
    }
    window.acquireUninterruptibly(cost);
    call.get()
        .whenComplete(
            (_, thrown) -> {
              failure.compareAndSet(null, thrown);
              window.release(cost);
            });
  }

  private void awaitAll() {
    window.acquireUninterruptibly(ROWS_IN_FLIGHT);
    window.release(ROWS_IN_FLIGHT);
    if (failure.get() != null) {
      throw new CompletionException(failure.get());
    }
  }

  private CompletableFuture<?> create(String bucket, long createdMs) {
    return cluster
        .createBucket(bucket, Instant.ofEpochMilli(createdMs))
        .exceptionallyCompose(
            thrown ->
                thrown instanceof QuarryException refused
                        && refused.code() == ErrorCode.BUCKET_ALREADY_EXISTS
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(thrown));
  }
}
