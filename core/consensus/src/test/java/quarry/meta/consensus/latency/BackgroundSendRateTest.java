package quarry.meta.consensus.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.function.ToDoubleBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackgroundSendRateTest {
  private static final int CHUNK_BYTES = 16 << 10;
  private static final long TICK_NANOS = 100_000;

  /** Two billion keys of 86 bytes, within the hour that docs/operations/sizing.md allows. */
  private static final double FILL_BYTES_PER_SECOND = 2e9 * 86 / 3600;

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

  /** Delays that have nothing to do with the link, by the number of the look. */
  enum Noise {
    NONE((_, _) -> 0),
    STEADY((_, _) -> 10),
    HALF_OF_ALL_LOOKS((random, _) -> random.nextBoolean() ? 12 : 0),
    ANY_LENGTH((random, _) -> 8 * random.nextExponential()),
    BURSTS((random, look) -> look % 20 < 10 ? random.nextDouble(5, 30) : 0);

    @SuppressWarnings("ImmutableEnumChecker") // None holds state.
    final ToDoubleBiFunction<Random, Long> millis;

    Noise(ToDoubleBiFunction<Random, Long> millis) {
      this.millis = millis;
    }
  }

  @ParameterizedTest
  @EnumSource
  void busyProcessorsDoNotStarveACopy(Noise noise) {
    Outcome outcome = copy(125_000_000, 0.1, noise);

    assertThat(outcome.bytesPerSecond).isGreaterThan(125_000_000 / 8);
    assertThat(outcome.meanQueueNanos).isLessThan(MILLISECONDS.toNanos(6));
  }

  @ParameterizedTest
  @EnumSource
  void busyProcessorsLetAListenerFillInTime(Noise noise) {
    assertThat(copy(125_000_000, 0.1, noise).bytesPerSecond).isGreaterThan(FILL_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.8, 0.95})
  void aQueueThatDrainsSlowlyIsNotTakenForNoise(double replicationShare) {
    Outcome outcome = copy(50_000_000, replicationShare, Noise.NONE);

    assertThat(outcome.bytesPerSecond).isGreaterThan((1 - replicationShare) * 50_000_000 / 2);
    assertThat(outcome.meanQueueNanos).isLessThan(MILLISECONDS.toNanos(2));
  }

  @Test
  void aLinkThatReplicationFillsCarriesOnlyATrickle() {
    Outcome outcome = copy(50_000_000, 1.1, Noise.NONE);

    assertThat(outcome.bytesPerSecond).isBetween(100_000.0, 1_100_000.0);
  }

  @Test
  @ExpectedToFail("journal/bugs/copy-crawls-behind-delays.md")
  void longDelaysOnAnIdleLinkLetAListenerFillInTime() {
    assertThat(copy(125_000_000, 0.1, (_, _) -> 60).bytesPerSecond)
        .isGreaterThan(FILL_BYTES_PER_SECOND);
  }

  private record Outcome(double bytesPerSecond, long meanQueueNanos) {}

  private static Outcome copy(long linkBytesPerSecond, double replicationShare, Noise noise) {
    return copy(linkBytesPerSecond, replicationShare, noise.millis);
  }

  /** Over a minute, beside replication. A look sees the ping that the one before it sent. */
  private static Outcome copy(
      long linkBytesPerSecond,
      double replicationShare,
      ToDoubleBiFunction<Random, Long> noiseMillis) {
    BackgroundSendRate spare = new BackgroundSendRate(0);
    Random random = new Random(1);
    long look = MILLISECONDS.toNanos(50);
    long buffer = MILLISECONDS.toNanos(200);
    long queue = 0;
    long ping = 0;
    long sentBytes = 0;
    LongSummaryStatistics queues = new LongSummaryStatistics();
    for (long now = 0; now < SECONDS.toNanos(70); now += TICK_NANOS) {
      boolean measured = now >= SECONDS.toNanos(10);
      queue = Math.clamp(queue + (long) ((replicationShare - 1) * TICK_NANOS), 0, buffer);
      if (now % look == 0) {
        spare.look(ping);
        ping = queue + (long) (1e6 * noiseMillis.applyAsDouble(random, now / look));
      }
      while (spare.allows(now)) {
        spare.spend(CHUNK_BYTES, now);
        queue += SECONDS.toNanos(CHUNK_BYTES) / linkBytesPerSecond;
        sentBytes += measured ? CHUNK_BYTES : 0;
      }
      if (measured) {
        queues.accept(queue);
      }
    }
    return new Outcome(sentBytes / 60.0, (long) queues.getAverage());
  }

  @Test
  void aNodeThatMeasuresNoRoundTripsIsNotHeldBack() {
    BackgroundSendRate backgroundRate = new BackgroundSendRate(0);
    backgroundRate.spend(1L << 30, 0);

    assertThat(backgroundRate.allows(0)).isTrue();
  }
}
