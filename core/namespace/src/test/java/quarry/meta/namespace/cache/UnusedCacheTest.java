package quarry.meta.namespace.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

/**
 * Changes pass an empty cache by. The one row here changes at every index, and holds that index.
 */
class UnusedCacheTest {
  private static final RowKey KEY = new RowKey(Keys.numbered(Keys.OBJECT, 7));

  private final RowCache cache = new RowCache(16 << 10, 1);
  private volatile long published;
  private volatile boolean isOver;

  @Test
  void theFirstFillIsRefusedIfItIsOlderThanAChangeThatPassedBy() {
    change();
    change();

    cache.fill(KEY, valueAt(1), 1);
    assertThat(cache.get(KEY, 2)).isNull();

    cache.fill(KEY, valueAt(2), 2);
    change();
    assertThat(cache.get(KEY, 3)).isEqualTo(valueAt(3));
  }

  @Test
  void servesNoStaleRowWhileItIsFilledChangedAndEmptiedAtOnce() throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      Future<?> changing = threads.submit(() -> repeat(this::change));
      Future<?> emptying = threads.submit(() -> repeat(cache::empty));
      int hits = 0;
      try {
        for (int i = 0; i < 1_000_000; i++) {
          long index = published;
          byte[] cached = cache.get(KEY, index);
          if (cached == null) {
            cache.fill(KEY, valueAt(index), index);
          } else {
            assertThat(cached).isEqualTo(valueAt(index));
            hits++;
          }
        }
      } finally {
        isOver = true;
      }
      changing.get();
      emptying.get();
      assertThat(hits).isPositive();
    }
  }

  private void repeat(Runnable step) {
    while (!isOver) {
      step.run();
    }
  }

  private void change() {
    long index = published + 1;
    cache.apply(List.of(new Effect(KEY, valueAt(index - 1), valueAt(index))), index, 1);
    published = index;
  }

  private static byte[] valueAt(long index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }
}
