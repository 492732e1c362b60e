package quarry.meta.namespace.write;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowKind;

/**
 * Notices when the keys that SDKs have lately written get other data, for one epoch. A stored
 * record does not show that a write was undone and made again.
 */
final class WatchedKeys {
  /** About 9 MB, and 5 s of 20,000 writes a second. Twins are signed within one second. */
  private static final int MAX_KEYS = 100_000;

  /** By a key's hash, the version of the last write that altered its data, or 0. */
  private final SequencedMap<Long, Long> alteredAt = new LinkedHashMap<>();

  /** Takes the rows of a write that has succeeded. */
  void watch(ReadSet reads) {
    for (RowRead row : reads.rows()) {
      if (isTarget(row)) {
        alteredAt.putLast(row.key.hash(), lastAltered(row));
        if (alteredAt.size() > MAX_KEYS) {
          alteredAt.pollFirstEntry();
        }
      }
    }
  }

  /** Takes the changes of any write, with their whole old values. */
  void onCommitted(List<Effect> changes, long version) {
    if (alteredAt.isEmpty()) {
      return;
    }
    for (Effect change : changes) {
      if (alteredAt.containsKey(change.key().hash()) && !BufferedTransaction.onlyRestamps(change)) {
        alteredAt.put(change.key().hash(), version);
      }
    }
  }

  /** Whether a target of the write is known to have got other data after this version. */
  boolean alteredAfter(ReadSet reads, long version) {
    return reads.rows().stream().anyMatch(row -> isTarget(row) && lastAltered(row) > version);
  }

  private long lastAltered(RowRead row) {
    return alteredAt.getOrDefault(row.key.hash(), 0L);
  }

  private static boolean isTarget(RowRead row) {
    return row.lock == RowRead.Lock.EXCLUSIVE && row.key.kind() == RowKind.OBJECT;
  }
}
