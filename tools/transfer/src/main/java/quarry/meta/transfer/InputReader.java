package quarry.meta.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;

/** Reads the inputs to their end, and reports each bad row as it is met. */
final class InputReader {
  private static final int ROWS_PER_PROGRESS = 100_000;

  private final ImportOptions options;
  private final Observer observer;
  private final RowGroups groups;
  private long totalBytes;
  private long finishedBytes;
  private long rowsSeen;
  private long badRows;

  private InputReader(ImportOptions options, Observer observer, SortedInput target) {
    this.options = options;
    this.observer = observer;
    this.groups = new RowGroups(new RowDecoder(options), target, this::report);
  }

  static void read(List<Input> inputs, ImportOptions options, Observer observer, SortedInput target)
      throws IOException {
    InputReader reader = new InputReader(options, observer, target);
    for (Input input : inputs) {
      reader.totalBytes += Files.size(input.file());
    }
    for (Input input : inputs) {
      reader.read(input);
    }
    reader.groups.finish();
  }

  private void read(Input input) throws IOException {
    input.verify();
    try (TextFile text = TextFile.open(input.file(), options.encoding())) {
      RowReader rows = open(input, text);
      while (readRow(input, rows)) {
        if (++rowsSeen % ROWS_PER_PROGRESS == 0) {
          long bytes = finishedBytes + text.bytesRead();
          observer.onProgress((double) bytes / Math.max(1, totalBytes), rowsSeen);
        }
      }
      finishedBytes += text.bytesRead();
    }
  }

  private RowReader open(Input input, TextFile text) throws IOException {
    try {
      return input.rows(text, observer);
    } catch (IOException e) {
      throw new IOException(input.file() + ": " + e.getMessage(), e);
    }
  }

  /** Returns false at the end of the file. */
  private boolean readRow(Input input, RowReader rows) throws IOException {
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
      throw new IOException(new Place(input.file(), rows.line()).say(cause), e);
    }
    return true;
  }

  private void report(String badRow) {
    observer.onNotice(badRow);
    options.requireTolerable(++badRows);
  }
}
