package quarry.meta.consensus.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundSendRateTest {
  private static final int CHUNK_BYTES = 16 << 10;
  private static final long TICK_NANOS = 100_000;

  /** A copy with a window of 100 ms, over a plain queue. It fills the window if it is let. */
  @ParameterizedTest
  @ValueSource(longs = {5_000_000, 50_000_000, 1_000_000_000})
  void aCopyUsesMostOfAnyLinkAndKeepsItsQueueShort(long linkBytesPerSecond) {
    BackgroundSendRate backgroundRate = new BackgroundSendRate(0);
    List<Long> queues = new ArrayList<>();
    long linkFreeAt = 0;
    long sentBytes = 0;
    for (long now = 0; now < SECONDS.toNanos(30); now += TICK_NANOS) {
      boolean measured = now >= SECONDS.toNanos(10);
      if (now % MILLISECONDS.toNanos(50) == 0) {
        long queued = Math.max(0, linkFreeAt - now);
        backgroundRate.look(queued);
        if (measured) {
          queues.add(queued);
        }
      }
      while (linkFreeAt - now < MILLISECONDS.toNanos(100) && backgroundRate.allows(now)) {
        backgroundRate.spend(CHUNK_BYTES, now);
        linkFreeAt = Math.max(linkFreeAt, now) + SECONDS.toNanos(CHUNK_BYTES) / linkBytesPerSecond;
        sentBytes += measured ? CHUNK_BYTES : 0;
      }
    }

    assertThat(sentBytes / 20).isGreaterThan(linkBytesPerSecond / 2);
    assertThat(queues).allMatch(nanos -> nanos < MILLISECONDS.toNanos(20));
  }

  @Test
  void aNodeThatMeasuresNoRoundTripsIsNotHeldBack() {
    BackgroundSendRate backgroundRate = new BackgroundSendRate(0);
    backgroundRate.spend(1L << 30, 0);

    assertThat(backgroundRate.allows(0)).isTrue();
  }
}
