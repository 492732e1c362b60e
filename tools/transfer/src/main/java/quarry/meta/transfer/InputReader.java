package quarry.meta.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import quarry.meta.files.Parallel;

/** Reads the inputs to their end, and reports each bad row as it is met. */
final class InputReader {
  private static final int ROWS_PER_PROGRESS = 100_000;

  private final ImportOptions options;
  private final Observer observer;
  private final SortedInput target;
  private final UnaryOperator<ExportFormat.Origin> placing;
  private final RowDecoder.History history;
  private final AtomicLong bytesSeen = new AtomicLong();
  private final AtomicLong rowsSeen = new AtomicLong();
  private final Map<String, ExportFormat.Origin> exports = new ConcurrentHashMap<>();
  private long totalBytes;
  private long badRows;

  private InputReader(
      ImportOptions options,
      Observer observer,
      SortedInput target,
      UnaryOperator<ExportFormat.Origin> placing,
      RowDecoder.History history) {
    this.history = history;
    this.placing = placing;
    this.options = options;
    this.observer = observer;
    this.target = target;
  }

  /** Reads as many files at once as the target has lanes. */
  static void read(List<Input> inputs, ImportOptions options, Observer observer, SortedInput target)
      throws IOException {
    read(inputs, options, observer, target, UnaryOperator.identity(), RowDecoder.History.NONE);
  }

  /** Likewise, with a cluster that can tell which exports are its own. */
  static void read(
      List<Input> inputs,
      ImportOptions options,
      Observer observer,
      SortedInput target,
      UnaryOperator<ExportFormat.Origin> placing,
      RowDecoder.History history)
      throws IOException {
    InputReader reader = new InputReader(options, observer, target, placing, history);
    for (Input input : inputs) {
      reader.totalBytes += Files.size(input.file());
    }
    Parallel.run(inputs.size(), target.lanes, file -> reader.read(inputs.get(file), file));
    target.finish();
  }

  private void read(Input input, int file) throws IOException {
    input.verify();
    // Handing rows to other threads pays only while cores are idle.
    Executor decoders = target.lanes < Parallel.cores() ? ForkJoinPool.commonPool() : Runnable::run;
    try (SortedInput.FileRows sorted = target.open(file);
        TextFile text = TextFile.open(input.file(), input.encoding())) {
      RowGroups groups =
          new RowGroups(
              new RowDecoder(options, input.begun(), history), sorted, decoders, this::report);
      RowReader rows = open(input, text);
      long count = 0;
      long shownBytes = 0;
      while (readRow(input, rows, groups)) {
        if (++count % ROWS_PER_PROGRESS == 0) {
          advance(text.bytesRead() - shownBytes, ROWS_PER_PROGRESS);
          shownBytes = text.bytesRead();
        }
      }
      groups.finish();
      if (text.endsInZeros() && input.md5().isEmpty() && !rows.hasLastLine()) {
        throw new IOException(
            input.file()
                + ": the gzip file ends in zeros, which a crash may have left in place of rows;"
                + " if they are only padding, unpack the file and import that");
      }

      bytesSeen.addAndGet(text.bytesRead() - shownBytes);
      rowsSeen.addAndGet(count % ROWS_PER_PROGRESS);
    }
  }

  /** An index does not order two exports, since the voters may have gone back to old disks. */
  private ExportFormat.Origin onlyOfItsCluster(ExportFormat.Origin export) {
    ExportFormat.Origin first = exports.computeIfAbsent(export.clusterId(), _ -> export);
    if (!first.equals(export)) {
      throw new IllegalArgumentException(
          "The files have two exports of one cluster, at index %s and %s. Name only the later, or if they have different buckets, give each its own command"
              .formatted(first.index(), export.index()));
    }
    return export;
  }

  private void advance(long bytes, long rows) {
    double share = (double) bytesSeen.addAndGet(bytes) / Math.max(1, totalBytes);
    observer.onProgress(share, rowsSeen.addAndGet(rows));
  }

  private RowReader open(Input input, TextFile text) throws IOException {
    try {
      return input.rows(text, options, observer, export -> placing.apply(onlyOfItsCluster(export)));
    } catch (IOException e) {
      throw new IOException(input.file() + ": " + e.getMessage(), e);
    }
  }

  /** Returns false at the end of the file. */
  private boolean readRow(Input input, RowReader rows, RowGroups groups) throws IOException {
    try {
      ImportRow row = rows.next();
      if (row == null) {
        return false;
      }
      groups.add(new Place(input.file(), rows.line()), row);
    } catch (BadRow bad) {
      groups.addBad(new Place(input.file(), rows.line()), bad);
    } catch (IOException e) {
      groups.finish(); // Reports the bad rows above this one.
      String cause = Objects.requireNonNullElse(e.getMessage(), "cut short");
      String message = new Place(input.file(), rows.line()).say(cause);
      if (e instanceof UnclearFile) {
        throw new IllegalArgumentException(message, e);
      }
      throw new IOException(message, e);
    }
    return true;
  }

  private synchronized void report(String badRow) {
    observer.onNotice(badRow);
    options.requireTolerable(++badRows);
  }
}
