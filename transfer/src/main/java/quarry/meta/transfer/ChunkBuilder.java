package quarry.meta.transfer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gathers one chunk. Rows are decoded in groups on other threads while more are being read, and are
 * then added in the order of the file.
 */
final class ChunkBuilder {
  /** Large enough that rows in random order still form batches, and the pause between is rare. */
  private static final int MAX_ROWS = 100_000;

  private static final int MAX_CHARS = 32 << 20;
  private static final int ROWS_PER_GROUP = 1000;

  private record Placed(Path file, long line, Row row) {}

  private final RowDecoder decoder;
  private final Consumer<String> onBadRow;
  private final List<CompletableFuture<List<Consumer<Chunk>>>> decoding = new ArrayList<>();
  private List<Placed> group = new ArrayList<>();
  private int rows;
  private long chars;

  ChunkBuilder(RowDecoder decoder, Consumer<String> onBadRow) {
    this.decoder = decoder;
    this.onBadRow = onBadRow;
  }

  boolean isFull() {
    return rows >= MAX_ROWS || chars >= MAX_CHARS;
  }

  void add(Path file, long line, Row row) {
    rows++;
    chars += row.chars();
    group.add(new Placed(file, line, row));
    if (group.size() == ROWS_PER_GROUP) {
      startGroup();
    }
  }

  void addBad(Path file, long line, BadRow bad) {
    rows++;
    startGroup();
    decoding.add(CompletableFuture.completedFuture(List.of(report(file, line, bad))));
  }

  /** Reports the bad rows, on the calling thread. */
  Chunk build() {
    startGroup();
    Chunk chunk = new Chunk();
    decoding.forEach(steps -> steps.join().forEach(step -> step.accept(chunk)));
    return chunk;
  }

  private void startGroup() {
    List<Placed> full = group;
    group = new ArrayList<>();
    decoding.add(CompletableFuture.supplyAsync(() -> full.stream().map(this::decode).toList()));
  }

  private Consumer<Chunk> decode(Placed placed) {
    try {
      return decoder.decode(placed.row);
    } catch (BadRow bad) {
      return report(placed.file, placed.line, bad);
    }
  }

  private Consumer<Chunk> report(Path file, long line, BadRow bad) {
    return chunk -> {
      chunk.countBad();
      onBadRow.accept(file + ":" + line + ": " + bad.getMessage());
    };
  }
}
