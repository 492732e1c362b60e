package quarry.meta.consensus.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import quarry.meta.consensus.Clock;
import quarry.meta.protocol.SmallSteps;
import quarry.meta.protocol.TimeStep;

/**
 * The last step of this machine's wall clock against its monotonic one. With it, a new leader tells
 * an outage from a jump of the clocks. For one thread at a time.
 */
final class OwnClockSteps {
  private static final long SMALLEST_STEP_MILLIS = 1000;

  /** A millisecond of small steps is forgotten in this time, since oscillators need correcting. */
  private static final long FORGETTING_NANOS = SECONDS.toNanos(1);

  private final Clock clock;
  private SmallSteps small = SmallSteps.NONE;
  private long forgottenAt;
  private long lastWallMillis;
  private long leadMillis;

  /** What the clock read after its last step, or when the process started. */
  private long steadySinceMillis;

  // The last step, and what the clock read at both ends of the steady run before it.
  private long stepMillis;
  private long earlierSinceMillis;
  private long earlierUntilMillis;

  OwnClockSteps(Clock clock) {
    this.clock = clock;
    this.lastWallMillis = clock.wallMillis();
    this.leadMillis = lastWallMillis - NANOSECONDS.toMillis(clock.nanos());
    this.forgottenAt = clock.nanos();
    this.steadySinceMillis = lastWallMillis;
  }

  /** Reads the wall clock, and notes whether it has stepped. */
  long read() {
    long wall = clock.wallMillis();
    long now = clock.nanos();
    long lead = wall - NANOSECONDS.toMillis(now);
    long forgottenMillis = Math.max(0, now - forgottenAt) / FORGETTING_NANOS;
    forgottenAt += forgottenMillis * FORGETTING_NANOS;
    small = small.plus(lead - leadMillis, forgottenMillis);
    if (Math.abs(lead - leadMillis) > SMALLEST_STEP_MILLIS) {
      stepMillis = lead - leadMillis;
      earlierSinceMillis = steadySinceMillis;
      earlierUntilMillis = lastWallMillis;
      steadySinceMillis = wall;
    }
    leadMillis = lead;
    lastWallMillis = wall;
    return wall;
  }

  SmallSteps small() {
    return small;
  }

  /** How far the clock has stepped forward since it read this time. Empty if that is unknown. */
  OptionalLong since(long millis) {
    long now = read();
    if (isWithin(millis, steadySinceMillis, now)) {
      return OptionalLong.of(0);
    }
    return stepMillis > 0 && isWithin(millis, earlierSinceMillis, earlierUntilMillis)
        ? OptionalLong.of(stepMillis)
        : OptionalLong.empty();
  }

  private static boolean isWithin(long millis, long fromMillis, long toMillis) {
    return millis >= fromMillis && millis <= toMillis + TimeStep.TOLERANCE_MS;
  }
}
