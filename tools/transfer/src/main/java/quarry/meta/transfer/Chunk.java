package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A bounded run of rows, by bucket and with each key once. Filled by one thread, then handed on.
 */
final class Chunk {
  /**
   * A row that is to be stored.
   *
   * @param exported whether a cluster wrote the row, so that its class is no typing mistake
   * @param found whether the import has seen an object under the row's key
   */
  record Entry(Place place, KeyState state, boolean exported, boolean found) {
    Entry(Place place, KeyState state, boolean exported) {
      this(place, state, exported, false);
    }

    Entry asFound() {
      return new Entry(place, state, exported, true);
    }
  }

  final Map<String, Map<ByteString, Entry>> objects = new LinkedHashMap<>();

  /** The creation times of the buckets that have a row of their own. */
  final Map<String, Long> createdMs = new HashMap<>();

  private final boolean overwrite;
  private final Consumer<String> onUnsettled;
  private long superseded;
  private long unsettled;
  private long bad;

  Chunk(boolean overwrite, Consumer<String> onUnsettled) {
    this.overwrite = overwrite;
    this.onUnsettled = onUnsettled;
  }

  void add(String bucket, Entry entry) {
    keysOf(bucket).merge(entry.state.record().getKey(), entry, this::settle);
  }

  void addBucket(String bucket, long millis) {
    keysOf(bucket);
    createdMs.put(bucket, millis);
  }

  void countSuperseded() {
    superseded++;
  }

  void countBad() {
    bad++;
  }

  /** The rows that will be sent, counted as if each had its effect. */
  ImportReport kept() {
    long all = objects.values().stream().mapToLong(Map::size).sum();
    long markers =
        objects.values().stream()
            .flatMap(keys -> keys.values().stream())
            .filter(entry -> entry.state.deleted())
            .count();
    return new ImportReport(all - markers, markers, 0, 0, 0, 0);
  }

  /** The rows that will not be sent. */
  ImportReport dropped() {
    return new ImportReport(0, 0, 0, superseded, unsettled, bad);
  }

  private Map<ByteString, Entry> keysOf(String bucket) {
    return objects.computeIfAbsent(bucket, _ -> new LinkedHashMap<>());
  }

  /** By the same rules as if the earlier row had been stored first. */
  private Entry settle(Entry earlier, Entry later) {
    if (overwrite) {
      superseded++;
      return RowOutcome.Age.of(later.state, earlier.state) == RowOutcome.Age.OLDER
          ? earlier
          : later;
    }
    RowOutcome verdict = RowOutcome.of(later.state, earlier.state);
    if (verdict instanceof RowOutcome.Unsettled(String reason)) {
      unsettled++;
      onUnsettled.accept(
          later.place.say(
              "not imported: it repeats the key of %s:%d; %s"
                  .formatted(earlier.place.file(), earlier.place.line(), reason)));
      return earlier;
    }
    superseded++;
    return verdict instanceof RowOutcome.Store(KeyState state)
        ? new Entry(later.place, state, later.exported)
        : earlier;
  }
}
