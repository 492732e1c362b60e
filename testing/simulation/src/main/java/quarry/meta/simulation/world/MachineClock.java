package quarry.meta.simulation.world;

import quarry.meta.consensus.Clock;

/** A machine's clocks: each has its own origin, both drift, and either may be disturbed. */
public final class MachineClock implements Clock {
  /** No clock runs more than one part in this many fast or slow. */
  private static final int DRIFT_DIVISOR = 20;

  private final World world;
  private final double rate;
  private long monotonicOffset;
  private long wallOffset;

  public MachineClock(World world) {
    this(world, DRIFT_DIVISOR);
  }

  /** A clock that runs at most one part in {@code driftDivisor} fast or slow. */
  public MachineClock(World world, int driftDivisor) {
    this.world = world;
    Dice dice = world.dice();
    rate = dice.chance(0.5) ? 1 : 1 + dice.between(-100, 100) / 100.0 / driftDivisor;
    monotonicOffset = dice.around(1_000 * World.SECONDS) - 1_000 * World.SECONDS;
    wallOffset = 1_800_000_000L * World.SECONDS + dice.around(World.SECONDS);
  }

  /** The most true time that can pass while a machine measures this much. */
  public static long longestTrueTime(long nanos) {
    return nanos + nanos / (DRIFT_DIVISOR - 1) + 3 * World.MILLIS;
  }

  @Override
  public long nanos() {
    return elapsed() + monotonicOffset;
  }

  @Override
  public long wallMillis() {
    return (elapsed() + wallOffset) / World.MILLIS;
  }

  /** The true time until {@link #nanos} reaches a deadline, up to a minute. */
  public long delayUntil(long deadline) {
    long left =
        deadline <= nanos() ? 0 : Math.min(deadline, nanos() + 60 * World.SECONDS) - nanos();
    return left == 0 ? 0 : (long) (left / rate) + 2;
  }

  public void stepWall(long nanos) {
    wallOffset += nanos;
  }

  /** Both clocks gain this much, as when their common source leaps. */
  public void leap(long nanos) {
    monotonicOffset += nanos;
    wallOffset += nanos;
  }

  /** The machine has been suspended for this long, and its monotonic clock stood still. */
  void missed(long nanos) {
    monotonicOffset -= (long) (nanos * rate) - 1;
  }

  private long elapsed() {
    return (long) (world.now() * rate);
  }
}
