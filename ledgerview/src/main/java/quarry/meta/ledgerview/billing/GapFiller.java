package quarry.meta.ledgerview.billing;

import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.History;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.Chore;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Asks now and then for the entries that the meter skipped. If a node or the archive has them, a
 * second meter goes on from before the gap. Its periods replace the incomplete ones, and if it
 * reaches the first meter it takes that one's place. For one thread.
 */
final class GapFiller {
  private static final long LOOK_INTERVAL_MS = 2000;

  /** Each try asks every node, and most gaps are for good. */
  private static final long MAX_PAUSE_MS = 60_000;

  private static final long RETRY_MS = 100;

  private record Pause(long lengthMs, long untilMs) {}

  /** One try at one gap. */
  private interface Attempt {
    long advance(long nowMs, long meterIndex);
  }

  private final SourceReader source;
  private final GapStore store;
  private final MeterOptions options;
  private final MeterEvents events;
  private final Runnable onTakenOver;
  private final GapRecovery recovery;
  private final Map<Long, Pause> pauses = new HashMap<>();
  private final Chore looks = Chore.check(LOOK_INTERVAL_MS);
  private @Nullable Attempt attempt;

  GapFiller(
      SourceReader source,
      GapStore store,
      MeterOptions options,
      MeterEvents events,
      Runnable onTakenOver) {
    this.source = source;
    this.store = store;
    this.options = options;
    this.events = events;
    this.onTakenOver = onTakenOver;
    this.recovery = new GapRecovery(source, store);
  }

