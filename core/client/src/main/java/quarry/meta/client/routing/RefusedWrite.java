package quarry.meta.client.routing;

import java.util.random.RandomGenerator;

/**
 * One leader's refusals of one write. They may concern only that write, such as a large batch, so
 * from the second it steps aside, and pauses by itself while the others go ahead.
 */
final class RefusedWrite {
  final Remote leader;
  private final Backoff pause;
  private long servedBefore;
  private int refusals;

  RefusedWrite(Remote leader, RandomGenerator random) {
    this.leader = leader;
    this.pause = Backoff.afterRefusals(random);
  }

  /** Returns whether the leader has served another write since it last refused this one. */
  boolean onRefused(long now) {
    boolean servesOthers = ++refusals > 1 && isOvertaken();
    servedBefore = leader.servedWrites();
    if (standsAside()) {
      pause.fail(now);
    }
    return servesOthers;
  }

  /** Whether the leader has served another write since its last refusal of this one. */
  boolean isOvertaken() {
    return leader.servedWrites() > servedBefore;
  }

  boolean standsAside() {
    return refusals > 1;
  }

  boolean isPausing(long now) {
    return pause.isPausing(now);
  }
}
