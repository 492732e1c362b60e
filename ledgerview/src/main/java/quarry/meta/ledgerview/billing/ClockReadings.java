package quarry.meta.ledgerview.billing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.TimeStep;

/**
 * Holds the log's time against the mirror's monotonic clock. Voters that have all rebooted, and
 * whose clocks then step back, cannot tell whether those came up ahead or had drifted for weeks. A
 * mirror that ran through the outage has measured it, and can. For one thread.
 */
final class ClockReadings {
  /** A mirror that took longer to catch up again may have been paused while it held the entry. */
  private static final long MAX_PAUSE_MS = 2000;

  /** Half of the smallest step, since a reading may be late. */
  private static final long AGREEMENT_MS = TimeStep.TOLERANCE_MS / 2;

  private static final int MAX_READINGS = 256;

  private record Reading(long logMs, long ownMs) {
    /** When this was taken, if the later one is right. */
    long timeBy(Reading later) {
      return later.logMs - (later.ownMs - ownMs);
    }

    boolean agreesWith(Reading later) {
      return agree(logMs, timeBy(later));
    }

    /** A late reading can only seem behind. */
    boolean isAheadOutside(List<ClockDoubt> doubts, Reading right) {
      return logMs - timeBy(right) > TimeStep.TOLERANCE_MS
          && doubts.stream().noneMatch(doubt -> doubt.covers(timeBy(right)));
    }

    boolean runsOnTo(Reading next) {
      return agreesWith(next) && next.logMs - logMs <= TimeStep.TOLERANCE_MS;
    }
  }

  /** The last of each stretch in which the log's time ran evenly, newest first. */
  private final Deque<Reading> readings = new ArrayDeque<>();

  private Reading previous = new Reading(Long.MAX_VALUE, 0);

  /** This mirror or the active one has just applied the log's last entry, which has this time. */
  void caughtUp(long logMs, long nowMs) {
    Reading reading = new Reading(logMs, nowMs);
    if (logMs > previous.logMs && nowMs - previous.ownMs <= MAX_PAUSE_MS) {
      if (!readings.isEmpty() && readings.getFirst().runsOnTo(reading)) {
        readings.removeFirst();
      } else if (readings.size() == MAX_READINGS) {
        readings.removeLast();
      }
      readings.addFirst(reading);
    }
    previous = reading;
  }

  static boolean agree(long oneMs, long otherMs) {
    return Math.abs(oneMs - otherMs) <= AGREEMENT_MS;
  }

  /** Whether {@link #check} may find something, given a fresh time. */
  boolean mayNarrow(List<ClockDoubt> doubts) {
    return !readings.isEmpty()
        && !doubts.isEmpty()
        && !doubts.getLast().isOpen()
        && doubts.getLast().fromMs() < doubts.getLast().firstStepMs();
  }

  /**
   * If the last doubt has been confirmed, finds the latest time before its steps at which the
   * clocks were as right as they are now, and had not yet been seen ahead within it.
   *
   * @param logMs the present time, as an operator or the mirror's wall clock has confirmed it. If
   *     it is stale, nothing is found
   */
  Optional<ClockCheck> check(List<ClockDoubt> doubts, long logMs, long nowMs) {
    if (doubts.isEmpty() || doubts.getLast().isOpen()) {
      return Optional.empty();
    }
    ClockDoubt doubt = doubts.getLast();
    long latestMs = Math.min(doubt.firstStepMs(), doubt.toMs());
    Reading confirmed = new Reading(logMs, nowMs);
    List<ClockDoubt> earlier = doubts.subList(0, doubts.size() - 1);
    return readings.reversed().stream()
        .filter(each -> each.logMs > doubt.fromMs() && each.logMs <= latestMs)
        .takeWhile(each -> !each.isAheadOutside(earlier, confirmed))
        .filter(each -> each.agreesWith(confirmed))
        .reduce((_, later) -> later)
        .map(right -> new ClockCheck(doubt.fromMs(), doubt.clockMs(), right.logMs));
  }
}
