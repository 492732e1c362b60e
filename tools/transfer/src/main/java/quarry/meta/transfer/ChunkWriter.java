package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.UpdateBucket;

/**
 * Stores chunks, one at a time, as many batches in parallel. Storing a chunk again changes nothing,
 * which is what makes an import resumable.
 */
final class ChunkWriter {
  /** Keeps the log busy without crowding out other writers. A request counts for at least 8. */
  private static final int ROWS_IN_FLIGHT = 32_000;

  private static final int MIN_REQUEST_COST = 8;

  /** So many bytes of a bucket's settings count as a row. */
  private static final int ROW_BYTES = 256;

  /** Keeps these reads within what a node queues for its workers. */
  private static final int BUCKET_READ_COST = 250;

  private final AsyncSession cluster;
  private final ClusterAdmin admin;
  private final Consumer<String> onNotice;
  private final ImportChanges changes;
  private final DeletedKeys deletes;
  private final ImportWriter batches;
  private final BucketConfigWriter configs;
  private final Semaphore window = new Semaphore(ROWS_IN_FLIGHT);
  private final Map<String, InputBucket> buckets;
  private final Set<String> knownBuckets = ConcurrentHashMap.newKeySet();

  /** The buckets that were missing, and that somebody else made before the import could. */
  private final Set<String> madeByOthers = ConcurrentHashMap.newKeySet();

  private final Set<String> madeBuckets = ConcurrentHashMap.newKeySet();

  /** See {@link Importer#load}. */
  private final boolean blobsKept;

  /** When the buckets that existed at the start were created, where that was read. */
  private final Map<String, Long> foundCreatedMs = new HashMap<>();

  /** Why each of them is not made again, or why another of its name takes none of its rows. */
  private final Map<String, String> deletedBuckets = new HashMap<>();

  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private ImportCounts tally = new ImportCounts();

  ChunkWriter(
      QuarryClient client,
      SortedInput input,
      ImportOptions options,
      boolean blobsKept,
      DeletedKeys deletes,
      ImportChanges changes,
      Consumer<String> onNotice) {
    this.admin = client.admin();
    this.changes = changes;
    this.onNotice = onNotice;
    this.cluster = client.async();
    this.configs = new BucketConfigWriter(cluster);
    this.buckets = input.buckets;
    this.deletes = deletes;
    this.batches = new ImportWriter(client, options.overwrite(), blobsKept, deletes, this::count);
    this.blobsKept = blobsKept;
  }

  /** Makes the missing buckets that have a row of their own. Returns the rows that it left out. */
  ImportCounts makeBuckets() {
    findDeletedBuckets(buckets.keySet());
    // Below the format level of tombstones, no bucket counts blobs.
    if (!blobsKept && deletes.areTracked) {
      refuseCountedBlobs();
    }
    buckets.forEach(
        (name, bucket) -> {
          if (bucket.row != null && !deletedBuckets.containsKey(name)) {
            makeBucket(name, bucket.createdMs, bucket.config());
          }
        });
    awaitAll();
    if (!madeByOthers.isEmpty()) {
      findDeletedBuckets(madeByOthers);
    }
    ImportCounts leftOut = new ImportCounts();
    buckets.forEach(
        (name, bucket) -> {
          String objection = deletedBuckets.get(name);
          if (objection != null && bucket.row != null) {
            leftOut.unsettled(bucket.row, objection);
          } else if (objection == null && BucketConfigs.shares(bucket.config())) {
            start(BUCKET_READ_COST, () -> configs.prepareSharing(name, bucket.config()));
          }
        });
    awaitAll();
    return leftOut;
  }

  private void refuseCountedBlobs() {
    buckets.forEach(
        (name, bucket) -> {
          if (bucket.namesBlobs && !deletedBuckets.containsKey(name)) {
            start(
                BUCKET_READ_COST,
                () -> configs.requireUncounted(name, knownBuckets.contains(name), bucket.config()));
          }
        });
    awaitAll();
  }

  /** Follows the last chunk. Returns the rows of buckets that keep another owner or settings. */
  ImportCounts finishBuckets() {
    for (String name : batches.heldBack.bucketsLosingBlobs()) {
      if (!deletes.watch.hasBegun(name)) {
        onNotice.accept(
            "After the last import, run 'quarry-meta migration finish %s' to free the blobs that no record needs"
                .formatted(name));
      }
    }
    buckets.forEach(
        (name, bucket) -> {
          Place row = bucket.row;
          if (row != null
              && !BucketConfigs.isEmpty(BucketConfigs.withoutSharing(bucket.config()))
              && !deletedBuckets.containsKey(name)) {
            long createdMs = foundCreatedMs.getOrDefault(name, bucket.createdMs);
            start(
                BUCKET_READ_COST,
                () ->
                    configs
                        .finish(name, createdMs, bucket.config())
                        .thenAccept(same -> countConfig(row, same)));
          }
        });
    awaitAll();
    return takeTally();
  }

