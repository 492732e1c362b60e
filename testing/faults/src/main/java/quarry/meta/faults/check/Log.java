package quarry.meta.faults.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;

/**
 * The log as the change stream first reported it, and the objects that it gives at each index. It
 * is a claim, not a fact: it proposes an order, which the checkers hold against every answer.
 */
final class Log {
  private final NavigableMap<Long, List<Change>> entries = new TreeMap<>();

  /** Each key's changes in order, under its bucket, a slash and the key. */
  private final NavigableMap<String, List<Change>> byKey = new TreeMap<>();

  private long end;

  Log(long start) {
    end = start;
  }

  /** Takes what is new in a page that joins on to the log so far. */
  void extend(Event.Changes page) {
    if (page.after() > end) {
      return;
    }
    for (Change change : page.changes()) {
      if (change.index() > end && change.index() <= page.last()) {
        entries.computeIfAbsent(change.index(), _ -> new ArrayList<>(2)).add(change);
        byKey
            .computeIfAbsent(name(change.bucket(), change.key()), _ -> new ArrayList<>())
            .add(change);
      }
    }
    end = Math.max(end, page.last());
  }

  /** Everything up to this index is known. */
  long end() {
    return end;
  }

  NavigableMap<Long, List<Change>> entries() {
    return entries;
  }

  Iterable<List<Change>> keyHistories() {
    return byKey.values();
  }

  @Nullable Item get(String bucket, String key, long index) {
    return at(byKey.getOrDefault(name(bucket, key), List.of()), index);
  }

  /** The objects under a prefix at an index, in order. The workload's keys are ASCII. */
  Stream<Item> objects(String bucket, String prefix, String after, long index) {
    String from = after.compareTo(prefix) > 0 ? after : prefix;
    String start = name(bucket, prefix);
    var tail = byKey.tailMap(name(bucket, from), !from.equals(after)).entrySet().iterator();
    // The set's own stream would begin by counting all of it.
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(tail, Spliterator.ORDERED), false)
        .takeWhile(key -> key.getKey().startsWith(start))
        .<@Nullable Item>map(key -> at(key.getValue(), index))
        .filter(Objects::nonNull)
        .map(item -> requireNonNull(item));
  }

  /** For each key of a bucket, in order, its last change up to an index. */
  Stream<Change> lastChanges(String bucket, long index) {
    return byKey.subMap(name(bucket, ""), name(bucket, "\u007f")).values().stream()
        .flatMap(changes -> Stream.ofNullable(last(changes, index)));
  }

  private static @Nullable Item at(List<Change> changes, long index) {
    Change last = last(changes, index);
    return last == null ? null : last.after();
  }

  private static @Nullable Change last(List<Change> changes, long index) {
    int low = 0;
    int high = changes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (changes.get(middle).index() <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : changes.get(low - 1);
  }

  private static String name(String bucket, String key) {
    return bucket + "/" + key;
  }
}
