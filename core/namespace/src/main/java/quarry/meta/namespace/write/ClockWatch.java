package quarry.meta.namespace.write;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static quarry.meta.protocol.TimeStep.TOLERANCE_MS;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.ClockReference;
import quarry.meta.protocol.ClockWitness;

/**
 * Compares the voters' time with the leader's monotonic clock at each entry. A step of that time
 * goes into the cluster's {@link ClockHistory}, in the first entry that it dates. An outage or a
 * pause of the processes is no step, since both clocks run on. The comparison outlives a leader in
 * a {@link ClockReference}, by which the other voters can also outvote this monotonic clock.
 */
final class ClockWatch {
  private static final long SLEW_INTERVAL_MS = 1000;

  /** A difference that grows by less than one part in this many is drift. NTP slews at up to 8%. */
  private static final long DRIFT_DIVISOR = 8;

  /**
   * A delay of the acks must not pass for drift, or its end would be a step. Oscillators differ
   * less.
   */
  private static final long LATE_DRIFT_DIVISOR = 1000;

  /**
   * A leader that has not heard a majority's clocks within this many intervals has stepped down.
   */
  private static final int SETTLING_INTERVALS = 5;

  /** A reference that the log has left further behind has missed the clocks' drift. */
  private static final long MAX_REFERENCE_LAG_MS = 60_000;

  private final PipelineHost host;
  private final LeaderSettings settings;

  private boolean isWatching;

  /**
   * Above 0 soon after a first reading that may have been late. Its catching up is no step. This
   * counts intervals that had an entry, so that a pause does not use it up.
   */
  private int unsettledIntervals;

  // What the voters' clocks read at one moment of the monotonic clock.
  private long anchorMs;
  private long anchorNanos;

  // What the last reference was made from.
  private long sharedNanos;
  private @Nullable Settings sharedSettings;

  ClockWatch(PipelineHost host, LeaderSettings settings) {
    this.host = host;
    this.settings = settings;
  }

  /** For a new entry. The voters' clocks read {@code clockMs} just before {@code nanos}. */
  void check(long lastEntryMs, long clockMs, long nanos, Draft draft) {
    if (!isWatching || (unsettledIntervals > 0 && clockMs - expectedMs(nanos) > TOLERANCE_MS)) {
      takeOver(lastEntryMs, clockMs, nanos, draft);
    }
    boolean isContested =
        Math.abs(clockMs - expectedMs(nanos)) > TOLERANCE_MS
            && askWitnesses(lastEntryMs, clockMs, nanos);
    long expectedMs = expectedMs(nanos);
    long elapsedMs = expectedMs - anchorMs;
    long offMs = clockMs - expectedMs;
    if (offMs > TOLERANCE_MS
        || (offMs < -TOLERANCE_MS && hasSteppedBack(lastEntryMs, expectedMs))) {
      log(
          isContested
              ? history().mayHaveStepped(lastEntryMs, clockMs, offMs)
              : history().stepped(lastEntryMs, clockMs, offMs),
          draft);
      anchor(clockMs, nanos);
    } else if (unsettledIntervals > 0 && !host.mayClocksBeLate(clockMs)) {
      anchor(clockMs, nanos);
      unsettledIntervals = 0;
    } else if (elapsedMs >= SLEW_INTERVAL_MS) {
      // A late reading after a long pause must not drag the anchor, or its end would be a step.
      long maxLossMs =
          host.mayClocksBeLate(clockMs)
              ? SLEW_INTERVAL_MS / LATE_DRIFT_DIVISOR
              : elapsedMs / DRIFT_DIVISOR;
      long driftMs =
          Math.clamp(offMs - partInSmallSteps(offMs), -maxLossMs, elapsedMs / DRIFT_DIVISOR);
      anchor(expectedMs + driftMs, anchorNanos + MILLISECONDS.toNanos(elapsedMs));
      unsettledIntervals = Math.max(0, unsettledIntervals - 1);
    }
  }

