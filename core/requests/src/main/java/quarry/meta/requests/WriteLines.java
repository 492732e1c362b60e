package quarry.meta.requests;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import quarry.meta.namespace.write.PendingWrite;

/**
 * Writes of one class that wait for the leader, in a line for each caller. The lines take turns,
 * and together hold what has lately been worked off in a short time. Beyond that, only a caller
 * with less than an equal share gets in. Amounts are in {@link PendingWrite#work}. Not thread-safe.
 */
final class WriteLines {
  /** What a line may give in one turn. It makes up for any excess by missing later turns. */
  private static final int TURN = 64;

  /** Beyond any leader. Lines that keep emptying show only that it is faster than their callers. */
  private static final double MAX_PER_SECOND = 400_000;

  /** Keeps a leader fed that has only paused. */
  private static final long MIN_BUDGET = 1024;

  /** A line is closed once its first write has waited this many times as long as was intended. */
  private static final int STUCK_FACTOR = 3;

  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The rate covers about this many samples. */
  private static final int SAMPLES = 4;

  private record Waiting(PendingWrite write, long sinceNanos) {}

  private static final class Line {
    final Object caller;
    final Deque<Waiting> writes = new ArrayDeque<>(1);
    long work;
    long credit = TURN;

    Line(Object caller) {
      this.caller = caller;
    }

    long waitNanos(long nowNanos) {
      return nowNanos - writes.getFirst().sinceNanos;
    }
  }

  private final long capacity;
  private final long intendedWaitNanos;

  // Both have the same lines, none of which is empty.
  private final Map<Object, Line> lines = new HashMap<>();
  private final Deque<Line> turns = new ArrayDeque<>();

  private long work;
  private double perSecond = MAX_PER_SECOND;
  private long sampledNanos;
  private long takenSinceSample;
  private boolean hasEmptied = true;

  /**
   * @param capacity what memory allows, however fast the leader is
   */
  WriteLines(long capacity, long intendedWaitNanos, long nowNanos) {
    this.capacity = capacity;
    this.intendedWaitNanos = intendedWaitNanos;
    this.sampledNanos = nowNanos;
  }

  /** The answer does not depend on the write's size, so that large ones do not starve. */
  boolean hasRoomFor(Object caller, long nowNanos) {
    Line line = lines.get(caller);
    if (work >= capacity || line == null) {
      return work < capacity;
    }
    long budget = budget();
    return (work < budget || line.work < budget / lines.size())
        && line.waitNanos(nowNanos) < STUCK_FACTOR * intendedWaitNanos;
  }

  /** Whether some callers are likely to find no room. */
  boolean isCrowded(long nowNanos) {
    return work >= budget() || waitNanos(nowNanos) >= intendedWaitNanos;
  }

  void add(Object caller, PendingWrite write, long nowNanos) {
    Line line = lines.computeIfAbsent(caller, Line::new);
    if (line.writes.isEmpty()) {
      turns.add(line);
    }
    line.writes.add(new Waiting(write, nowNanos));
    line.work += write.work();
    work += write.work();
  }

  /** Takes the write whose turn it is. There must be one. */
  PendingWrite take() {
    while (turns.getFirst().credit <= 0) {
      turns.getFirst().credit += TURN;
      turns.add(turns.removeFirst());
    }
    Line line = turns.getFirst();
    PendingWrite write = line.writes.removeFirst().write;
    line.credit -= write.work();
    line.work -= write.work();
    work -= write.work();
    takenSinceSample += write.work();
    if (line.writes.isEmpty()) {
      lines.remove(turns.removeFirst().caller);
      hasEmptied |= isEmpty();
    }
    return write;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  /** How long the write whose turn it is has waited. */
  long waitNanos(long nowNanos) {
    return isEmpty() ? 0 : Math.max(0, turns.getFirst().waitNanos(nowNanos));
  }

  /** Measures the rate. Call it often while writes wait. */
  void sample(long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      double seconds = secondsOf(nowNanos - sampledNanos);
      double seen = takenSinceSample / seconds;
      perSecond =
          hasEmptied
              ? Math.min(MAX_PER_SECOND, Math.max(seen, (perSecond + MIN_BUDGET) * (1 + seconds)))
              : perSecond + (seen - perSecond) / SAMPLES;
      sampledNanos = nowNanos;
      takenSinceSample = 0;
      hasEmptied = isEmpty();
    }
  }

  /** What the leader works off while writes wait. */
  double perSecond() {
    return perSecond;
  }

  long workIn(long nanos) {
    return (long) (perSecond * secondsOf(nanos));
  }

  /** Leaves a quarter of the capacity to callers who have less than their share. */
  private long budget() {
    return Math.min(capacity - capacity / 4, Math.max(MIN_BUDGET, workIn(intendedWaitNanos)));
  }

  private static double secondsOf(long nanos) {
    return (double) nanos / TimeUnit.SECONDS.toNanos(1);
  }
}
