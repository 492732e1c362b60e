package quarry.meta.namespace.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

class ShardTest {
  private static final int KEYS = 24;
  private static final int CHANGES = 2_000_000;

  /** So small that nearly every write overwrites another key's entry. */
  private final Shard shard = new Shard(new Ring(2048, 88));

  @Test
  void aReadThatOverlapsChangesSeesOneWholeValueOfItsOwnKey() {
    CompletableFuture<Void> writing = CompletableFuture.runAsync(this::write);
    SplittableRandom random = new SplittableRandom(1);
    long hits = 0;
    while (!writing.isDone() || hits == 0) {
      int number = random.nextInt(KEYS);
      byte[] value = shard.get(key(number), 0, Long.MAX_VALUE);
      if (value != null) {
        hits++;
        assertThat(value).isEqualTo(value(number, value[1]));
      }
    }
    writing.join();
  }

  private void write() {
    SplittableRandom random = new SplittableRandom(2);
    for (int index = 1; index <= CHANGES; index++) {
      int number = random.nextInt(KEYS);
      byte[] value = value(number, random.nextInt(2, Byte.MAX_VALUE));
      if (random.nextBoolean()) {
        shard.fill(key(number), value, index, () -> true);
      } else {
        shard.change(key(number), value, index);
      }
    }
  }

  private static RowKey key(int number) {
    return new RowKey(Keys.numbered(Keys.OBJECT, number));
  }

  /** The key's number, and then the value's length in every byte. */
  private static byte[] value(int number, int length) {
    byte[] value = new byte[length];
    Arrays.fill(value, (byte) length);
    value[0] = (byte) number;
    return value;
  }
}
