package quarry.meta.server.metrics;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import quarry.meta.protocol.wire.RequestRate;

/**
 * Finds the names with the most requests in the last 10 to 20 seconds. It counts a random sample,
 * which thins as the rate rises, with the Space-Saving algorithm (Metwally, Agrawal and El Abbadi,
 * 2005). A request outside the sample costs one thread-local random number. Thread-safe.
 */
public final class BusiestNames {
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A name with more than one request in this many is sure to be kept. */
  private static final int COUNTERS = 128;

  private static final int SHOWN = 10;

  /** After this many samples the sample is halved, so a window takes some thousands at any rate. */
  private static final int SAMPLES_PER_STEP = 1024;

  private static final class Counter {
    /** What it took over from the name that it displaced, which may have been this name's. */
    long inherited;

    long own;

    long most() {
      return inherited + own;
    }
  }

  private final LongSupplier clock;

  /** A power of two: one request in this many is counted, as this many. */
  private volatile int stride = 1;

  // Guarded by this.
  private Map<String, Counter> current = new HashMap<>();
  private Map<String, Counter> previous = Map.of();
  private long previousStart;
  private long currentStart;
  private int samples;

  public BusiestNames(LongSupplier nanoClock) {
    this.clock = nanoClock;
    this.currentStart = nanoClock.getAsLong();
    this.previousStart = currentStart;
  }

  /** Counts a request under the name that the function gives it, unless that is empty. */
  public <T> void count(T request, Function<T, String> nameOf) {
    int weight = stride;
    if ((ThreadLocalRandom.current().nextInt() & (weight - 1)) == 0) {
      add(nameOf.apply(request), weight);
    }
  }

  /** The same for several requests, which the function knows by their numbers. */
  public void countEach(int requests, IntFunction<String> nameOf) {
    int weight = stride;
    for (int i = ThreadLocalRandom.current().nextInt() & (weight - 1); i < requests; i += weight) {
      add(nameOf.apply(i), weight);
    }
  }

  /** The busiest first. */
  public synchronized List<RequestRate> top() {
    double seconds = Math.max(1, (turn() - previousStart) / 1e9);
    Map<String, Long> counts = new HashMap<>();
    for (Map<String, Counter> window : List.of(previous, current)) {
      window.forEach((name, counter) -> counts.merge(name, counter.own, Long::sum));
    }
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(SHOWN)
        .map(
            each ->
                RequestRate.newBuilder()
                    .setName(each.getKey())
                    .setPerSecond(each.getValue() / seconds)
                    .build())
        .toList();
  }

  private synchronized void add(String name, int weight) {
    turn();
    if (++samples % SAMPLES_PER_STEP == 0) {
      stride = 2 * stride;
    }
    if (name.isEmpty()) {
      return;
    }
    Counter counter = current.get(name);
    if (counter == null) {
      counter = new Counter();
      if (current.size() == COUNTERS) {
        var least =
            Collections.min(
                current.entrySet(), Comparator.comparingLong(each -> each.getValue().most()));
        counter.inherited = least.getValue().most();
        current.remove(least.getKey());
      }
      current.put(name, counter);
    }
    counter.own += weight;
  }

  /** Begins a new window if one is due, and returns the time. */
  private long turn() {
    long now = clock.getAsLong();
    if (now - currentStart >= WINDOW_NANOS) {
      boolean isRecent = now - currentStart < 2 * WINDOW_NANOS;
      previous = isRecent ? current : Map.of();
      previousStart = isRecent ? currentStart : now - WINDOW_NANOS;
      current = new HashMap<>();
      currentStart = now;
      samples = 0;
      // Starting from every request again would do most of a window's counting in a few moments.
      stride = isRecent ? Math.max(1, stride / 4) : 1;
    }
    return now;
  }
}