  private synchronized void countConfig(Place row, boolean isSame) {
    if (!isSame) {
      tally.unsettled(
          row, "the bucket has been given another owner, quota or setting; see 'update-bucket'");
    }
  }

  /** As with keys, one that is deleted meanwhile is either found or known to be deleted. */
  private void findDeletedBuckets(Set<String> names) {
    Map<String, InputBucket> some = new HashMap<>(buckets);
    some.keySet().retainAll(names);
    Map<String, DeletedKeys.Found> found = new ConcurrentHashMap<>();
    some.forEach((name, bucket) -> start(BUCKET_READ_COST, () -> find(name, bucket, found)));
    awaitAll();
    deletes.catchUp();
    some.forEach(
        (name, bucket) -> {
          String objection =
              knownBuckets.contains(name)
                  ? deletes.vetoOfPresentBucket(name, bucket, found.get(name))
                  : deletes.vetoOfBucket(name, bucket);
          if (objection != null) {
            deletedBuckets.put(name, objection);
          }
        });
    found.forEach((name, bucket) -> foundCreatedMs.put(name, bucket.createdMs()));
  }

  /** Reads a bucket's properties only if the files say when theirs was created. */
  private CompletableFuture<?> find(
      String name, InputBucket bucket, Map<String, DeletedKeys.Found> found) {
    return deletes
        .readBucket(name)
        .thenCompose(
            exists -> {
              if (exists) {
                knownBuckets.add(name);
              }
              return exists && bucket.createdMs != 0 && deletes.areTracked
                  ? cluster
                      .describeBucket(name)
                      .thenAccept(
                          now ->
                              found.put(name, DeletedKeys.Found.of(now.value().toRecord(), bucket)))
                  : CompletableFuture.completedFuture(null);
            });
  }

  /** Returns once every row is durable, left out or, before the last chunk, held back. */
  ImportCounts write(Chunk chunk, boolean isLast) {
    deletedBuckets.forEach(chunk::leaveOut);
    chunk
        .objects
        .keySet()
        .forEach(bucket -> makeBucket(bucket, 0, UpdateBucket.getDefaultInstance()));
    awaitAll();
    watchRevivedBuckets(chunk);
    count(chunk.leftOut);
    if (deletes.followsStream()) {
      // In this order, a key that is deleted meanwhile is either found or known to be deleted.
      inBatches(chunk, this::markFound);
      watchFreeKeys(chunk);
      deletes.catchUp();
    }
    inBatches(chunk, batches::store);
    retryRefused();
    if (isLast || batches.heldBack.isFull()) {
      writeHeldBack();
    }
    deletes.watch.forgetAllBut(batches.heldBack.waiting());
    count(deletes.unguarded.takeBackRaced());
    chunk.objects.forEach((bucket, keys) -> batches.endLeftUploads(bucket, keys, onNotice));
    return takeTally();
  }

  /** Says how far an earlier run has come, and after how many rows the next chunk ends. */
  void follow(ResumePoint earlier, long rows) {
    batches.follow(new EarlierRun(rows <= earlier.rows(), earlier.waiting(), madeBuckets));
  }

  /** The keys of the chunks so far that have yet to be written, and their versions, by bucket. */
  Map<String, Map<String, Long>> waiting() {
    return batches.heldBack.waiting().stream()
        .collect(
            groupingBy(
                HeldBack.Change::bucket,
                toMap(
                    held -> held.key().key().toStringUtf8(), HeldBack.Change::version, Math::max)));
  }

  private void writeHeldBack() {
    batches.holdBack(false);
    for (HeldBack.Batch batch : batches.heldBack.take()) {
      if (batch.isSwap()) {
        batches.swap(batch);
      } else {
        batch
            .keys()
            .forEach((bucket, keys) -> start(keys.size(), () -> batches.store(bucket, keys)));
      }
      awaitAll();
      retryRefused();
    }
    batches.holdBack(true);
  }

  private void inBatches(
      Chunk chunk, BiFunction<String, List<KeyRows>, CompletableFuture<?>> call) {
    chunk.objects.forEach(
        (bucket, keys) -> {
          for (int from = 0; from < keys.size(); from += Limits.BATCH_KEYS) {
            List<KeyRows> some =
                keys.subList(from, Math.min(keys.size(), from + Limits.BATCH_KEYS));
            start(some.size(), () -> call.apply(bucket, some));
          }
        });
    awaitAll();
  }

