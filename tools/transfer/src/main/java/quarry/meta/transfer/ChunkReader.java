package quarry.meta.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts the inputs into chunks, from a checkpoint on, and reports each bad row as it is met. */
final class ChunkReader implements Closeable {
  private final List<Input> inputs;
  private final ImportOptions options;
  private final Observer observer;
  private final RowDecoder decoder;
  private final long totalBytes;
  private long finishedBytes;
  private int input;
  private long rowsInInput;
  private long rowsToSkip;
  private long rowsSeen;
  private long badRows;
  private @Nullable TextFile text;
  private @Nullable RowReader rows;

  ChunkReader(List<Input> inputs, ResumePoint start, ImportOptions options, Observer observer)
      throws IOException {
    this.inputs = inputs;
    this.options = options;
    this.observer = observer;
    this.decoder = new RowDecoder(options);
    this.input = start.input();
    this.rowsToSkip = start.rows();
    ImportReport done = start.report();
    this.badRows = done.bad();
    this.rowsSeen = done.rows();
    this.totalBytes = bytesOf(inputs);
    this.finishedBytes = bytesOf(inputs.subList(0, input));
  }

  boolean hasMore() {
    return input < inputs.size();
  }

  /** The number of the file that the next row comes from. */
  int input() {
    return input;
  }

  long rowsInInput() {
    return rowsInInput;
  }

  Chunk next() throws IOException {
    ChunkBuilder chunk = new ChunkBuilder(decoder, this::report);
    while (hasMore() && !chunk.isFull()) {
      RowReader reader = rows != null ? rows : open(inputs.get(input));
      try {
        if (!readRow(reader, chunk)) {
          finishInput();
        }
      } catch (IOException e) {
        chunk.fill(emptyChunk()); // Reports the bad rows above this one.
        String cause = Objects.requireNonNullElse(e.getMessage(), "cut short");
        throw new IOException(placeIn(reader).say(cause), e);
      }
    }
    long bytes = finishedBytes + (text == null ? 0 : text.bytesRead());
    observer.onProgress((double) bytes / Math.max(1, totalBytes), rowsSeen);
    return chunk.fill(emptyChunk());
  }

  /** Returns false at the end of the file. */
  private boolean readRow(RowReader reader, ChunkBuilder chunk) throws IOException {
    boolean isNew = rowsInInput >= rowsToSkip;
    try {
      ImportRow row = reader.next();
      if (row == null) {
        return false;
      } else if (isNew) {
        chunk.add(placeIn(reader), row);
      }
    } catch (BadRow bad) {
      if (isNew) {
        chunk.addBad(placeIn(reader), bad);
      }
    }
    rowsInInput++;
    rowsSeen += isNew ? 1 : 0;
    return true;
  }

  private void report(String badRow) {
    observer.onNotice(badRow);
    options.requireTolerable(++badRows);
  }

  private Chunk emptyChunk() {
    return new Chunk(options.overwrite(), observer::onNotice);
  }

  private Place placeIn(RowReader reader) {
    return new Place(inputs.get(input).file(), reader.line());
  }

  private RowReader open(Input next) throws IOException {
    next.verify();
    text = TextFile.open(next.file(), options.encoding());
    try {
      rows = next.rows(text, observer);
      return rows;
    } catch (IOException e) {
      throw new IOException(next.file() + ": " + e.getMessage(), e);
    }
  }

  private void finishInput() throws IOException {
    close();
    finishedBytes += Files.size(inputs.get(input++).file());
    rowsInInput = 0;
    rowsToSkip = 0;
  }

  @Override
  public void close() throws IOException {
    if (text != null) {
      text.close();
    }
    text = null;
    rows = null;
  }

  private static long bytesOf(List<Input> files) throws IOException {
    long bytes = 0;
    for (Input each : files) {
      bytes += Files.size(each.file());
    }
    return bytes;
  }
}
