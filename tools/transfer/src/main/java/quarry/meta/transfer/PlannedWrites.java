package quarry.meta.transfer;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.client.Op;

/** One attempt at a batch of keys, for a {@link BatchWriter} to carry out. */
abstract class PlannedWrites {
  /** Each is sent once the one before is stored, and has at most one write for a key. */
  final List<List<Op>> batches = new ArrayList<>();

  /** The keys behind {@link #batches}. */
  final List<KeyRows> pending = new ArrayList<>();

  /** Those of them that need a second write, and are planned again after this one. */
  final List<KeyRows> unfinished = new ArrayList<>();

  /** The rows of keys that need no write. They are done with, whatever becomes of the others. */
  final ImportCounts settled = new ImportCounts();

  /** Counts once the writes have succeeded. */
  final ImportCounts ifStored = new ImportCounts();

  /** The cluster must first give up the version ids up to this one. */
  long highestRank;

  /** Takes all of one key's writes, in their order. */
  void addWrites(KeyRows key, List<? extends Op> writes) {
    pending.add(key);
    for (int i = 0; i < writes.size(); i++) {
      if (i == batches.size()) {
        batches.add(new ArrayList<>());
      }
      batches.get(i).add(writes.get(i));
    }
  }
}