  private CompletableFuture<?> markFound(String bucket, List<KeyRows> keys) {
    return cluster
        .statMany(bucket, keys.stream().map(key -> key.key().toStringUtf8()).toList())
        .thenAccept(
            found -> {
              for (int i = 0; i < keys.size(); i++) {
                if (found.value().get(i).isPresent()) {
                  keys.set(i, keys.get(i).asFound());
                }
              }
            });
  }

  private void watchFreeKeys(Chunk chunk) {
    Chunk free = new Chunk();
    chunk.objects.forEach(
        (bucket, keys) ->
            keys.stream()
                .filter(key -> !key.found() && key.rows().stream().anyMatch(deletes::needsWatch))
                .forEach(key -> free.add(bucket, key)));
    deletes.watch.prepare(List.copyOf(free.objects.keySet()), onNotice);
    inBatches(free, deletes.watch::note);
  }

  /** In this order, a bucket that is made again is either found here, or fails the puts. */
  private void watchRevivedBuckets(Chunk chunk) {
    List<String> names = new ArrayList<>();
    chunk.objects.forEach(
        (name, keys) -> {
          if (keys.stream()
              .flatMap(key -> key.rows().stream())
              .anyMatch(deletes::needsSameBucket)) {
            names.add(name);
          }
        });
    deletes.watch.prepare(names, onNotice);
    for (String name : names) {
      InputBucket bucket = requireNonNull(buckets.get(name));
      String objection = vetoOfSuccessor(name, bucket);
      if (bucket.row != null && objection != null) {
        deletedBuckets.put(name, objection);
        chunk.leftOut.unsettled(bucket.row, objection);
        batches.heldBack.takeOf(name).forEach(key -> chunk.add(name, key));
        chunk.leaveOut(name, objection);
      }
    }
  }

  private @Nullable String vetoOfSuccessor(String name, InputBucket bucket) {
    if (bucket.createdMs == 0) {
      return null;
    }
    DeletedKeys.Found now =
        DeletedKeys.Found.of(cluster.describeBucket(name).join().value().toRecord(), bucket);
    return now.createdMs() == foundCreatedMs.getOrDefault(name, bucket.createdMs)
        ? null
        : deletes.vetoOfPresentBucket(name, bucket, now);
  }

  private void makeBucket(String bucket, long createdMs, UpdateBucket config) {
    if (knownBuckets.add(bucket)) {
      start(config.getSerializedSize() / ROW_BYTES, () -> create(bucket, createdMs, config));
    }
  }

  /**
   * The cluster is asked only now, since before an upgrade it takes classes that it cannot list.
   */
  private void retryRefused() {
    List<ImportWriter.Refused> refused = batches.takeRefused();
    if (refused.isEmpty()) {
      return;
    }
    ClassAdmission classes = new ClassAdmission(admin, onNotice.andThen(_ -> changes.addClass()));
    ImportCounts leftOut = new ImportCounts();
    // A row can still be refused for the class of the stored record that it is merged with.
    batches.setAsideUnknownClasses(false);
    for (ImportWriter.Refused batch : refused) {
      List<KeyRows> keys = classes.admit(batch.keys(), leftOut);
      if (!keys.isEmpty()) {
        start(keys.size(), () -> batches.store(batch.bucket(), keys));
      }
    }
    awaitAll();
    count(leftOut);
    batches.setAsideUnknownClasses(true);
  }

  private synchronized void count(ImportCounts more) {
    tally.add(more);
    changes.add(more.report());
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
              if (thrown != null) {
                failure.updateAndGet(first -> first == null || isUnknown(thrown) ? thrown : first);
              }
              window.release(cost);
            });
  }

  /** This outranks the failures of other batches, which may say that nothing happened. */
  private static boolean isUnknown(Throwable thrown) {
    return thrown instanceof OutcomeUnknownException
        || thrown.getCause() instanceof OutcomeUnknownException;
  }

  private void awaitAll() {
    window.acquireUninterruptibly(ROWS_IN_FLIGHT);
    window.release(ROWS_IN_FLIGHT);
    if (failure.get() != null) {
      throw new CompletionException(failure.get());
    }
  }

  private CompletableFuture<?> create(String bucket, long createdMs, UpdateBucket config) {
    return configs
        .create(bucket, createdMs, config)
        .thenRun(changes::addBucket)
        .thenRun(() -> madeBuckets.add(bucket))
        .exceptionallyCompose(
            thrown -> {
              if (thrown.getCause() instanceof QuarryException refused
                  && refused.code() == ErrorCode.BUCKET_ALREADY_EXISTS) {
                madeByOthers.add(bucket);
                return CompletableFuture.completedFuture(null);
              }
              return CompletableFuture.failedFuture(thrown);
            });
  }
}