  /**
   * If most voters' monotonic clocks show no step, this one's has leapt or stood still, and the
   * anchor moves to theirs. Returns whether they are evenly split.
   */
  private boolean askWitnesses(long lastEntryMs, long clockMs, long nanos) {
    ClockHistory history = history();
    List<Long> stepsMs =
        host.clockWitnesses().stream()
            .filter(witness -> isUsable(witness.newest(), lastEntryMs, history))
            .map(witness -> witness.stepMs(clockMs - history.openStepsMs(), nanos))
            .sorted(comparingLong(Math::abs))
            .toList();
    long denying = stepsMs.stream().filter(stepMs -> Math.abs(stepMs) <= TOLERANCE_MS).count();
    if (2 * denying > stepsMs.size()) {
      anchor(clockMs - stepsMs.get(stepsMs.size() / 2), nanos);
      return false;
    }
    // Two measures of one step can fall on either side of the tolerance.
    return denying > 0
        && 2 * denying == stepsMs.size()
        && Math.abs(stepsMs.getFirst()) <= TOLERANCE_MS / 2;
  }

  /** What most voters saw their own clocks do is no drift, and adds up until it is a step. */
  private long partInSmallSteps(long offMs) {
    long[] seenMs =
        host.clockWitnesses().stream()
            .map(ClockWitness::smallSteps)
            .mapToLong(steps -> offMs > 0 ? steps.forwardMs() : steps.backMs())
            .sorted()
            .toArray();
    return seenMs.length == 0
        ? 0
        : Long.signum(offMs) * Math.min(Math.abs(offMs), seenMs[(seenMs.length - 1) / 2]);
  }

  private static boolean isUsable(
      ClockReference reference, long lastEntryMs, ClockHistory history) {
    return lastEntryMs != 0
        && reference.baselineMs() == history.baselineMs()
        && lastEntryMs - reference.entryMs()
            <= MAX_REFERENCE_LAG_MS + Math.max(0, history.openStepsMs());
  }

  private long expectedMs(long nanos) {
    return anchorMs + NANOSECONDS.toMillis(nanos - anchorNanos);
  }

  /** Measures later steps from this reading of the clocks. */
  void anchor(long clockMs, long nanos) {
    isWatching = true;
    anchorMs = clockMs;
    anchorNanos = nanos;
  }

  /** For an entry that is being proposed. Null if it would tell the other voters nothing new. */
  @Nullable ClockReference takeReference(Totals entry) {
    if (unsettledIntervals > 0
        || (sharedNanos == anchorNanos && settings.decided().equals(sharedSettings))) {
      return null;
    }
    sharedNanos = anchorNanos;
    sharedSettings = settings.decided();
    ClockHistory history = history();
    return new ClockReference(
        entry.payloads(),
        entry.timeMs(),
        history.baselineMs(),
        anchorMs - history.openStepsMs(),
        anchorNanos);
  }

  private void takeOver(long lastEntryMs, long clockMs, long nanos, Draft draft) {
    ClockReference reference = host.clockReference();
    ClockHistory history = history();
    if (reference != null && isUsable(reference, lastEntryMs, history)) {
      anchor(reference.millisAt(nanos) + history.openStepsMs(), nanos);
      unsettledIntervals = 0;
    } else {
      takeOverByOwnClock(lastEntryMs, clockMs, nanos, draft);
    }
  }

  /** Every voter within reach has restarted. */
  private void takeOverByOwnClock(long lastEntryMs, long clockMs, long nanos, Draft draft) {
    long knownMs = history().lastClockMs(lastEntryMs);
    OptionalLong stepMs = host.clockStepSince(knownMs);
    if (stepMs.isEmpty()) {
      log(history().unwatched(lastEntryMs, clockMs), draft);
    }
    anchor(Math.max(knownMs, clockMs - stepMs.orElse(0)), nanos);
    unsettledIntervals = host.mayClocksBeLate(clockMs) ? SETTLING_INTERVALS : 0;
  }

  /** Reads the clocks again, since this thread may have been paused after the first reading. */
  private boolean hasSteppedBack(long lastEntryMs, long expectedMs) {
    long clockMs = host.logMillis(lastEntryMs);
    return expectedMs - clockMs > TOLERANCE_MS && !host.mayClocksBeLate(clockMs);
  }

  private ClockHistory history() {
    return ClockHistory.in(settings.decided()::get);
  }

  private void log(ClockHistory next, Draft draft) {
    if (!next.equals(history())) {
      settings.set(settings.decided().withAll(next.settings()), draft);
    }
  }
}
