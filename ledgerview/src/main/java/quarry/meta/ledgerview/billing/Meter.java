package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

/**
 * Turns the log's entries into closed periods. An object counts from the time of the entry that
 * wrote it until that of the entry that replaced or deleted it. Time is counted only where every
 * entry is known: nothing is estimated. For one thread.
 */
final class Meter {
  private final Accounts accounts;
  private final OwnerAccounts owners;
  private final PeriodLength length;
  private MeterState.Phase phase;
  private @Nullable OpenPeriod open;
  private long nextNumber;

  /** Below the open period's time while a part of that period passes for a second time. */
  private long lastEntryMs;

  /** With another length than before, the open period ends at the next multiple of the new one. */
  Meter(PeriodStore.Stored stored, PeriodLength length) {
    this.accounts = new Accounts(stored.pages());
    this.owners = new OwnerAccounts(accounts, stored.pages());
    this.length = length;
    this.phase = stored.state().phase();
    this.open = stored.state().open();
    this.nextNumber = stored.closedPeriods() + 1;
    this.lastEntryMs =
        open == null ? Long.MIN_VALUE : Math.min(open.timeMs(), stored.lastEntryMs());
  }

  MeterState state() {
    return new MeterState(length, phase, open);
  }

  /** All that it takes to go on from here. */
  PeriodStore.Stored save(long index, History history) {
    PeriodStore.Version version = new PeriodStore.Version(0, index);
    Map<Integer, ByteString> pages = accounts.allPages();
    pages.putAll(owners.allPages());
    return new PeriodStore.Stored(
        version, history, state(), lastEntryMs, pages, nextNumber - 1, false);
  }

  Map<Integer, ByteString> takeChangedPages() {
    Map<Integer, ByteString> pages = accounts.takeChangedPages();
    pages.putAll(owners.takeChangedPages());
    return pages;
  }

  /** Goes on from a later index, having missed the entries up to there. */
  void resume(UsageAtIndex usage) {
    accounts.replaceHoldings(usage.rows(), open == null ? 0 : open.measuredMs());
    setOwners(usage);
    open = state().lost().open();
    phase = MeterState.Phase.RESUMED;
  }

  /** Begins the open period again, with what was held at its start. */
  void restart(UsageAtIndex usage) {
    accounts.replaceHoldings(usage.rows(), 0);
    owners.replaceOwners(Objects.requireNonNull(usage.owners()), 0);
    phase = MeterState.Phase.MEASURING;
  }

  /** Takes the owners at its own index. */
  void setOwners(UsageAtIndex usage) {
    owners.replaceOwners(
        Objects.requireNonNull(usage.owners()), open == null ? 0 : open.measuredMs());
  }

  /** What some buckets hold now, as rows of {@code bucket_usage}. */
  List<ViewRow> holdings(Predicate<String> buckets) {
    return accounts.holdings(buckets);
  }

  /** Empty if it has none. */
  String ownerOf(String bucket) {
    return owners.ownerOf(bucket);
  }

  /** Some entry of the open period may have been misread. */
  void distrustOpen() {
    open = open == null ? null : open.incomplete();
  }

  /** After it has closed a run of periods as one. */
  void renumberOpen(long number) {
    nextNumber = number;
  }

  /** Whether the entries that it missed may have ended periods, as only the next can tell. */
  boolean awaitsTime() {
    return open != null && !isMeasuring();
  }

  /** Whether the period that it has just closed may be the last that a gap touched. */
  boolean mayEndGap(PeriodUsage closed) {
    return isMeasuring() && !closed.period().complete();
  }

  /** Closes the open period if the entry is past its end. Call it until it returns null. */
  @Nullable PeriodUsage closeBefore(ChangeEntry entry, long historyId) {
    return open == null ? null : closeBefore(entry, historyId, length.endOf(open.timeMs()));
  }

  /** The same for a period whose end is given. One that the meter has passed closes nothing. */
  @Nullable PeriodUsage closeBefore(ChangeEntry entry, long historyId, long endMs) {
    if (open == null || entry.getTimeMs() < endMs || endMs <= open.timeMs()) {
      return null;
    }
    OpenPeriod ended = advanced(open, endMs);
    ClosedPeriod period =
        new ClosedPeriod(
            nextNumber++,
            ended.startMs(),
            ended.timeMs(),
            // A first index beyond this one was that of a cluster that has since been restored.
            Math.min(ended.firstIndex(), entry.getIndex()),
            entry.getIndex() - 1,
            ended.missingMs(),
            ended.complete(),
            historyId);
    List<ViewRow> rows = accounts.rows(ended.measuredMs(), ended.complete());
    List<ViewRow> ownerRows = owners.rows(ended.measuredMs());
    owners.restart();
    // What vanished during a gap may have lasted into any period of it.
    accounts.restart(isMeasuring());
    open = new OpenPeriod(period.endMs(), entry.getIndex(), period.endMs(), 0, isMeasuring());
    return new PeriodUsage(period, rows, ownerRows);
  }

  /** {@link Long#MIN_VALUE} before the first entry. */
  long lastEntryMs() {
    return lastEntryMs;
  }

  /** The number that the open period will be closed under. */
  long openNumber() {
    return nextNumber;
  }

  /** The entry must close no period. */
  void apply(ChangeEntry entry) {
    OpenPeriod period = periodAt(entry);
    for (Change change : entry.getChangesList()) {
      accounts.apply(change.getBucket(), change, period.measuredMs());
      owners.apply(change, period.measuredMs());
    }
    open = period;
    phase = MeterState.Phase.MEASURING;
    lastEntryMs = entry.getTimeMs();
  }

  private OpenPeriod periodAt(ChangeEntry entry) {
    long timeMs = entry.getTimeMs();
    long startMs = length.startOf(timeMs);
    if (open == null && isMeasuring()) {
      // The log's first entry: nothing was stored before it.
      return new OpenPeriod(startMs, 1, timeMs, 0, true);
    }
    if (open == null || timeMs < open.startMs()) {
      // Whatever was open lay wholly in the future, and will be measured when it comes.
      accounts.restart(true);
      owners.restart();
      return new OpenPeriod(startMs, entry.getIndex(), timeMs, timeMs - startMs, false);
    }
    // No millisecond counts twice: after a step back, time stands still until the log catches up.
    return timeMs < open.timeMs() ? open.incomplete() : advanced(open, timeMs);
  }

  private OpenPeriod advanced(OpenPeriod period, long timeMs) {
    return isMeasuring() ? period.measuredUntil(timeMs) : period.missingUntil(timeMs);
  }

  private boolean isMeasuring() {
    return phase == MeterState.Phase.MEASURING;
  }
}
