package quarry.meta.simulation.world;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run's time, events and luck. */
public final class World {
  public static final long MICROS = 1_000;
  public static final long MILLIS = 1_000_000;
  public static final long SECONDS = 1_000_000_000;

  /** Hundreds of times what a run needs, so only something that spins reaches it. */
  private static final long MAX_EVENTS = 20_000_000;

  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Set<Probe> probes = EnumSet.noneOf(Probe.class);
  private final Map<Probe, Consumer<String>> traps = new EnumMap<>(Probe.class);
  private final Dice dice;
  private final @Nullable Consumer<String> trace;
  private long now;
  private long scheduled;
  private long fingerprint;
  private long maxEvents = MAX_EVENTS;

  /** With a trace, the run tells its story line by line. That does not change the run. */
  public World(long seed, @Nullable Consumer<String> trace) {
    this.dice = new Dice(seed);
    this.trace = trace;
  }

  /** Raises the limit on events for a cluster this many times the usual size. */
  public void scaleEventLimit(int factor) {
    maxEvents = MAX_EVENTS * factor;
  }

  /** True time in nanoseconds, which only the simulator and its checkers may read. */
  public long now() {
    return now;
  }

  public Dice dice() {
    return dice;
  }

  public void after(long delayNanos, Runnable action) {
    events.add(new Event(now + delayNanos, scheduled++, action));
  }

  public void runFor(long nanos) {
    long end = now + nanos;
    while (!events.isEmpty() && events.peek().at() <= end) {
      Event event = events.remove();
      now = event.at();
      fingerprint = fingerprint * 31 + now + event.order();
      event.action().run();
      Violation.unless(scheduled < maxEvents, "progress", () -> "something is spinning");
    }
    now = end;
  }

  /** Records that a fault was injected or a rare path ran. */
  public void hit(Probe probe, String where) {
    probes.add(probe);
    Consumer<String> trap = traps.remove(probe);
    if (trap != null) {
      after(dice.scale(10 * MICROS, 20 * MILLIS), () -> trap.accept(where));
    }
    if (isTracing()) {
      trace(where + " " + probe);
    }
  }

  /** Acts just after the probe is next hit, since random times seldom fall in narrow windows. */
  public void afterNext(Probe probe, Consumer<String> action) {
    traps.merge(probe, action, Consumer::andThen);
  }

  public Set<Probe> probes() {
    return probes;
  }

  public boolean isTracing() {
    return trace != null;
  }

  public void trace(String line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%10.3f ms  %s", now / (double) MILLIS, line));
    }
  }

  public long eventCount() {
    return scheduled;
  }

  /** Differs between two runs unless the same events ran at the same times. */
  public long fingerprint() {
    return fingerprint;
  }
}
