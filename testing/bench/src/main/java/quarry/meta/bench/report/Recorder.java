package quarry.meta.bench.report;

import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Collects a run's outcomes from any thread. Requests due before the start are warm-up: they are
 * not timed, but a wrong answer to one still counts.
 */
public final class Recorder {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long TICK_NANOS = Tally.TICK_MS * 1_000_000L;

  /** Enough to see a pattern. */
  static final int EXAMPLES = 5;

  private final long startNanos;
  private final int seconds;
  private final List<Tally> tallies = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // One recorder serves a whole run, on a few threads.
  private final ThreadLocal<Tally> local = ThreadLocal.withInitial(this::newTally);

  private final LongAdder finished = new LongAdder();
  private final LongAdder entries = new LongAdder();
  private final AtomicLong wrong = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();
  private final ConcurrentLinkedQueue<String> examples = new ConcurrentLinkedQueue<>();

  public Recorder(long startNanos, int seconds) {
    this.startNanos = startNanos;
    this.seconds = seconds;
  }

  /** Records an answer that arrived just now and held this many records or prefixes. */
  public void answered(Op op, long dueNanos, int entryCount) {
    long now = System.nanoTime();
    Tally tally = local.get();
    synchronized (tally) {
      if (isTimed(dueNanos)) {
        tally.of(op).addAnswer(now - dueNanos);
        Latencies second = second(tally, op, dueNanos);
        if (second != null) {
          second.addAnswer(now - dueNanos);
        }
        entries.add(entryCount);
      }
      if (isTimed(now) && (op.read || op == Op.WRITE)) {
        (op.read ? tally.readTicks() : tally.writeTicks())
            [(int) ((now - startNanos) / TICK_NANOS)]++;
      }
    }
    finish(op);
  }

  /** Records a refusal or a time-out. */
  public void failed(Op op, long dueNanos, Object reason) {
    if (isTimed(dueNanos)) {
      Tally tally = local.get();
      synchronized (tally) {
        tally.of(op).addFailure();
        Latencies second = second(tally, op, dueNanos);
        if (second != null) {
          second.addFailure();
        }
      }
      if (failures.incrementAndGet() <= EXAMPLES) {
        examples.add("failed (" + op.label + "): " + reason);
      }
    }
    finish(op);
  }

  /** Counts a wrong answer, beside whatever was recorded for its timing. */
  public void wrong(String what) {
    if (wrong.incrementAndGet() <= EXAMPLES) {
      examples.add("WRONG: " + what);
    }
  }

  /** How many reads and writes have ended, well or badly, warm-up included. */
  public long finished() {
    return finished.sum();
  }

  public long wrongAnswers() {
    return wrong.get();
  }

  public long failures() {
    return failures.get();
  }

  public long entries() {
    return entries.sum();
  }

  public List<String> examples() {
    return List.copyOf(examples);
  }

  public Tally tally() {
    Tally total = Tally.empty(seconds);
    for (Tally tally : tallies) {
      synchronized (tally) {
        total.add(tally);
      }
    }
    return total;
  }

  private void finish(Op op) {
    if (op.read || op == Op.WRITE) {
      finished.increment();
    }
  }

  private boolean isTimed(long nanos) {
    return nanos - startNanos >= 0 && nanos - startNanos < seconds * SECOND_NANOS;
  }

  private @Nullable Latencies second(Tally tally, Op op, long dueNanos) {
    Tally.Second second = tally.timeline().get((int) ((dueNanos - startNanos) / SECOND_NANOS));
    return op.read ? second.reads() : op == Op.WRITE ? second.writes() : null;
  }

  private Tally newTally() {
    Tally tally = Tally.empty(seconds);
    tallies.add(tally);
    return tally;
  }
}
