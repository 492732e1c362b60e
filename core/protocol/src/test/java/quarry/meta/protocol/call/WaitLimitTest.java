package quarry.meta.protocol.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A queue whose reads come and go in each millisecond. */
class WaitLimitTest {
  private static final int SHORT = 256;

  private final WaitLimit limit = new WaitLimit(SHORT);
  private final ArrayDeque<Long> queue = new ArrayDeque<>();
  private long nowMs;
  private long served;
  private long refused;
  private long longestWaitMs;

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anOverloadCostsOnlyItsExcessAndEndsWithItsCause(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int phase = 0; phase < 5; phase++) {
      int perMs = random.nextInt(2, 60);
      int offered = random.nextInt(perMs + perMs / 2, 5 * perMs);
      run(random, 1500, offered, perMs);
      run(random, 3000, offered, perMs);
      assertThat(served).isEqualTo(3000L * perMs);
      assertThat(longestWaitMs).isLessThanOrEqualTo(260);

      run(random, 1000, perMs / 2, perMs);
      run(random, 1500, perMs / 2, perMs);
      assertThat(refused).isZero();
    }
  }

  @Test
  void aBurstIsLetInEvenAfterAnOverload() {
    SplittableRandom random = new SplittableRandom(1);
    run(random, 2000, 10, 2);
    run(random, 2000, 0, 2);

    assertThat(IntStream.range(0, 8000)).allMatch(length -> limit.admits(length, this::nanos));
  }

  private void run(SplittableRandom random, int millis, int meanOffered, int perMs) {
    served = 0;
    refused = 0;
    longestWaitMs = 0;
    for (long end = nowMs + millis; nowMs < end; nowMs++) {
      for (int left = random.nextInt(2 * meanOffered + 1); left > 0; left--) {
        if (limit.admits(queue.size(), this::nanos)) {
          queue.add(nowMs);
        } else {
          refused++;
        }
      }
      for (int left = Math.min(perMs, queue.size()); left > 0; left--) {
        longestWaitMs = Math.max(longestWaitMs, nowMs - queue.remove());
        limit.onServed(1);
        served++;
      }
    }
  }

  private long nanos() {
    return nowMs * 1_000_000;
  }
}
