package quarry.meta.namespace.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;

/** Looks up the keys of several stats of one view together. */
final class StatBatch {
  private StatBatch() {}

  static void answer(List<StatRead> reads, Fetcher fetcher) {
    Fetch[] fetches = new Fetch[reads.size()];
    byte[][] keys = new byte[reads.size()][];
    for (int i = 0; i < keys.length; i++) {
      fetches[i] = reads.get(i).fetch();
      keys[i] = reads.get(i).key();
    }
    byte[] @Nullable [] rows;
    try {
      rows = fetcher.getAll(fetches, keys);
    } catch (RuntimeException e) {
      // Each is read again by itself, so that only the one at fault fails.
      reads.forEach(read -> read.run(read::attempt));
      return;
    }
    for (int i = 0; i < keys.length; i++) {
      StatRead read = reads.get(i);
      byte[] row = rows[i];
      read.run(() -> read.conclude(row));
    }
  }
}
