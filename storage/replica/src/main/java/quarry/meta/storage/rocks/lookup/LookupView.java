package quarry.meta.storage.rocks.lookup;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.RowReceiver;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/**
 * Finds keys in the tables, and leaves all else to RocksDB's view.
 *
 * @param sequence that of {@code rocks}, whose snapshot keeps compactions from dropping its rows
 */
record LookupView(TableLookups lookups, StoreView rocks, long sequence) implements StoreView {
  @Override
  public byte @Nullable [] get(byte[] key) {
    try (TableLookups.Search search = lookups.search(sequence)) {
      Lookup lookup = search == null ? null : search.begin(key);
      if (search != null && lookup != null) {
        while (lookup.state() == Lookup.State.NEEDS_BLOCK) {
          search.scratch.search(lookup, null);
        }
        if (lookup.state() == Lookup.State.ANSWERED) {
          return lookup.value();
        }
      }
    }
    return rocks.get(key);
  }

  @Override
  public byte[] @Nullable [] getAll(List<byte[]> keys) {
    byte[] @Nullable [] values = new byte[keys.size()][];
    List<Integer> declined = new ArrayList<>();
    getEach(
        keys,
        new RowReceiver() {
          @Override
          public void onRow(int place, byte @Nullable [] value) {
            values[place] = value;
          }

          @Override
          public void onDeclined(int place) {
            declined.add(place);
          }
        });
    byte[] @Nullable [] rest = rocks.getAll(declined.stream().map(keys::get).toList());
    for (int i = 0; i < rest.length; i++) {
      values[declined.get(i)] = rest[i];
    }
    return values;
  }

  @Override
  public void getEach(List<byte[]> keys, RowReceiver receiver) {
    TableLookups.Search search = lookups.search(sequence);
    if (search == null) {
      rocks.getEach(keys, receiver);
      return;
    }
    try (search;
        LookupBatch batch = new LookupBatch(receiver, search.scratch, lookups.directReads())) {
      for (int place = 0; place < keys.size(); place++) {
        Lookup lookup = search.begin(keys.get(place));
        if (lookup == null) {
          receiver.onDeclined(place);
        } else {
          batch.add(place, lookup);
        }
      }
      batch.finish();
    }
  }

  @Override
  public StoreCursor cursor(byte[] from, byte[] to) {
    return rocks.cursor(from, to);
  }

  @Override
  public long weigh(byte[] from, byte[] to) {
    return rocks.weigh(from, to);
  }

  @Override
  public void close() {
    rocks.close();
  }
}
