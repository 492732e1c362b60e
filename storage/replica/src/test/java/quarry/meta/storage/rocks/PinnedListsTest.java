package quarry.meta.storage.rocks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/** Jumps over deleted ranges, with the real store's batches and its counting thread. */
class PinnedListsTest {
  private static final int KEYS = 40_000;

  private record Pin(StoreView view, BitSet keys) {}

  @TempDir Path folder;
  private final BitSet live = new BitSet();

  @Test
  void eachPinListsItsOwnKeysWhileRangesAreEmptiedAndRefilled() throws IOException {
    Random random = new Random(1);
    List<Pin> pins = new ArrayList<>();
    try (RocksStore store = RocksStore.create(folder, StoreOptions.SMALL)) {
      try {
        set(store, IntStream.range(0, KEYS), true);
        for (int step = 0; step < 60; step++) {
          int from = random.nextInt(KEYS);
          for (int at = from; at < Math.min(KEYS, from + 8000); at += 500) {
            set(store, IntStream.range(at, at + 500), step % 3 == 2);
          }
          set(store, random.ints(3, 0, KEYS).distinct(), true);
          Pin pin = new Pin(requireNonNull(store.lastingView()), (BitSet) live.clone());
          pins.add(pin);
          check(pin);
          check(pins.get(random.nextInt(pins.size())));
        }
      } finally {
        pins.forEach(pin -> pin.view.close());
      }
    }
  }

  private void set(RocksStore store, IntStream numbers, boolean exists) {
    List<Row> rows = new ArrayList<>();
    for (int number : numbers.filter(each -> live.get(each) != exists).toArray()) {
      live.set(number, exists);
      rows.add(
          new Row(
              Keys.numbered(Keys.OBJECT, number),
              exists ? new byte[] {1} : null,
              exists ? Row.Prior.ABSENT : Row.Prior.PRESENT));
    }
    store.write(rows);
  }

  private static void check(Pin pin) {
    BitSet listed = new BitSet();
    try (StoreCursor row = pin.view.listingCursor(Keys.first(Keys.OBJECT), Keys.end(Keys.OBJECT))) {
      while (row.next()) {
        listed.set((int) ByteBuffer.wrap(row.copyKey()).getLong(1));
      }
    }
    listed.xor(pin.keys);
    assertThat(listed.stream().limit(10)).as("keys that are missing or extra").isEmpty();
  }
}
