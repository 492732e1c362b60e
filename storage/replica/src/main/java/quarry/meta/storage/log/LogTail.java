package quarry.meta.storage.log;

import static java.util.Objects.requireNonNull;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;

/**
 * The newest entries, in bounded memory. Only the very newest are objects. Older ones move to an
 * {@link EntryRing}, because a young collection would copy each of them twice. The last entry
 * always stays, unless it exceeds the bound and the heap runs short. Not thread-safe.
 */
final class LogTail {
  /** Roughly what the objects around a payload cost. */
  private static final int OVERHEAD_BYTES_PER_ENTRY = 160;

  /** Covers what is being replicated and applied, except at the peak, where a copy matters less. */
  private static final int MAX_OBJECT_BYTES = 256 << 10;

  private final int maxBytes;
  private final int maxObjectBytes;
  private final EntryRing older;

  /** The entries from {@code firstObject} to below {@code end}, each at its index's remainder. */
  private final @Nullable Entry[] objects;

  /** The last entry, if it is larger than the whole tail, which is then otherwise empty. */
  private @Nullable SoftReference<Entry> oversized;

  private long firstObject;
  private long end;
  private long objectBytes;

  LogTail(int maxBytes) {
    this.maxBytes = maxBytes;
    maxObjectBytes = Math.min(maxBytes / 2, MAX_OBJECT_BYTES);
    objects = new Entry[maxObjectBytes / OVERHEAD_BYTES_PER_ENTRY + 2];
    older = new EntryRing(maxBytes - maxObjectBytes);
  }

  static int memoryOf(Entry entry) {
    return entry.getSerializedSize() + OVERHEAD_BYTES_PER_ENTRY;
  }

  /** Takes the entry that follows the last one, or any entry if there is none. */
  void add(Entry entry) {
    if (memoryOf(entry) > Math.max(maxBytes, MAX_OBJECT_BYTES)) {
      clear();
      oversized = new SoftReference<>(entry);
      return;
    }
    oversized = null;
    if (firstObject == end) {
      firstObject = entry.getIndex();
    }
    objects[slot(entry.getIndex())] = entry;
    end = entry.getIndex() + 1;
    objectBytes += memoryOf(entry);
    while (objectBytes > maxObjectBytes && end - firstObject > 1) {
      older.add(removeObject(firstObject++));
    }
  }

  void dropAfter(long index) {
    oversized = null;
    while (end > firstObject && end - 1 > index) {
      removeObject(--end);
    }
    older.dropAfter(index);
  }

  void clear() {
    dropAfter(-1);
  }

  /** As {@code Log.recent}. */
  @Nullable List<Entry> get(long from, long to, int limitBytes) {
    Entry only = oversized == null ? null : oversized.get();
    if (only != null && only.getIndex() == from) {
      return List.of(only);
    }
    List<Entry> found = new ArrayList<>();
    long total = 0;
    for (long index = from; found.isEmpty() || index <= to; index++) {
      Entry entry = index >= firstObject && index < end ? objects[slot(index)] : older.get(index);
      if (entry == null) {
        break;
      }
      total += entry.getSerializedSize();
      if (!found.isEmpty() && total > limitBytes) {
        break;
      }
      found.add(entry);
    }
    return found.isEmpty() ? null : found;
  }

  private Entry removeObject(long index) {
    Entry entry = requireNonNull(objects[slot(index)]);
    objects[slot(index)] = null;
    objectBytes -= memoryOf(entry);
    return entry;
  }

  private int slot(long index) {
    return (int) (index % objects.length);
  }
}
