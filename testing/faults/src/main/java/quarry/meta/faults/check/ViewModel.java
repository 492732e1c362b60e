package quarry.meta.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Usage;

/** What one of Ledgerview's views should hold, moved forward along the log. */
final class ViewModel {
  private final String view;
  private final Log log;

  /** By bucket and folder, then by row. */
  private final Map<List<String>, Map<String, Usage>> totals = new HashMap<>();

  private long index;

  ViewModel(String view, Log log) {
    this.view = view;
    this.log = log;
  }

  long index() {
    return index;
  }

  void advanceTo(long later) {
    for (List<Change> entry : log.entries().subMap(index, false, later, true).values()) {
      for (Change change : entry) {
        count(change.bucket(), change.before(), -1);
        count(change.bucket(), change.after(), 1);
      }
    }
    index = later;
  }

  /** The prefix is empty unless the view is by folder. */
  Map<String, Usage> rows(String bucket, String prefix) {
    return totals.computeIfAbsent(List.of(bucket, prefix), _ -> new HashMap<>());
  }

  private void count(String bucket, @Nullable Item item, int sign) {
    if (item == null) {
      return;
    }
    String key = item.key();
    boolean byFolder = view.equals("prefix_usage") || view.equals("objects");
    String prefix = byFolder ? key.substring(0, key.indexOf('/') + 1) : "";
    String row =
        switch (view) {
          case "size_histogram" -> leastSize(item.size());
          case "objects" -> key + " " + item.etag() + " " + item.version();
          default -> item.storageClass();
        };
    Map<String, Usage> rows = rows(bucket, prefix);
    rows.merge(row, new Usage(sign, sign * item.size()), Usage::plus);
    rows.remove(row, new Usage(0, 0));
  }

  private static String leastSize(long size) {
    long least = Math.min(size, 1);
    for (long step = 1024; step <= size; step *= 4) {
      least = step;
    }
    return Long.toString(least);
  }
}
