package quarry.meta.ledgerview.billing;

import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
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

  private final SourceReader source;
  private final GapStore store;
  private final MeterOptions options;
  private final MeterEvents events;
  private final Runnable onTakenOver;
  private final Map<Long, Pause> pauses = new HashMap<>();
  private long nextLookMs = Long.MIN_VALUE;
  private @Nullable Replay replay;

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
  }

  /**
   * Does a bounded amount of work, and returns the time of the next call.
   *
   * @param meterIndex where the stored meter was last seen
   */
  long poll(long nowMs, long meterIndex) {
    try {
      if (replay == null && nowMs >= nextLookMs) {
        nextLookMs = nowMs + LOOK_INTERVAL_MS;
        replay = startOne(nowMs);
      }
      return replay == null ? nextLookMs : replay.advance(nowMs, meterIndex);
    } catch (WrongDatabaseException e) {
      throw e;
    } catch (RuntimeException e) {
      events.failed(e);
      return end();
    }
  }

  /** Of those that are due, the one that has waited longest. */
  private @Nullable Replay startOne(long nowMs) {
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
    return gap == null ? null : new Replay(gap);
  }

  private long end() {
    replay = null;
    return nextLookMs;
  }

  /** One try at one gap. */
  private final class Replay {
    private final Gap gap;
    private final Meter meter;
    private final MeterFeed feed;

    /** Taken from the feed, and not applied yet. */
    private @Nullable ChangeEntry held;

    private long appliedIndex;

    /** The period of the first timed entry after the gap is the last that the gap touched. */
    private boolean isPastGap;

    Replay(Gap gap) {
      this.gap = gap;
      this.meter = new Meter(gap.meter(), gap.meter().state().length());
      this.feed = new MeterFeed(source, options.pacing(), gap.index(), gap.meter().history());
      this.appliedIndex = gap.index();
    }

    long advance(long nowMs, long meterIndex) {
      // The stored periods say where each ends, since their length may have been changed.
      long endMs = peek() == null ? Long.MAX_VALUE : store.endMs(meter.openNumber());
      for (ChangeEntry entry; (entry = peek()) != null && entry.getIndex() <= meterIndex; ) {
        if (entry.getTimeMs() < meter.lastEntryMs()) {
          store.distrust(gap, meter.openNumber());
          return end();
        }
        PeriodUsage usage = meter.closeBefore(entry, feed.history().id(), endMs);
        if (usage != null) {
          if (!store.fill(gap, usage, isPastGap)) {
            return end();
          }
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
      held = held != null ? held : feed.next();
      return held;
    }

    private long takeOver(long nowMs, long meterIndex) {
      if (!store.takeOver(gap, meter.save(meterIndex, feed.history()))) {
        return nowMs + RETRY_MS;
      }
      onTakenOver.run();
      return finish(meter.lastEntryMs());
    }

    private long read(long nowMs) {
      try {
        return feed.receive(nowMs) ? nowMs : feed.dueMs();
      } catch (QuarryException e) {
        LogArchive archive = options.archive();
        if (e.code() == ErrorCode.CURSOR_COMPACTED && archive != null && feed.readFrom(archive)) {
          return nowMs;
        }
        if (feed.index() > gap.index()) {
          store.narrow(gap.from(meter.save(feed.index(), feed.history())));
        }
        return end();
      }
    }

    private long finish(long timeMs) {
      events.warned(
          "the entries after index %d were found, and have been measured up to %s"
              .formatted(gap.index(), Instant.ofEpochMilli(timeMs)));
      return end();
    }
  }
}
