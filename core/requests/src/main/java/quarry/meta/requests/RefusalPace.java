package quarry.meta.requests;

import java.util.concurrent.TimeUnit;
import quarry.meta.consensus.check.ReadGate;

/**
 * Slows callers that retry at once at a node that is out of service, or at a busy voter, since
 * refusing them would take the processor with which it catches up or writes. Other callers have
 * left by then, or ask seldom enough to be refused at once. See journal/restarting-listeners.md.
 * Called on one loop.
 */
final class RefusalPace {
  static final int PROMPT_CALLS = 50;
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Past the lag limit by this much, a node has left the directory and failed health checks. */
  static final long NOTICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReadGate gate;
  private long periodBegan;
  private long calls;

  RefusalPace(ReadGate gate) {
    this.gate = gate;
  }

  /** How long to hold a call that has just arrived and must be refused. */
  long delayNanos(long now) {
    boolean isKnown = gate.stalenessNanos() - NOTICE_NANOS > gate.maxLagNanos();
    return !isKnown || isPrompt(now) ? 0 : Math.min(MAX_DELAY_NANOS, gate.maxLagNanos());
  }

  /** The same for a call that the {@link ReadAllowance} has no room for. */
  long delayForLoadNanos(long now) {
    return isPrompt(now) ? 0 : PERIOD_NANOS;
  }

  private boolean isPrompt(long now) {
    if (calls == 0 || now - periodBegan >= PERIOD_NANOS) {
      periodBegan = now;
      calls = 0;
    }
    return ++calls <= PROMPT_CALLS;
  }
}
