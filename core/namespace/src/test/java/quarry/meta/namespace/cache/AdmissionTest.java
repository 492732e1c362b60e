package quarry.meta.namespace.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

class AdmissionTest {
  private final RowCache cache = new RowCache(1 << 20, 1_000_000);

  @Test
  void keysThatAreReadOnceDoNotPushOutThoseThatAreReadAgain() {
    read(1000, 50_000);
    assertThat(read(0, 100)).isZero();
    assertThat(read(0, 100)).isZero();

    read(50_000, 150_000);

    assertThat(read(0, 100)).isGreaterThan(95);
  }

  @Test
  void anEmptiedCacheServesNoRowThatChangedMeanwhile() {
    RowKey key = new RowKey(Keys.numbered(Keys.OBJECT, 7));
    cache.fill(key, new byte[] {1}, 1);

    cache.empty();
    cache.apply(List.of(new Effect(key, new byte[] {1}, new byte[] {2})), 2, 1);
    cache.fill(key, new byte[] {1}, 1);
    read(100, 10_000);

    assertThat(cache.get(key, 2)).isNull();
    cache.fill(key, new byte[] {2}, 2);
    assertThat(cache.get(key, 2)).containsExactly(2);
  }

  /** Returns the hits. */
  private long read(int from, int to) {
    return IntStream.range(from, to).filter(this::read).count();
  }

  private boolean read(int number) {
    RowKey key = new RowKey(Keys.numbered(Keys.OBJECT, number));
    boolean hit = cache.get(key, 1) != null;
    if (!hit && cache.admits(key)) {
      cache.fill(key, new byte[150], 1);
    }
    return hit;
  }
}
