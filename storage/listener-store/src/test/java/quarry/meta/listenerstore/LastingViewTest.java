package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LastingView;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

class LastingViewTest {
  private final RandomGenerator random = new SplittableRandom(10);
  private final MemoryFolder folder = new MemoryFolder();

  private RunStore open(long spareBytes) {
    RunStore.create(folder);
    StoreLimits limits = new StoreLimits(1 << 20, 1 << 20, 100, 4, spareBytes);
    RunStore store = RunStore.open(folder, new PagePool(1 << 20), limits, random::nextLong);
    rewrite(store);
    return store;
  }

  private void rewrite(RunStore store) {
    for (int i = 0; i < 2000; i++) {
      byte[] value = new byte[50];
      random.nextBytes(value);
      store.write(List.of(new Row(("key" + i).getBytes(UTF_8), value)));
    }
    store.flush();
    while (store.maintain()) {}
  }

  @Test
  void onePinMayOutliveAnyNumberOfMergesAndThenGivesItsDiskBack() {
    RunStore store = open(0);
    store.write(List.of(new Row("only in the buffer".getBytes(UTF_8), new byte[1])));
    StoreView pin = requireNonNull(store.lastingView());
    List<String> pinned = Changes.text(pin);

    IntStream.range(0, 4).forEach(_ -> rewrite(store));

    assertThat(pin.isExpired()).isFalse();
    assertThat(Changes.text(pin)).isEqualTo(pinned).hasSize(2001);
    try (LayerView layers = requireNonNull(((LastingView) pin).acquire())) {
      assertThat(layers.buffers()).isEmpty();
    }
    assertThat(store.usage().deadBytes()).isPositive();
    pin.close();
    while (store.maintain()) {}
    assertThat(store.usage().deadBytes()).isZero();
    assertThat(folder.list()).hasSameSizeAs(RunStore.describe(folder));
  }

  @Test
  void theOldestPinExpiresWhenPinsKeepTooMuch() {
    RunStore store = open(0);
    StoreView oldest = requireNonNull(store.lastingView());
    rewrite(store);
    StoreView newer = requireNonNull(store.lastingView());

    rewrite(store);
    rewrite(store);

    assertThat(oldest.isExpired()).isTrue();
    assertThat(newer.isExpired()).isFalse();
  }

  @Test
  void onANearlyFullDiskPinsExpireOnceTheyKeepMoreThanIsLeft() {
    RunStore store = open(1 << 20);
    StoreView pin = requireNonNull(store.lastingView());
    rewrite(store);
    long kept = store.usage().deadBytes();

    folder.setCapacity(folder.usedBytes() + 3 * kept);
    rewrite(store);
    assertThat(pin.isExpired()).isFalse();

    folder.setCapacity(folder.usedBytes() + 3 * kept / 2);
    rewrite(store);
    assertThat(pin.isExpired()).isTrue();
  }

  @Test
  void pinsWhoseCopiesWouldFillTheDiskExpireAndAnOlderOneStays() {
    RunStore store = open(1 << 30);
    StoreView backup = requireNonNull(store.lastingView());
    byte[] value = new byte[4000];
    for (int i = 0; i < 50; i++) {
      random.nextBytes(value);
      store.write(List.of(new Row(("new" + i).getBytes(UTF_8), value.clone())));
    }
    folder.setCapacity(folder.usedBytes() + (4 << 20));
    List<StoreView> pins =
        IntStream.range(0, 50).mapToObj(_ -> requireNonNull(store.lastingView())).toList();

    store.flush();
    while (store.maintain()) {}
    rewrite(store);

    assertThat(backup.isExpired()).isFalse();
    assertThat(pins.getFirst().isExpired()).isFalse();
    assertThat(pins.getLast().isExpired()).isTrue();
  }
}
