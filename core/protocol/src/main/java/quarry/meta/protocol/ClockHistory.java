package quarry.meta.protocol;

import static quarry.meta.protocol.TimeStep.TOLERANCE_MS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster has recorded about its clocks, and the rules that turn their steps into {@link
 * ClockDoubt}s. Immutable.
 *
 * @param restarts the jumps of the log's time that no leader watched, as when every voter was
 *     restarted. A short one puts nothing in doubt, unless the clocks later step back further than
 *     they were seen to go forward. The position of each is the time at which that doubt would
 *     begin
 */
public record ClockHistory(List<ClockDoubt> doubts, List<TimeStep> restarts) {
  private static final String RESTARTS = "time-restarts";

  /** Past this many of either kind, two are merged, which only widens the doubt. */
  static final int MAX_ITEMS = 256;

  public static ClockHistory in(Function<String, @Nullable ByteString> settings) {
    return new ClockHistory(
        ClockDoubt.decode(settings.apply(ClockDoubt.SETTING)),
        NumberLines.parse(settings.apply(RESTARTS), n -> new TimeStep(n[0], n[1], n[2])));
  }

  public Map<String, ByteString> settings() {
    return Map.of(
        ClockDoubt.SETTING,
        ClockDoubt.encode(doubts),
        RESTARTS,
        NumberLines.format(restarts, r -> new long[] {r.position(), r.fromMs(), r.toMs()}));
  }

  /** The steps that are neither undone nor confirmed. */
  public @Nullable ClockDoubt open() {
    return doubts.stream().filter(ClockDoubt::isOpen).findAny().orElse(null);
  }

  /** The sum of the steps that are {@link #open}. */
  public long openStepsMs() {
    ClockDoubt open = open();
    return open == null ? 0 : open.netMs();
  }

  /** When the clocks were last taken as right: at a confirmation, or after a time unwatched. */
  public long baselineMs() {
    return restarts.isEmpty() ? 0 : restarts.get(restarts.size() - 1).toMs();
  }

  /** The latest known reading of the clocks. It is the log's time, unless that is stuck ahead. */
  public long lastClockMs(long logMs) {
    ClockDoubt last = doubts.isEmpty() ? null : doubts.get(doubts.size() - 1);
    return last != null && logMs <= last.toMs() ? Math.min(logMs, last.clockMs()) : logMs;
  }

  /** The clocks have stepped by {@code stepMs}, and now read {@code clockMs}. */
  public ClockHistory stepped(long logMs, long clockMs, long stepMs) {
    ClockDoubt open = open();
    long firstStepMs = open != null ? open.firstStepMs() : Math.min(logMs, clockMs - stepMs);
    long netMs = stepMs + (open != null ? open.netMs() : 0);
    long fromMs = Math.min(firstStepMs, aheadSinceMs(clockMs, -netMs));
    // If one step forward proves right, the machines were paused, and no entry has a wrong time.
    long toMs = open == null && stepMs > 0 ? fromMs : Math.max(logMs, clockMs);
    // Steps that cancel say nothing of what the clocks did in a long restart.
    boolean isOpen =
        Math.abs(netMs) > TOLERANCE_MS
            || restarts.stream().anyMatch(r -> r.isLong() && r.fromMs() >= firstStepMs);
    return withLast(new ClockDoubt(fromMs, toMs, isOpen, firstStepMs, netMs, clockMs));
  }

  /**
   * As {@link #stepped}, but half of the voters saw no step. Either their clocks stood still or the
   * others' leapt. Neither touches the past, and if the time proves right, it always was.
   */
  public ClockHistory mayHaveStepped(long logMs, long clockMs, long stepMs) {
    long fromMs = Math.min(logMs, clockMs - stepMs);
    return open() == null
        ? withLast(new ClockDoubt(fromMs, fromMs, true, fromMs, stepMs, clockMs))
        : stepped(logMs, clockMs, stepMs);
  }

  /** Since when the clocks may have been so far ahead, though nobody saw them step. */
  private long aheadSinceMs(long clockMs, long aheadMs) {
    TimeStep reset = new TimeStep(0, clockMs + aheadMs, clockMs);
    long sinceMs = reset.firstInDoubt(restarts);
    long monthAgoMs = clockMs - TimeStep.DOUBT_MS;
    if (sinceMs == Long.MIN_VALUE) {
      return monthAgoMs;
    }
    return reset.mayUndoDrift(restarts) ? Math.min(sinceMs, monthAgoMs) : sinceMs;
  }

