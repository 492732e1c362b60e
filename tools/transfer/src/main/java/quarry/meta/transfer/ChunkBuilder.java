package quarry.meta.transfer;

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

  private record Placed(Place place, ImportRow row) {}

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

  void add(Place place, ImportRow row) {
    rows++;
    chars += row.chars();
    group.add(new Placed(place, row));
    if (group.size() == ROWS_PER_GROUP) {
      startGroup();
    }
  }

  void addBad(Place place, BadRow bad) {
    rows++;
    startGroup();
    decoding.add(CompletableFuture.completedFuture(List.of(report(place, bad))));
  }

  /** Fills the chunk, and reports the bad rows, on the calling thread. */
  Chunk fill(Chunk chunk) {
    startGroup();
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
      return decoder.decode(placed.place, placed.row);
    } catch (BadRow bad) {
      return report(placed.place, bad);
    }
  }

  private Consumer<Chunk> report(Place place, BadRow bad) {
    return chunk -> {
      chunk.countBad();
      onBadRow.accept(place.say(bad.getMessage()));
    };
  }
}
