package quarry.meta.namespace.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