  /**
   * Does a bounded amount of work, and returns the time of the next call.
   *
   * @param meterIndex where the stored meter was last seen
   */
  long poll(long nowMs, long meterIndex) {
    try {
      if (looks.isDue(nowMs) && attempt == null) {
        looks.begin(nowMs);
        recovery.poll(nowMs);
        attempt = startOne(nowMs);
      }
      return attempt == null ? looks.dueMs() : attempt.advance(nowMs, meterIndex);
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (RuntimeException e) {
      events.failed(e);
      return end();
    }
  }

  /** Of those that are due, the one that has waited longest. */
  private @Nullable Attempt startOne(long nowMs) {
    List<Long> indexes = store.lastIndexes();
    pauses.keySet().retainAll(indexes);
    indexes.forEach(index -> pauses.putIfAbsent(index, new Pause(LOOK_INTERVAL_MS / 2, nowMs)));
    Map.Entry<Long, Pause> next =
        pauses.entrySet().stream()
            .min(Map.Entry.comparingByValue(Comparator.comparingLong(Pause::untilMs)))
            .orElse(null);
    if (next == null || next.getValue().untilMs() > nowMs) {
      return null;
    }
    long pauseMs = Math.min(MAX_PAUSE_MS, 2 * next.getValue().lengthMs());
    next.setValue(new Pause(pauseMs, nowMs + pauseMs));
    Gap gap = store.load(next.getKey());
    if (gap == null) {
      return null;
    }
    gap.knownPositions().forEach(source::trust);
    if (gap.isBackward()) {
      return new LookBack(gap);
    }
    Gap.End end = gap.end();
    return end == null || end.hash() == 0 ? new Replay(gap, 0) : new BranchCheck(gap, end);
  }

  private long end() {
    attempt = null;
    return looks.dueMs();
  }

  private boolean turnsToArchive(MeterFeed feed, QuarryException failure) {
    LogArchive archive = options.archive();
    return failure.code() == ErrorCode.CURSOR_COMPACTED
        && archive != null
        && feed.readFrom(archive);
  }

  /**
   * Lets a replay read a node's entries only if their hashes lead to the gap's end. The source
   * cannot see to that for a node of 0.5.0, which does not say that a page is detached.
   */
  private final class BranchCheck implements Attempt {
    private final Gap gap;
    private final Gap.End end;
    private final HashWalk walk;

    BranchCheck(Gap gap, Gap.End end) {
      History history = gap.meter().history();
      this.gap = gap;
      this.end = end;
      this.walk = new HashWalk(source.in(history), gap.index(), history.hash());
    }

    @Override
    public long advance(long nowMs, long meterIndex) {
      try {
        do {
          if (!walk.hasReply()) {
            return Long.MAX_VALUE;
          }
        } while (walk.takeReply() && walk.index() < end.hashIndex());
      } catch (QuarryException e) {
        if (e.code() != ErrorCode.WRONG_CLUSTER && e.code() != ErrorCode.CURSOR_COMPACTED) {
          return end();
        }
      }
      // Pages leave out an election's entry, at which a gap may end.
      boolean isProved =
          walk.index() >= end.hashIndex()
              && walk.hashes().getOrDefault(end.hashIndex(), end.hash()) == end.hash();
      attempt = new Replay(gap, isProved ? 0 : gap.lastIndex());
      return nowMs;
    }
  }

  /** Works the totals back from a gap's end as far as it can, for a replay to start from. */
  private final class LookBack implements Attempt {
    private final Gap gap;
    private final OpenPeriod open;

    /** Of the gap's last entry, without which no search for the others is of use. */
    private final MeterFeed probe;

    private long measuredUntilMs;
    private @Nullable DetachedStretch stretch;
    private @Nullable Rewind rewind;

    LookBack(Gap gap) {
      History history = new History(gap.meter().history().id(), 0);
      this.gap = gap;
      this.open = Objects.requireNonNull(gap.meter().state().open());
      this.probe = new MeterFeed(source, options.pacing(), gap.lastIndex() - 1, history);
    }

    @Override
    public long advance(long nowMs, long meterIndex) {
      try {
        if (rewind != null) {
          return rewind(rewind, nowMs);
        }
        return stretch == null ? probe(nowMs) : search(stretch, nowMs);
      } catch (QuarryException e) {
        if (rewind != null || stretch != null || e.code() != ErrorCode.CURSOR_COMPACTED) {
          return end();
        } else if (!turnsToArchive(probe, e)) {
          stretch =
              new DetachedStretch(
                  source.in(gap.meter().history()), firstIndex(), gap.lastIndex(), gapsEnd());
        }
        return nowMs;
      }
    }

    private long probe(long nowMs) {
      ChangeEntry entry = probe.next();
      if (probe.index() < gap.lastIndex()) {
        return probe.receive(nowMs) ? nowMs : probe.dueMs();
      }
      if (!findMeasuredTime()) {
        return end();
      }
      boolean isMeasured = entry != null && entry.getTimeMs() < measuredUntilMs;
      long index = isMeasured ? gap.lastIndex() - 1 : firstIndex();
      rewind = new Rewind(source, options, totalsAtEnd(), index, measuredUntilMs);
      if (isLost() && open.complete() && index == gap.index()) {
        rewind.passResets();
      }
      return nowMs;
    }

    private long search(DetachedStretch going, long nowMs) {
      NavigableMap<Long, Long> cursors = going.search();
      if (cursors == null) {
        return Long.MAX_VALUE;
      } else if (cursors.isEmpty() || !findMeasuredTime()) {
        return end();
      }
      rewind =
          new Rewind(source, options, totalsAtEnd(), firstIndex(), measuredUntilMs)
              .through(cursors);
      return nowMs;
    }

    /** Returns false if the gap's first period is not among the closed ones. */
    private boolean findMeasuredTime() {
      measuredUntilMs = open.timeMs();
      if (isLost()) {
        GapStore.Span first = store.spanFrom(gap.firstNumber());
        if (first.number() != gap.firstNumber()) {
          store.forget(gap);
          return false;
        } else if (first.startMs() == Long.MAX_VALUE) {
          return false;
        }
        measuredUntilMs = first.startMs();
      }
      return true;
    }

    private long firstIndex() {
      return gap.isOfAdoption() ? 0 : gap.index();
    }

    private Gap.End gapsEnd() {
      return Objects.requireNonNullElse(
          gap.end(),
          new Gap.End(gap.lastIndex(), gap.meter().history().hash(), gap.meter().pages()));
    }

    private UsageAtIndex totalsAtEnd() {
      Gap.End end = gapsEnd();
      return UsageAtIndex.inPages(
          gap.lastIndex(),
          new History(
              gap.meter().history().id(), end.hashIndex() == gap.lastIndex() ? end.hash() : 0),
          end.pages());
    }

    private long rewind(Rewind going, long nowMs) {
      long dueMs = going.advance(nowMs);
      UsageAtIndex earlier = going.result();
      if (earlier == null) {
        return dueMs;
      }
      boolean isAtStart =
          going.hasReachedMeasuredTime() || (earlier.index() == gap.index() && open.complete());
      if (isLost() && isAtStart && !going.hasMetReset()) {
        split(measuringFromStart(earlier, earlier.index() == 0 ? 1 : going.nextIndex()), null);
        return end();
      }
      // A meter that has its own totals can still use every earlier entry.
      boolean wantsEarlier =
          !gap.isBackward()
              || !(going.hasReachedMeasuredTime() || going.hasMetReset() || earlier.index() == 0);
      if (earlier.index() < gap.lastIndex()
          && (gap.isBackward() || earlier.index() > gap.index())) {
        Meter meter =
            new Meter(isLost() ? atPeriodsStart(earlier.index() + 1) : gap.meter(), length());
        meter.resume(earlier);
        PeriodStore.Stored resumed = meter.save(earlier.index(), earlier.history());
        split(
            resumed,
            wantsEarlier
                ? gap.until(resumed).followedBy(going.nextIndex(), going.nextHash())
                : null);
      } else if (!wantsEarlier) {
        store.forget(gap);
      }
      return end();
    }

    private void split(PeriodStore.Stored meter, @Nullable Gap earlier) {
      store.split(gap.from(meter), earlier);
      pauses.remove(gap.lastIndex());
    }

    private PeriodStore.Stored measuringFromStart(UsageAtIndex held, long firstIndex) {
      Meter meter = new Meter(atPeriodsStart(firstIndex), length());
      meter.restart(held);
      return meter.save(held.index(), held.history());
    }

    private PeriodStore.Stored atPeriodsStart(long firstIndex) {
      OpenPeriod first = new OpenPeriod(measuredUntilMs, firstIndex, measuredUntilMs, 0, true);
      return gap.meter().with(gap.index(), gap.meter().history(), MeterState.Phase.LOST, first);
    }

    private boolean isLost() {
      return gap.meter().state().phase() == MeterState.Phase.LOST;
    }

    private PeriodLength length() {
      return gap.meter().state().length();
    }
  }

  /** Measures a gap's entries from the first on. */
  private final class Replay implements Attempt {
    private final Gap gap;
    private final Meter meter;
    private final MeterFeed feed;

    /** Taken from the feed, and not applied yet. */
    private @Nullable ChangeEntry held;

    private long appliedIndex;

    /** The period of the first timed entry after the gap is the last that the gap touched. */
    private boolean isPastGap;

    // The time that has passed in the gap without a jump, and that of the first entry after it.
    private long passedMs;
    private long gapEndMs;

    /** The entries up to this index are taken from the archive alone. */
    private final long unprovedIndex;

    Replay(Gap gap, long unprovedIndex) {
      this.unprovedIndex = unprovedIndex;
      this.gap = gap;
      this.meter = new Meter(gap.meter(), gap.meter().state().length());
      this.feed = new MeterFeed(source, options.pacing(), gap.index(), gap.meter().history());
      this.appliedIndex = gap.index();
    }

    @Override
    public long advance(long nowMs, long meterIndex) {
      // The stored periods say where each ends, since their length may have been changed.
      long number = meter.openNumber();
      GapStore.Span span =
          peek() == null ? new GapStore.Span(number, 0, Long.MAX_VALUE) : store.spanFrom(number);
      if (span.awaitsClock()) {
        // So that readers see its amounts change only as it becomes exact.
        return nowMs + RETRY_MS;
      }
      boolean isPruned = span.number() > number;
      long endMs = isPruned ? span.startMs() : span.endMs();
      for (ChangeEntry entry; (entry = peek()) != null && entry.getIndex() <= meterIndex; ) {
        if (entry.getTimeMs() < meter.lastEntryMs()) {
          store.distrust(gap, meter.openNumber(), entry.getTimeMs());
          return end();
        }
        PeriodUsage usage = meter.closeBefore(entry, feed.history().id(), endMs);
        if (usage != null) {
          if (meter.mayEndGap(usage)) {
            store.noteClosing(LogPosition.ofHash(entry.getIndex(), entry.getHash()));
          }
          if (!store.fill(gap, usage, isPastGap) || (isPruned && isPastGap)) {
            return end();
          }
          meter.renumberOpen(isPruned ? span.number() : number + 1);
          return isPastGap ? finish(usage.period().endMs()) : nowMs;
        }
        meter.apply(entry);
        appliedIndex = entry.getIndex();
        isPastGap = appliedIndex > gap.lastIndex();
        held = null;
      }
      if (appliedIndex > meterIndex) {
        return end();
      }
      return feed.index() >= meterIndex ? takeOver(nowMs, meterIndex) : read(nowMs);
    }

    private @Nullable ChangeEntry peek() {
      if (held == null) {
        held = feed.next();
        if (held != null && !isPastGap) {
          notePassageTo(held.getTimeMs());
        }
      }
      return held;
    }

    private void notePassageTo(long timeMs) {
      long lastMs = meter.lastEntryMs();
      if (lastMs > 0
          && meter.state().phase() == MeterState.Phase.MEASURING
          && !new TimeStep(0, lastMs, timeMs).isJump()) {
        passedMs += timeMs - lastMs;
      }
      gapEndMs = timeMs;
    }

    private long takeOver(long nowMs, long meterIndex) {
      return switch (store.takeOver(gap, meter.save(meterIndex, feed.history()))) {
        case NOT_NOW -> nowMs + RETRY_MS;
        case REFUSED -> end();
        case DONE -> {
          onTakenOver.run();
          yield finish(meter.lastEntryMs());
        }
      };
    }

    private long read(long nowMs) {
      if (feed.index() < unprovedIndex) {
        LogArchive archive = options.archive();
        return archive != null && feed.readFrom(archive) ? nowMs : stop(nowMs, true);
      }
      try {
        return feed.receive(nowMs) ? nowMs : feed.dueMs();
      } catch (QuarryException e) {
        return turnsToArchive(feed, e)
            ? nowMs
            : stop(nowMs, e.code() == ErrorCode.CURSOR_COMPACTED);
      }
    }

    private long stop(long nowMs, boolean lacksEntries) {
      if (feed.index() > gap.index()) {
        store.narrow(gap.from(meter.save(feed.index(), feed.history())));
      } else if (gap.end() != null && lacksEntries && gap.index() < gap.lastIndex()) {
        attempt = new LookBack(gap);
        return nowMs;
      }
      return end();
    }

    private long finish(long timeMs) {
      store.shortenJump(gapEndMs, passedMs);
      events.warned(
          "the entries after index %d were found, and have been measured up to %s"
              .formatted(gap.index(), Instant.ofEpochMilli(timeMs)));
      return end();
    }
  }
}
