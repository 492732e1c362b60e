package quarry.meta.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import quarry.meta.client.QuarryClient;

/**
 * Loads files into a cluster in bounded memory. One chunk of rows is read while the one before is
 * stored. Chunks are stored in order, so the result does not depend on timing, and a checkpoint
 * follows each.
 */
public final class Importer {
  /** Enough to show why a chunk had too many bad rows. They are all met again on resuming. */
  private static final int NOTICES_AT_STOP = 1000;

  private final List<Input> inputs = new ArrayList<>();
  private final ImportOptions options;
  private final Observer observer;

  /** Finds every input, so that a missing one is reported before anything is stored. */
  public Importer(List<Path> files, ImportOptions options, Observer observer) throws IOException {
    this.options = options;
    this.observer = observer;
    for (Path file : files) {
      inputs.addAll(Input.resolve(file, options));
    }
  }

  /** Reads every row and stores none. */
  public ImportReport check() throws IOException {
    ImportReport report = ImportReport.EMPTY;
    try (ChunkReader reader = new ChunkReader(inputs, ResumePoint.START, options, observer)) {
      while (reader.hasMore()) {
        Chunk chunk = reader.next();
        report = report.plus(chunk.dropped()).plus(chunk.kept());
      }
    }
    return report;
  }

  /**
   * Stores every good row, making buckets as needed. After a failure, the same call resumes.
   *
   * @param stateFolder where the checkpoint is kept until the import ends
   */
  public ImportReport load(QuarryClient client, Path stateFolder) throws IOException {
    String history = client.clusterId() + "/" + client.historyId();
    Path stateFile = ResumePoint.fileFor(stateFolder, history, inputs, options);
    ResumePoint start = ResumePoint.read(stateFile);
    if (!start.equals(ResumePoint.START)) {
      observer.onNotice("Resuming from " + stateFile + "; delete it to start again");
    }
    ChunkWriter writer = new ChunkWriter(client, options.overwrite(), observer::onNotice);
    CompletableFuture<ResumePoint> stored = CompletableFuture.completedFuture(start);
    try (ExecutorService writing = Executors.newSingleThreadExecutor();
        ChunkReader reader = new ChunkReader(inputs, start, options, observer)) {
      while (reader.hasMore()) {
        Chunk chunk = reader.next();
        ResumePoint reached =
            stored.join().advancedTo(reader.input(), reader.rowsInInput(), chunk.dropped());
        stored =
            CompletableFuture.supplyAsync(() -> store(writer, chunk, reached, stateFile), writing);
      }
    }
    ImportReport report = stored.join().report();
    Files.deleteIfExists(stateFile);
    return report;
  }

  private ResumePoint store(ChunkWriter writer, Chunk chunk, ResumePoint reached, Path stateFile) {
    ImportCounts tally = writer.write(chunk);
    ResumePoint done = reached.advancedTo(reached.input(), reached.rows(), tally.report());
    long bad = done.report().bad();
    // Before the checkpoint, since a resumed import does not meet these rows again.
    tally.notices().stream()
        .limit(bad > options.maxBadRows() ? NOTICES_AT_STOP : Long.MAX_VALUE)
        .forEach(observer::onNotice);
    options.requireTolerable(bad);
    try {
      if (done.input() < inputs.size()) {
        done.write(stateFile);
      }
      return done;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
