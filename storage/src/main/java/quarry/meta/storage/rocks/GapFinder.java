package quarry.meta.storage.rocks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;

/**
 * Keeps the {@link Gaps} true as rows are written, and finds new ones, on the writing thread.
 *
 * <p>Jobs delete in roughly the order that they list. So now and then a deleted key starts a gap
 * that reaches to the next row, and deleting the row at a gap's end extends it. Deletes in random
 * order are left to compaction.
 */
final class GapFinder {
  /** Scattered deletes cost one seek per this many. It also bounds what a new gap leaves behind. */
  private static final int DELETES_PER_TRIAL = 256;

  /** A gap that covers fewer deletes is on trial, and is soon dropped unless it grows. */
  private static final int PROVEN_DELETES = 8;

  private static final int MAX_ON_TRIAL = 16;
  private static final int MAX_PROVEN = 112;

  /** Together these keep one probe within a few milliseconds. */
  private static final int MAX_DELETES_PER_PROBE = 2048;

  private static final int MAX_SKIPPED_PER_PROBE = 16_384;

  private static final byte[] ABOVE_ALL_KEYS = {-1};

  private final RocksDB db;
  private Gaps gaps = Gaps.NONE;
  private long deletes;

  GapFinder(RocksDB db) {
    this.db = db;
  }

  Gaps gaps() {
    return gaps;
  }

  /** Takes the rows that have just been written, in key order. */
  void written(List<Row> rows) {
    List<byte[]> deleted = new ArrayList<>();
    for (Row row : rows) {
      if (row.value() == null) {
        deleted.add(row.key());
      } else {
        gaps = gaps.withRow(row.key());
      }
    }

    for (int i = 0; i < deleted.size(); ) {
      boolean onTrial = ++deletes % DELETES_PER_TRIAL == 0;
      i = onTrial || gaps.anyEndsAt(deleted.get(i)) ? probe(deleted, i) : i + 1;
    }
    keepNewest(gap -> gap.deletes() < PROVEN_DELETES, MAX_ON_TRIAL);
    keepNewest(gap -> gap.deletes() >= PROVEN_DELETES, MAX_PROVEN);
  }

  /** Makes a gap from one deleted key on, and returns the position of the first key beyond it. */
  private int probe(List<byte[]> deleted, int first) {
    byte[] start = deleted.get(first);
    int last = first + MAX_DELETES_PER_PROBE;
    byte[] end = firstRow(start, last < deleted.size() ? deleted.get(last) : ABOVE_ALL_KEYS);
    int next = first + 1;
    if (Keys.isBelow(start, end)) {
      while (next < deleted.size() && Keys.isBelow(deleted.get(next), end)) {
        next++;
      }
      gaps = gaps.with(new Gaps.Gap(start, end, next - first, deletes));
    }
    return next;
  }

  /** Returns the first row's key, or {@code to} if there is none, or {@code from} if it gave up. */
  private byte[] firstRow(byte[] from, byte[] to) {
    // A gap that comes next is joined by ending at its start.
    Gaps.Gap next = gaps.atOrAfter(from);
    byte[] limit = next != null && Keys.isBelow(next.start(), to) ? next.start() : to;
    if (!Keys.isBelow(from, limit)) {
      return from;
    }
    try (Slice bound = new Slice(limit);
        ReadOptions options = new ReadOptions();
        RocksIterator iterator =
            db.newIterator(
                options
                    .setIterateUpperBound(bound)
                    .setMaxSkippableInternalKeys(MAX_SKIPPED_PER_PROBE))) {
      iterator.seek(from);
      if (iterator.isValid()) {
        return iterator.key();
      }
      iterator.status();
      return limit;
    } catch (RocksDBException e) {
      if (RocksStore.hasCode(e, Status.Code.Incomplete)) {
        return from;
      }
      throw RocksStore.failure("scan", e);
    }
  }

  private void keepNewest(Predicate<Gaps.Gap> kind, int count) {
    if (gaps.all().size() > count) {
      gaps.all().stream()
          .filter(kind)
          .sorted(Comparator.comparingLong(Gaps.Gap::grownAt).reversed())
          .skip(count)
          .forEach(gap -> gaps = gaps.without(gap));
    }
  }
}
