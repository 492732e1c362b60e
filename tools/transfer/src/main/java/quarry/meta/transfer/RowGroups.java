package quarry.meta.transfer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Decodes rows in groups on other threads while more are being read. The calling thread then adds
 * them, and reports the bad ones, in the order of the file.
 */
final class RowGroups {
  private static final int GROUP_ROWS = 1000;
  private static final int GROUP_CHARS = 1 << 20;
  private static final int GROUPS_IN_FLIGHT = 32;

  /** Short entries of user metadata take about this many times their text once decoded. */
  private static final int METADATA_GROWTH = 16;

  private record Placed(Place place, ImportRow row) {}

  private final RowDecoder decoder;
  private final SortedInput.FileRows target;
  private final Executor threads;
  private final Consumer<String> onBadRow;
  private final ArrayDeque<CompletableFuture<List<Consumer<SortedInput.FileRows>>>> decoding =
      new ArrayDeque<>();
  private List<Placed> group = new ArrayList<>();
  private int chars;

  RowGroups(
      RowDecoder decoder,
      SortedInput.FileRows target,
      Executor threads,
      Consumer<String> onBadRow) {
    this.threads = threads;
    this.decoder = decoder;
    this.target = target;
    this.onBadRow = onBadRow;
  }

  void add(Place place, ImportRow row) {
    chars += row.chars() + METADATA_GROWTH * row.text(ImportColumn.USER_METADATA).length();
    group.add(new Placed(place, row));
    if (group.size() == GROUP_ROWS || chars >= GROUP_CHARS) {
      startGroup();
    }
  }

  void addBad(Place place, BadRow bad) {
    startGroup();
    decoding.add(CompletableFuture.completedFuture(List.of(report(place, bad))));
  }

  void finish() {
    startGroup();
    drainTo(0);
  }

  private void startGroup() {
    List<Placed> full = group;
    group = new ArrayList<>();
    chars = 0;
    decoding.add(
        CompletableFuture.supplyAsync(() -> full.stream().map(this::decode).toList(), threads));
    drainTo(decoding.getLast().isDone() ? 0 : GROUPS_IN_FLIGHT);
  }

  private void drainTo(int groups) {
    while (decoding.size() > groups) {
      decoding.removeFirst().join().forEach(step -> step.accept(target));
    }
  }

  private Consumer<SortedInput.FileRows> decode(Placed placed) {
    try {
      return decoder.decode(placed.place, placed.row);
    } catch (BadRow bad) {
      return report(placed.place, bad);
    }
  }

  private Consumer<SortedInput.FileRows> report(Place place, BadRow bad) {
    return input -> {
      input.countBad();
      onBadRow.accept(place.say(bad.getMessage()));
    };
  }
}
