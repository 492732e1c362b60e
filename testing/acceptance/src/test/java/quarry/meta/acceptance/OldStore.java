package quarry.meta.acceptance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A model of a store that is being migrated. Its renames, moves and undeletes keep times. */
final class OldStore {
  static final int FOLDERS = 30;

  /** Nothing is renamed to or from this key of a folder, so the cluster's clients may share it. */
  static final String SHARED = "/shared";

  private static final List<String> NAMES = List.of("/a", "/b", "/c", SHARED);

  /** An object. Two blobs are the parts of an upload. */
  record Item(String etag, long modifiedMs, String storageClass, List<String> blobs) {}

  /** A key took an object, or lost it, at a time by the store's clock. */
  record Event(String key, @Nullable Item item, long timeMs) {}

  final List<Event> history = new ArrayList<>();
  final SortedMap<String, Event> latest = new TreeMap<>();

  private final Map<String, Item> displaced = new HashMap<>();
  private final Random random;
  private long nowMs;
  private int serial;

  OldStore(Random random, long startMs) {
    this.random = random;
    this.nowMs = startMs;
  }

  /** Returns a new time. It is never a whole second, which would stand for all of that second. */
  long tick() {
    nowMs = (nowMs + 2 + random.nextInt(20)) | 1;
    return nowMs;
  }

  void run(int steps) {
    for (int i = 0; i < steps; i++) {
      tick();
      step("f" + random.nextInt(FOLDERS));
    }
  }

  /** Two keys of a folder exchange what they hold. */
  void swap() {
    String folder = "f" + random.nextInt(FOLDERS);
    Item first = itemOf(folder + "/a");
    tick();
    set(folder + "/a", itemOf(folder + "/b"));
    set(folder + "/b", first);
  }

  private void step(String folder) {
    String key = folder + NAMES.get(random.nextInt(4));
    String target = folder + NAMES.get(random.nextInt(3));
    Item item = itemOf(key);
    Item old = displaced.get(key);
    int kind = random.nextInt(9);
    if (kind == 0 && old != null) { // An undelete or a rollback.
      set(key, elsewhere(old, old.modifiedMs, old.storageClass));
    } else if (item == null || kind < 2) {
      set(key, new Item("e" + serial++, nowMs, "STANDARD", blobs(1 + random.nextInt(2))));
    } else if (kind == 2) { // The same bytes again.
      set(key, elsewhere(item, nowMs, "STANDARD"));
    } else if (kind == 3) {
      set(key, elsewhere(item, item.modifiedMs, "GLACIER"));
    } else if (kind == 4 || key.endsWith(SHARED) || key.equals(target)) {
      set(key, null);
    } else {
      set(key, null);
      set(target, item);
    }
  }

  @Nullable Item itemOf(String key) {
    Event event = latest.get(key);
    return event == null ? null : event.item;
  }

  private Item elsewhere(Item item, long modifiedMs, String storageClass) {
    return new Item(item.etag, modifiedMs, storageClass, blobs(item.blobs.size()));
  }

  private List<String> blobs(int count) {
    return Stream.generate(() -> "blob-" + serial++).limit(count).toList();
  }

  private void set(String key, @Nullable Item item) {
    Item old = itemOf(key);
    if (old != null) {
      displaced.put(key, old);
    }
    history.add(new Event(key, item, nowMs));
    latest.put(key, history.getLast());
  }
}
