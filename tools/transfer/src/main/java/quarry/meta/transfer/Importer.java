package quarry.meta.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.Uncheck;
import quarry.meta.client.QuarryClient;

/**
 * Loads files into a cluster in bounded memory. It reads and sorts all of them first, since any row
 * may supersede any other. Then it stores chunks of keys in order, and a checkpoint follows each.
 */
public final class Importer {
  /** What this run has made of the first so many rows. */
  private record Progress(long rows, ImportReport report) {}

  /** Enough to show why a chunk had too many bad rows. They are all met again on resuming. */
  private static final int NOTICES_AT_STOP = 1000;

  private final List<Input> inputs;
  private final ImportChanges changes = new ImportChanges();
  private final ImportOptions options;
  private final Observer observer;

  /** Finds every input, so that a missing one is reported before anything is stored. */
  public Importer(List<Path> files, ImportOptions options, Observer observer) throws IOException {
    this.options = options;
    this.observer = observer;
    this.inputs = Source.inputsOf(Source.resolveAll(files, options, observer));
  }

  /**
   * Reads every row and stores none.
   *
   * @param scratch has room for the sorted rows
   */
  public ImportReport check(Path scratch) throws IOException {
    try (SortedInput input = new SortedInput(scratch)) {
      InputReader.read(inputs, options, observer, input);
      ImportReport report = input.dropped();
      for (SortedKeys keys = input.keys(); keys.hasMore(); ) {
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
   * Stores every good row, making buckets as needed. After a failure, the same call resumes.
   *
   * @param stateFolder where the sorted rows and the checkpoint are kept until the import ends
   * @param blobsKept whether the caller vouches that no blob of the rows is freed before the import
   *     is complete. If not, rows that name blobs in a bucket that counts them end it at once, and
   *     no row takes such a blob from a record
   */
  public ImportReport load(QuarryClient client, Path stateFolder, boolean blobsKept)
      throws IOException {
    String history = client.clusterId() + "/" + client.historyId();
    Path stateFile = ResumePoint.fileFor(stateFolder, history, inputs, options);
    ResumePoint start = ResumePoint.read(stateFile);
    if (!start.equals(ResumePoint.START) && !start.holdsIn(client)) {
      observer.onNotice("The cluster may have lost the rows of an earlier run; starting again");
      start = ResumePoint.START;
    } else if (!start.equals(ResumePoint.START)) {
      observer.onNotice("Resuming from " + stateFile + ", after checking the rows that are done");
    }
    try (SortedInput input = new SortedInput(stateFolder)) {
      InputReader.read(
          inputs, options, observer, input, export -> OwnExports.place(export, client));
      ImportReport report;
      try (OwnMigrations migrations =
          new OwnMigrations(client.migrations(), stateFile, input.buckets.keySet())) {
        report = store(client.forImport(), input, start, stateFile, blobsKept, migrations);
      }
      Files.deleteIfExists(stateFile);
      return report.plus(input.dropped());
    }
  }

  /** What {@link #load} has changed, even if it failed. */
  public ImportChanges changes() {
    return changes;
  }

  /** One chunk is cut while the one before is stored. */
  private ImportReport store(
      QuarryClient client,
      SortedInput input,
      ResumePoint saved,
      Path stateFile,
      boolean blobsKept,
      OwnMigrations migrations)
      throws IOException {
    SortedKeys keys = input.keys();
    ResumePoint start = saved.equals(ResumePoint.START) ? ResumePoint.startIn(client) : saved;
    DeletedKeys deletes =
        new DeletedKeys(client, inputs, input.buckets, options, start.firstIndex(), migrations);
    if (!deletes.areTracked) {
      // A later run learns from the log which buckets this import has made.
      start.write(stateFile);
    }
    ChunkWriter writer =
        new ChunkWriter(client, input, options, blobsKept, deletes, changes, observer::onNotice);
    ImportCounts buckets = writer.makeBuckets();
    buckets.notices().forEach(observer::onNotice);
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
                  writer.follow(start, rows);
                  ImportCounts tally = writer.write(chunk, rows == input.size());
                  ImportReport report = before.report().plus(tally.report());
                  announce(tally, report.bad() + input.dropped().bad());
                  if (rows > start.rows() && rows < input.size()) {
                    Uncheck.run(
                        () -> start.advancedTo(rows, writer.waiting(), client).write(stateFile));
                  }
                  return new Progress(rows, report);
                },
                writing);
      }
    }
    ImportReport objects = stored.join().report();
    ImportCounts configs = writer.finishBuckets();
    configs.notices().forEach(observer::onNotice);
    return objects.plus(buckets.report()).plus(configs.report());
  }

  /** Gives a chunk's notices, and stops the import if so many bad rows are too many. */
  private void announce(ImportCounts tally, long bad) {
    tally.notices().stream()
        .limit(bad > options.maxBadRows() ? NOTICES_AT_STOP : Long.MAX_VALUE)
        .forEach(observer::onNotice);
    options.requireTolerable(bad);
  }
}
