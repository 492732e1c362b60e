package quarry.meta.ledgerview.billing;

import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.Pacing;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.protocol.wire.ChangeEntry;

/**
 * Moves the meter forward from one stored version, and writes what it measures. A commit falls only
 * between two entries, and after every period that they closed is staged. So readers see exactly
 * the periods that the log has closed up to the index that they read. After a failure of the store,
 * or a refusal, the updater must be dropped.
 */
final class MeterUpdater {
  /** The store was not at the expected version. */
  static final class Fenced extends Exception {
    private static final long serialVersionUID = 1;
  }

  private final SourceReader source;
  private final PeriodStore store;
  private final Pacing pacing;
  private final MeterEvents events;
  private final Meter meter;
  private final StagingQueue staging;
  private MeterFeed feed;
  private PeriodStore.Version version;
  private Generation committed;

  /** Taken from the feed, and waiting for the periods that it closes to be staged. */
  private @Nullable ChangeEntry held;

  // Since the last commit.
  private long closedComplete;
  private long closedIncomplete;
  private OptionalLong setBackToMs = OptionalLong.empty();
  private boolean uncommitted;
  private int changes;
  private long oldestEntryMs;

  private long currentAtMs;
  private long nextCommitMs = Long.MIN_VALUE;

  MeterUpdater(
      SourceReader source,
      PeriodStore store,
      PeriodStore.Stored stored,
      MeterOptions options,
      MeterEvents events) {
    this.source = source;
    this.store = store;
    this.pacing = options.pacing();
    this.events = events;
    this.meter =
        new Meter(stored, Objects.requireNonNullElse(options.length(), stored.state().length()));
    this.staging = new StagingQueue(pacing.batchRows());
    this.version = stored.version();
    this.feed = new MeterFeed(source, pacing, version.index(), stored.history());
    this.committed = progress(0);
  }

  MeterFeed feed() {
    return feed;
  }

  MeterState state() {
    return meter.state();
  }

  /** Skips to a later index. Only after {@link #flush}. */
  void resume(UsageAtIndex usage) {
    meter.resume(usage);
    feed = new MeterFeed(source, pacing, usage.index(), usage.history());
  }

  /**
   * Does a bounded amount of work, and returns the time of the next call.
   *
   * @throws QuarryException if a read failed; the updater is intact and may be called again
   */
  long advance(long nowMs, long wallMs) throws Fenced {
    if (staging.fillsATransaction()) {
      stage();
      return nowMs;
    }
    if (setBackToMs.isEmpty() && !applyPage(wallMs)) {
      return nowMs;
    }
    boolean isAwaited =
        setBackToMs.isPresent() || (closedComplete + closedIncomplete > 0 && feed.isCaughtUp());
    if (uncommitted && (isAwaited || nowMs >= nextCommitMs)) {
      nextCommitMs = nowMs + pacing.batchMs();
      flush(wallMs);
      return nowMs;
    }
    if (feed.receive(nowMs)) {
      uncommitted |= !meter.awaitsTime();
      return nowMs;
    }
    return Math.min(feed.dueMs(), uncommitted ? nextCommitMs : Long.MAX_VALUE);
  }

  /** Commits all that has been measured. Only between two entries, as after a failed read. */
  void flush(long wallMs) throws Fenced {
    if (!uncommitted) {
      return;
    }
    while (!staging.isEmpty()) {
      stage();
    }
    Generation before = committed;
    committed = progress(wallMs);
    PeriodStore.Commit commit =
        new PeriodStore.Commit(committed, meter.state(), meter.takeChangedPages(), setBackToMs);
    wrote(store.commit(version, commit), committed.index());
    events.committed(before, committed, changes, oldestEntryMs);
    events.closed(closedComplete, closedIncomplete);
    setBackToMs.ifPresent(this::reportSetBack);
    closedComplete = 0;
    closedIncomplete = 0;
    setBackToMs = OptionalLong.empty();
    uncommitted = false;
    changes = 0;
  }

  /**
   * Applies the entries at hand. Returns false if it stopped in the middle of one, for staging. It
   * also stops behind one that sets the time back, so that the commit can tell which periods were
   * closed before that.
   */
  private boolean applyPage(long wallMs) {
    while (setBackToMs.isEmpty()) {
      ChangeEntry entry = held != null ? held : feed.next();
      if (entry == null) {
        currentAtMs = uncommitted && feed.isCaughtUp() ? wallMs : currentAtMs;
        break;
      }
      held = entry;
      uncommitted = true;
      for (PeriodUsage usage; (usage = meter.closeBefore(entry, feed.history().id())) != null; ) {
        closedComplete += usage.period().complete() ? 1 : 0;
        closedIncomplete += usage.period().complete() ? 0 : 1;
        staging.add(usage);
        if (staging.fillsATransaction()) {
          return false;
        }
      }
      if (meter.setsTimeBack(entry)) {
        setBackToMs = OptionalLong.of(entry.getTimeMs());
      }
      meter.apply(entry);
      held = null;
      oldestEntryMs = changes == 0 ? entry.getTimeMs() : oldestEntryMs;
      currentAtMs = entry.getTimeMs();
      changes += entry.getChangesCount();
    }
    return true;
  }

  private void stage() throws Fenced {
    wrote(store.stage(version, staging.take()), version.index());
  }

  private void wrote(boolean accepted, long index) throws Fenced {
    if (!accepted) {
      throw new Fenced();
    }
    version = new PeriodStore.Version(version.writes() + 1, index);
  }

  private Generation progress(long wallMs) {
    Generation.Freshness freshness =
        new Generation.Freshness(feed.sourceIndex(), currentAtMs, wallMs);
    return new Generation(1, true, "", feed.index(), feed.history(), null, freshness);
  }

  private void reportSetBack(long toMs) {
    events.warned(
        ("the log's time was set back to %s at index %d. The period of that time is incomplete,"
                + " and any later ones that are closed already are marked as closed early")
            .formatted(Instant.ofEpochMilli(toMs), committed.index()));
  }
}
