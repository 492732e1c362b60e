package quarry.meta.bench.load;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import quarry.meta.bench.report.Op;

/** Samples the time from a write's acknowledgement until Ledgerview's tables show it. */
final class LagWatch {
  private static final Duration POLL = Duration.ofMillis(10);

  /** Samples that have not appeared this long after the run count as failures. */
  private static final long GRACE_NANOS = 5 * Schedule.SECOND_NANOS;

  private record Sample(long index, long nanos) {}

  private LagWatch() {}

  static void run(Traffic traffic, LedgerviewTables tables)
      throws SQLException, InterruptedException {
    Queue<Sample> waiting = new ArrayDeque<>();
    long end = traffic.schedule.endNanos();
    long sampled = 0;
    for (long now = System.nanoTime();
        now - end < (waiting.isEmpty() ? 0 : GRACE_NANOS);
        now = System.nanoTime()) {
      long acknowledged = traffic.history.acknowledgedIndex();
      if (acknowledged > sampled && now - end < 0) {
        waiting.add(new Sample(acknowledged, now));
        sampled = acknowledged;
      }
      long applied = tables.appliedIndex();
      while (!waiting.isEmpty() && waiting.element().index <= applied) {
        traffic.recorder.answered(Op.LEDGERVIEW_LAG, waiting.remove().nanos, 0);
      }
      Thread.sleep(POLL);
    }
    waiting.forEach(late -> traffic.recorder.failed(Op.LEDGERVIEW_LAG, late.nanos, "far behind"));
  }
}