  /** Nobody has watched the clocks since the last entry, so they may have been set meanwhile. */
  public ClockHistory unwatched(long logMs, long clockMs) {
    ClockDoubt open = open();
    ClockHistory next =
        open == null
            ? this
            : withLast(open.withSpan(open.fromMs(), Math.max(logMs, clockMs), true));
    if (logMs == 0) {
      // A restored log keeps the doubts, but is not stuck at their times.
      return next.cutAt(clockMs);
    }
    TimeStep gap = new TimeStep(logMs, logMs, clockMs);
    if (open == null && gap.isLong()) {
      next = withLast(new ClockDoubt(logMs, logMs, true, logMs, 0, clockMs));
    }
    return gap.isJump() ? next.withRestart(gap) : next;
  }

  /** An operator says that the clocks are right, and the log goes on from their time. */
  public ClockHistory confirmed(long clockMs) {
    ClockDoubt open = open();
    if (open == null) {
      return cutAt(clockMs);
    }
    // The operator may be wrong, so a later step back must lead here too.
    return withLast(open.withSpan(open.fromMs(), open.toMs(), false))
        .withRestart(new TimeStep(open.fromMs(), clockMs - Math.max(0, open.netMs()), clockMs))
        .cutAt(clockMs);
  }

  /**
   * Where the open doubt would begin if the clocks came up ahead in a restart. Empty unless it
   * begins earlier only because they may have drifted instead.
   */
  public OptionalLong explainingRestartMs() {
    ClockDoubt open = open();
    if (open == null || open.netMs() >= -TOLERANCE_MS) {
      return OptionalLong.empty();
    }
    TimeStep reset = new TimeStep(0, open.clockMs() - open.netMs(), open.clockMs());
    List<TimeStep> earlier =
        restarts.stream().filter(r -> r.fromMs() < open.clockMs() && !endsDoubtOfDrift(r)).toList();
    long sinceMs = Math.min(open.firstStepMs(), reset.firstInDoubt(earlier));
    return sinceMs > open.fromMs() ? OptionalLong.of(sinceMs) : OptionalLong.empty();
  }

  /** Whether it is what {@link #confirmed} left of an earlier step back that doubted a month. */
  private static boolean endsDoubtOfDrift(TimeStep restart) {
    return restart.fromMs() == restart.toMs()
        && restart.toMs() - restart.position() >= TimeStep.DOUBT_MS;
  }

  /**
   * An operator says that the clocks were right wherever they can have been: until the {@link
   * #explainingRestartMs restart}, or else throughout the open doubt.
   */
  public ClockHistory vouchedFor() {
    ClockDoubt open = open();
    if (open == null) {
      return this;
    }
    OptionalLong restartMs = explainingRestartMs();
    return withLast(
        restartMs.isPresent()
            ? open.withSpan(restartMs.getAsLong(), open.toMs(), true)
            : open.withSpan(open.fromMs(), open.fromMs(), true));
  }

  private ClockHistory cutAt(long timeMs) {
    return new ClockHistory(
        doubts.stream()
            .map(
                d ->
                    d.withSpan(
                        Math.min(d.fromMs(), timeMs), Math.min(d.toMs(), timeMs), d.isOpen()))
            .filter(d -> d.isOpen() || d.fromMs() < d.toMs())
            .toList(),
        restarts);
  }

  /** Puts a doubt in the place of the open one, or after the closed ones. */
  private ClockHistory withLast(ClockDoubt last) {
    List<ClockDoubt> next = new ArrayList<>(doubts);
    next.removeIf(ClockDoubt::isOpen);
    if (next.size() >= MAX_ITEMS) {
      int at =
          IntStream.range(1, next.size())
              .boxed()
              .min(Comparator.comparingLong(i -> next.get(i).fromMs() - next.get(i - 1).toMs()))
              .orElseThrow();
      ClockDoubt earlier = next.remove(at - 1);
      ClockDoubt later = next.get(at - 1);
      next.set(
          at - 1,
          later.withSpan(
              Math.min(earlier.fromMs(), later.fromMs()),
              Math.max(earlier.toMs(), later.toMs()),
              false));
    }
    next.add(last);
    return new ClockHistory(List.copyOf(next), restarts);
  }

  private ClockHistory withRestart(TimeStep restart) {
    List<TimeStep> next = new ArrayList<>(restarts);
    if (next.size() >= MAX_ITEMS) {
      next.set(0, next.get(0).plus(next.remove(1)));
    }
    next.add(restart);
    return new ClockHistory(doubts, List.copyOf(next));
  }
}
