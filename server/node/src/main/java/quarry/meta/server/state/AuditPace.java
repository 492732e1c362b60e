package quarry.meta.server.state;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import quarry.meta.namespace.read.Pins;

/** How an audit shares its core: it works in steps, and rests less while it is behind. */
public enum AuditPace {
  /**
   * A step is a fraction of a millisecond, so that no read waits long for the core. It hurries only
   * to end within a third of the time that its pin would last.
   */
  LISTENER(500, 3) {
    @Override
    boolean isLate(long elapsedNanos, long rows, double progress) {
      Duration deadline = Pins.MAX_AGE.dividedBy(3);
      return elapsedNanos > progress * deadline.toNanos();
    }
  },

  /**
   * A step is long enough to repay its seek into every table. The pin keeps replaced rows on disk,
   * so it keeps up a rate that reads two billion keys within two hours.
   */
  VOTER(10_000, 1) {
    @Override
    boolean isLate(long elapsedNanos, long rows, double progress) {
      return rows < TimeUnit.NANOSECONDS.toMillis(elapsedNanos) * VOTER_ROWS_PER_MS;
    }
  };

  private static final int VOTER_ROWS_PER_MS = 300;

  /** An audit that is on time rests this many times as long as it works. */
  private static final int REST_FACTOR = 19;

  /** A longer step has waited for the disk or the core, and so has rested already. */
  private static final long MAX_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final int rowsPerStep;
  private final int restFactorWhenLate;

  AuditPace(int rowsPerStep, int restFactorWhenLate) {
    this.rowsPerStep = rowsPerStep;
    this.restFactorWhenLate = restFactorWhenLate;
  }

  /** Takes the last step's length, and how far the audit has got in how long. */
  long restNanos(long stepNanos, long elapsedNanos, long rows, double progress) {
    int factor = isLate(elapsedNanos, rows, progress) ? restFactorWhenLate : REST_FACTOR;
    return Math.min(stepNanos, MAX_WORK_NANOS) * factor;
  }

  abstract boolean isLate(long elapsedNanos, long rows, double progress);
}
