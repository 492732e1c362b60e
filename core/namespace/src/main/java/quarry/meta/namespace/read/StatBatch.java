package quarry.meta.namespace.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;

/** Gathers stats of one view, and looks their keys up together. */
final class StatBatch {
  private final Fetcher fetcher;
  private final List<StatRead> reads = new ArrayList<>();
  private final Fetch[] fetches = new Fetch[Fetcher.MAX_KEYS];
  private final byte[][] keys = new byte[Fetcher.MAX_KEYS][];
  private final byte[] @Nullable [] rows = new byte[Fetcher.MAX_KEYS][];

  StatBatch(Fetcher fetcher) {
    this.fetcher = fetcher;
  }

  void add(StatRead read) {
    fetches[reads.size()] = read.fetch();
    keys[reads.size()] = read.key();
    reads.add(read);
  }

  void answer() {
    if (reads.isEmpty()) {
      return;
    }
    RuntimeException failure = null;
    try {
      fetcher.getAll(fetches, keys, rows, reads.size());
    } catch (RuntimeException e) {
      failure = e;
    }
    for (int i = 0; i < reads.size(); i++) {
      StatRead read = reads.get(i);
      byte[] row = rows[i];
      // After a failure each is read again by itself, so that only the one at fault fails.
      read.run(failure == null ? () -> read.conclude(row) : read::attempt);
    }
    reads.clear();
  }
}
