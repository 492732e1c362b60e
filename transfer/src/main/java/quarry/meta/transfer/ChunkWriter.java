package quarry.meta.transfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Receipt;
import quarry.meta.client.Session;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;

/**
 * Stores chunks, one at a time, as many batches in parallel. Storing a chunk again changes nothing,
 * which is what makes an import resumable.
 *
 * <p>A batch first assumes that its keys are new. If one is not, the batch looks at what is stored,
 * and replaces only what is no newer than its rows, on condition that the etag is still the same.
 */
final class ChunkWriter {
  /** Keeps the log busy without crowding out other writers. A request counts for at least 8. */
  private static final int ROWS_IN_FLIGHT = 32_000;

  private static final int MIN_REQUEST_COST = 8;

  /** A batch starts again when a key changes between its look and its write. */
  private static final int MAX_ROUNDS = 20;

  private final AsyncSession cluster;
  private final boolean overwrite;
  private final Semaphore window = new Semaphore(ROWS_IN_FLIGHT);
  private final Set<String> knownBuckets = new HashSet<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final LongAdder written = new LongAdder();
  private final LongAdder unchanged = new LongAdder();
  private final LongAdder superseded = new LongAdder();

  ChunkWriter(Session session, boolean overwrite) {
    this.cluster = session.async();
    this.overwrite = overwrite;
  }

  /** Returns once every row is durable. */
  ImportReport write(Chunk chunk) {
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
                .forEach(rows -> start(rows.size(), () -> store(bucket, rows))));
    awaitAll();
    return new ImportReport(
        written.sumThenReset(), unchanged.sumThenReset(), superseded.sumThenReset(), 0);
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
    return succeeded(
        cluster.createBucket(bucket, Instant.ofEpochMilli(createdMs)),
        Set.of(ErrorCode.BUCKET_ALREADY_EXISTS));
  }

  private CompletableFuture<?> store(String bucket, List<Put> rows) {
    List<PutOp> puts =
        rows.stream().map(ChunkWriter::toOp).map(op -> overwrite ? op : op.ifAbsent()).toList();
    return attempt(bucket, rows, new Plan(puts, 0, 0), 1);
  }

  /** The puts for a batch of rows, and how many rows need none. */
  private record Plan(List<PutOp> puts, int unchanged, int superseded) {}

  private CompletableFuture<Void> attempt(String bucket, List<Put> rows, Plan plan, int round) {
    Set<ErrorCode> retried =
        round < MAX_ROUNDS
            ? Set.of(ErrorCode.PRECONDITION_FAILED, ErrorCode.NO_SUCH_KEY)
            : Set.of();
    CompletableFuture<Boolean> stored =
        plan.puts.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : succeeded(cluster.batch(bucket, plan.puts), retried);
    return stored.thenCompose(
        done -> {
          if (!done) {
            List<String> keys =
                rows.stream().map(row -> row.getRecord().getKey().toStringUtf8()).toList();
            return cluster
                .statMany(bucket, keys)
                .thenCompose(found -> attempt(bucket, rows, plan(rows, found.value()), round + 1));
          }
          written.add(plan.puts.size());
          unchanged.add(plan.unchanged);
          superseded.add(plan.superseded);
          return CompletableFuture.completedFuture(null);
        });
  }

  private static Plan plan(List<Put> rows, List<Optional<ObjectInfo>> stored) {
    List<PutOp> puts = new ArrayList<>();
    int same = 0;
    for (int i = 0; i < rows.size(); i++) {
      ObjectRecord present = stored.get(i).map(ObjectInfo::record).orElse(null);
      if (present == null) {
        puts.add(toOp(rows.get(i)).ifAbsent());
        continue;
      }
      Put row = StoredRows.completed(rows.get(i), present);
      if (StoredRows.addsNothing(row, present)) {
        same++;
      } else if (Chunk.isAtLeastAsNew(row, present)) {
        puts.add(toOp(row).ifMatch(present.getEtag()));
      }
    }
    return new Plan(puts, same, rows.size() - same - puts.size());
  }

  private static PutOp toOp(Put row) {
    PutOp put = PutOp.of(row.getRecord());
    return row.getKeepModified()
        ? put.modified(Instant.ofEpochMilli(row.getRecord().getModifiedMs()))
        : put;
  }

  /** Turns the given errors into false. */
  private static CompletableFuture<Boolean> succeeded(
      CompletableFuture<Receipt> write, Set<ErrorCode> expected) {
    return write.handle(
        (_, thrown) -> {
          if (thrown == null
              || (thrown instanceof QuarryException refused && expected.contains(refused.code()))) {
            return thrown == null;
          }
          throw new CompletionException(thrown);
        });
  }
}
