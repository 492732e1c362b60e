package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;
import quarry.meta.protocol.Limits;

/**
 * How many keys of one {@link WriteLane} the leader may owe answers for, and how long answers take.
 * It shrinks to what the leader accepts, and to what it answers well within the calls' time.
 */
final class WriteWindow {
  private static final int MIN_KEYS = 16;
  private static final int FIRST_KEYS = 4096;

  /** The leader stops reading at half of this. More would wait in the socket, in a fixed order. */
  private static final int MAX_WRITES = 2 * Limits.REQUESTS_IN_FLIGHT;

  /** An answer is slow once it has taken this share of its call's time. */
  private static final int SLOW_DIVISOR = 3;

  /** A shorter wait says more of the caller's timeout than of the leader. */
  private static final long MIN_SLOW_NANOS = MILLISECONDS.toNanos(250);

  /** A leader that answers this soon has no queue to speak of. */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(100);

  /** What is known of the leader's load holds for this long, and one more answer's time. */
  private static final long NEWS_NANOS = MILLISECONDS.toNanos(2000);

  /** Near the leader's limit, it grows by this share in a round trip. Otherwise it doubles. */
  private static final double CAREFUL_GROWTH = 0.125;

  /** The mean covers about this many keys, or the window if that is less. */
  private static final int MEAN_KEYS = 1024;

  private final Backoff refusals;
  private double size = FIRST_KEYS;
  private int owedKeys;
  private int owedWrites;
  private long meanNanos;

  /** What the last write took that had hardly any of this lane's before it. */
  private long unloadedNanos;

  private long carefulUntil;
  private long answeringUntil;

  WriteWindow(RandomGenerator random, long now) {
    this.refusals = Backoff.afterRefusals(random);
    this.carefulUntil = now;
    this.answeringUntil = now;
  }

  boolean hasRoom(long now) {
    return owedKeys < size && owedWrites < MAX_WRITES && !refusals.isPausing(now);
  }

  boolean isIdle() {
    return owedWrites == 0;
  }

  /** Whether the leader has lately answered a write. */
  boolean isAnswering(long now) {
    return now - answeringUntil < 0;
  }

  /** How much time a write should have left when it is sent. A new one always has that much. */
  long neededNanos(Call call) {
    return Math.min(meanNanos + meanNanos / 2, call.timeoutNanos / 2);
  }

  void onSent(Attempt attempt) {
    attempt.window = this;
    attempt.keysAhead = owedKeys;
    owedKeys += attempt.call.keys;
    owedWrites++;
  }

  /** The attempt has ended, or has gone to a former leader. */
  void onSettled(Attempt attempt) {
    owedKeys -= attempt.call.keys;
    owedWrites--;
  }

  void onAnswered(Attempt attempt, long now) {
    long tookNanos = now - attempt.sentAt;
    int keys = attempt.call.keys;
    double weight = isAnswering(now) ? Math.min(1, keys / Math.min(size, MEAN_KEYS)) : 1;
    meanNanos += (long) ((tookNanos - meanNanos) * weight);
    unloadedNanos = attempt.keysAhead < MIN_KEYS ? tookNanos : unloadedNanos;
    answeringUntil = now + NEWS_NANOS + meanNanos;
    refusals.succeedUnlessPausing(now);
    if (!shrinkIfSlow(attempt, now) && attempt.keysAhead + keys >= size / 2) {
      boolean isCareful = tookNanos > QUICK_NANOS && now - carefulUntil < 0;
      size += isCareful ? keys * CAREFUL_GROWTH : keys;
    }
  }

  /** The leader has no room for more than it owes. */
  void onRefused(long now) {
    shrinkTo(owedKeys, now);
    if (owedKeys < MIN_KEYS) {
      refusals.fail(now);
    }
  }

  /** If the attempt has taken too long, keeps only the share of those ahead that was in time. */
  boolean shrinkIfSlow(Attempt attempt, long now) {
    long tookNanos = now - attempt.sentAt;
    long shareNanos = Math.max(MIN_SLOW_NANOS, attempt.call.timeoutNanos / SLOW_DIVISOR);
    // A smaller window would not make distant or slow disks any quicker.
    long slowNanos = Math.max(shareNanos, 2 * Math.min(unloadedNanos, shareNanos));
    if (tookNanos > slowNanos) {
      shrinkTo((double) (attempt.keysAhead + attempt.call.keys) * slowNanos / tookNanos, now);
    }
    return tookNanos > slowNanos;
  }

  private void shrinkTo(double keys, long now) {
    size = Math.max(MIN_KEYS, Math.min(size, keys));
    carefulUntil = now + NEWS_NANOS + meanNanos;
  }
}
