package quarry.meta.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Versioning;

/**
 * Loads files into a cluster in bounded memory. It reads and sorts all of them first, since any row
 * may supersede any other. Then it stores chunks of keys in order. It keeps no state between runs:
 * what an earlier run or a client has done is known from the cluster alone.
 */
public final class Importer {
  /** What this run has made of the first so many rows. */
  private record Progress(long rows, ImportReport report) {}

  /** Enough to show why a chunk had too many bad rows. The next run meets them all again. */
  private static final int NOTICES_AT_STOP = 1000;

  private final List<Input> inputs;
  private final ImportChanges changes = new ImportChanges();
  private final ImportOptions options;
  private final Observer observer;

  /** Finds every input, so that a missing one is reported before anything is stored. */
  public Importer(List<Path> files, ImportOptions options, Observer observer) throws IOException {
    this.options = options;
    this.observer = observer;
    List<Source> sources = Source.resolveAll(files, options, observer);
    sources.forEach(source -> source.requireClasses(options));
    this.inputs = Source.inputsOf(sources);
  }

  /**
   * Reads every row and stores none.
   *
   * @param scratch has room for the sorted rows
   */
  public ImportReport check(Path scratch) throws IOException {
    try (SortedInput input = new SortedInput(scratch)) {
      InputReader.read(
          inputs, options, observer, input, UnaryOperator.identity(), RowDecoder.History.CHECKED);
      ImportReport report = input.dropped();
      for (SortedKeys keys = input.keys().inSlices(); keys.hasMore(); ) {
        ImportCounts tally = settleAlone(keys.next());
        tally.notices().forEach(observer::onNotice);
        report = report.plus(tally.report());
      }
      return report;
    }
  }

  /** Counts the rows as if each key's winner had its effect. */
  private ImportCounts settleAlone(Chunk chunk) {
    ImportCounts tally = chunk.leftOut;
    for (List<KeyRows> keys : chunk.objects.values()) {
      for (KeyRows key : keys) {
        if (key.needsVersions()) {
          key.counted().forEach(row -> tally.stored(row.state()));
          continue;
        }
        Settlement settlement =
            Settlement.of(null, key, Settlement.Evidence.NONE, options.overwrite());
        tally.add(settlement.others);
        Settlement.Winner winner = settlement.winner();
        if (winner != null) {
          tally.stored(winner.state());
        }
      }
    }
    return tally;
  }

  /**
   * Stores every good row whose bucket has an {@link Admission}, making buckets as needed. After a
   * failure, the same call goes on.
   *
   * @param scratch has room for the sorted rows
   * @param blobsKept whether the caller vouches that no blob of the rows has been freed. Counted
   *     blobs need that if they come from an export, or are being revived, and so does any that is
   *     known to have been announced as free
   */
  public ImportReport load(QuarryClient client, Path scratch, boolean blobsKept)
      throws IOException {
    try (SortedInput input = new SortedInput(scratch)) {
      Map<String, Boolean> versioned = new ConcurrentHashMap<>();
      InputReader.read(
          inputs,
          options,
          observer,
          input,
          export -> export.placedIn(client),
          (bucket, isOfExport) ->
              isOfExport || versioned.computeIfAbsent(bucket, _ -> isVersioned(client, bucket)));
      QuarryClient importing = blobsKept ? client.forImport() : client.forUnvouchedImport();
      return store(importing, input, blobsKept).plus(input.dropped());
    }
  }

  private static boolean isVersioned(QuarryClient client, String bucket) {
    try {
      return client.describeBucket(bucket).value().versioning() != Versioning.UNVERSIONED;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_BUCKET && e.code() != ErrorCode.INVALID_BUCKET_NAME) {
        throw e;
      }
      return false;
    }
  }

  /** What {@link #load} has changed, even if it failed. */
  public ImportChanges changes() {
    return changes;
  }

  /** One chunk is cut while the one before is stored. */
  private ImportReport store(QuarryClient client, SortedInput input, boolean blobsKept)
      throws IOException {
    ImportBuckets buckets = new ImportBuckets(client, input.buckets, options, changes);
    Map<String, Admission> admissions = buckets.prepare(blobsKept);
    BatchWriter batches =
        new BatchWriter(
            client, admissions, new ListingMarks(client, input.buckets), options, blobsKept);
    if (input.dropped().oldVersions() > 0) {
      batches.leaveRoomForOldVersions();
    }
    ChunkWriter writer = new ChunkWriter(client, batches, admissions, changes, observer::onNotice);
    SortedKeys keys = input.keys().inSlices();
    CompletableFuture<Progress> stored =
        CompletableFuture.completedFuture(new Progress(0, ImportReport.EMPTY));
    try (ExecutorService writing = Executors.newSingleThreadExecutor()) {
      while (keys.hasMore()) {
        Chunk chunk = keys.next();
        long rows = keys.taken();
        Progress before = stored.join();
        observer.onProgress((double) before.rows() / input.size(), before.rows());
        stored =
            CompletableFuture.supplyAsync(
                () -> {
                  ImportCounts tally = writer.write(chunk, rows == input.size());
                  ImportReport report = before.report().plus(tally.report());
                  announce(tally, report.bad() + input.dropped().bad());
                  return new Progress(rows, report);
                },
                writing);
      }
    }
    ImportReport objects = stored.join().report();
    ImportCounts configs = buckets.finish(observer::onNotice);
    configs.notices().forEach(observer::onNotice);
    return objects.plus(configs.report());
  }

  /** Gives a chunk's notices, and stops the import if so many bad rows are too many. */
  private void announce(ImportCounts tally, long bad) {
    tally.notices().stream()
        .limit(bad > options.maxBadRows() ? NOTICES_AT_STOP : Long.MAX_VALUE)
        .forEach(observer::onNotice);
    options.requireTolerable(bad);
  }
}
