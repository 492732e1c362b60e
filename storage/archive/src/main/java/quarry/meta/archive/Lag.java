package quarry.meta.archive;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * How old a write may be that the archive lacks. It goes by the archiver's monotonic clock alone,
 * since the log's time is another machine's. For one thread; {@link #get} may be called from any.
 */
final class Lag {
  /** While the archiver is behind, it keeps no more sightings than one for this long. */
  private static final long SPACING_MS = 1_000;

  /** Every write that was acknowledged before this time has this index or a lower one. */
  private record Sighting(long index, long atMs) {}

  private final LongSupplier monotonicMs;
  private final Deque<Sighting> ahead = new ArrayDeque<>();

  /** What was acknowledged before these times has been read, and is durable. */
  private long readAsOfMs;

  private volatile long durableAsOfMs;

  Lag(long initialMs, LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    this.readAsOfMs = monotonicMs.getAsLong() - initialMs;
    this.durableAsOfMs = readAsOfMs;
  }

  /** A request of this time was answered up to one index, by a node that had reached another. */
  void onRead(long askedAtMs, long readIndex, long nodeIndex) {
    while (!ahead.isEmpty() && ahead.getFirst().index <= readIndex) {
      readAsOfMs = ahead.removeFirst().atMs;
    }
    if (readIndex >= nodeIndex) {
      ahead.clear();
      readAsOfMs = askedAtMs;
    } else if (ahead.isEmpty() || askedAtMs - ahead.getLast().atMs >= SPACING_MS) {
      ahead.add(new Sighting(nodeIndex, askedAtMs));
    }
  }

  /** What it will be once all that has been read is durable. */
  long ofReadMs() {
    return monotonicMs.getAsLong() - readAsOfMs;
  }

  /** All that has been read is durable. */
  void onWritten() {
    durableAsOfMs = readAsOfMs;
  }

  Duration get() {
    long asOfMs = durableAsOfMs;
    return Duration.ofMillis(monotonicMs.getAsLong() - asOfMs);
  }
}
