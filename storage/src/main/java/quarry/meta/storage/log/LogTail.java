package quarry.meta.storage.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;

/** The newest entries, in bounded memory. The very newest always stays. Not thread-safe. */
final class LogTail {
  /** Roughly what the objects around a payload cost. */
  private static final int OVERHEAD_BYTES_PER_ENTRY = 160;

  private final Map<Long, Entry> entries = new HashMap<>();
  private final long maxBytes;
  private long first;
  private long bytes;

  LogTail(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static int memoryOf(Entry entry) {
    return entry.getSerializedSize() + OVERHEAD_BYTES_PER_ENTRY;
  }

  void add(Entry entry) {
    if (entries.isEmpty()) {
      first = entry.getIndex();
    }
    entries.put(entry.getIndex(), entry);
    bytes += memoryOf(entry);
    while (bytes > maxBytes && entries.size() > 1) {
      remove(first++);
    }
  }

  void dropAfter(long index) {
    while (!entries.isEmpty() && first + entries.size() - 1 > index) {
      remove(first + entries.size() - 1);
    }
  }

  void clear() {
    entries.clear();
    bytes = 0;
  }

  /** As {@code Log.recent}. */
  @Nullable List<Entry> get(long from, long to, int limitBytes) {
    List<Entry> found = new ArrayList<>();
    long total = 0;
    Entry entry = entries.get(from);
    while (entry != null) {
      total += entry.getSerializedSize();
      if (!found.isEmpty() && (total > limitBytes || entry.getIndex() > to)) {
        break;
      }
      found.add(entry);
      entry = entries.get(entry.getIndex() + 1);
    }
    return found.isEmpty() ? null : found;
  }

  private void remove(long index) {
    bytes -= memoryOf(Objects.requireNonNull(entries.remove(index)));
  }
}
