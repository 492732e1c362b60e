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
    TableSet tables = lookups.acquire();
    if (tables != null) {
      try (Scratch scratch = new Scratch()) {
        Lookup lookup = lookups.begin(tables, key, sequence, scratch.cursor);
        while (lookup != null && lookup.state() == Lookup.State.NEEDS_BLOCK) {
          scratch.search(lookup, null);
        }
        if (lookup != null && lookup.state() == Lookup.State.ANSWERED) {
          return lookup.value();
        }
      } finally {
        lookups.release(tables);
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
    TableSet tables = lookups.acquire();
    if (tables == null) {
      rocks.getEach(keys, receiver);
      return;
    }
    try (Scratch scratch = new Scratch();
        LookupBatch batch = new LookupBatch(receiver, scratch, lookups.directReads())) {
      for (int place = 0; place < keys.size(); place++) {
        Lookup lookup = lookups.begin(tables, keys.get(place), sequence, scratch.cursor);
        if (lookup == null) {
          receiver.onDeclined(place);
        } else {
          batch.add(place, lookup);
        }
      }
      batch.finish();
    } finally {
      lookups.release(tables);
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
