package quarry.meta.ledgerview.billing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.History;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.RowChanges;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Takes known totals back to an earlier index, by undoing the entries between the two. So a meter
 * that has lost its totals still measures all that the log or the archive holds. For one thread.
 */
final class Rewind {
  private static final BucketUsage VIEW = new BucketUsage();

  private final SourceReader source;
  private final MeterOptions options;
  private final UsageAtIndex known;
  private final long measuredUntilMs;
  private final RowChanges undoing = new RowChanges(VIEW);
  private final EarlierOwners owners = new EarlierOwners();
  private MeterFeed feed;

  // Where the undone entries begin.
  private long index;
  private History history;

  /** While it looks for where the log begins, as a restored one does after its backup's index. */
  private @Nullable LogStart start;

  /** Hashes by index, with which a detached log can be read. */
  private final NavigableMap<Long, Long> cursors = new TreeMap<>();

  private boolean passesResets;
  private boolean hasSearched;
  private boolean hasUndone;
  private long firstUndoneIndex;
  private long firstUndoneHash;
  private boolean hasMetEarlierTime;
  private boolean hasMetReset;
  private long lastEntryMs = Long.MIN_VALUE;
  private @Nullable UsageAtIndex result;

  /**
   * It goes back to the index at most, and to no entry of a time that has been measured. Nor does
   * it pass a reset, since a meter that resumes takes up every reset at once.
   */
  Rewind(
      SourceReader source,
      MeterOptions options,
      UsageAtIndex known,
      long index,
      long measuredUntilMs) {
    this.source = source;
    this.options = options;
    this.known = known;
    this.measuredUntilMs = measuredUntilMs;
    this.index = index;
    this.history = new History(known.history().id(), 0);
    this.feed = new MeterFeed(source, options.pacing(), index, history);
  }

  /** For when the entry after the index is known to be gone, or about to go. */
  Rewind searching() {
    hasSearched = true;
    start = new LogStart(source.in(history), index, known.index());
    return this;
  }

  /** Starts at the first of the cursors that a {@link DetachedStretch} has proved. */
  Rewind through(NavigableMap<Long, Long> proved) {
    cursors.putAll(proved);
    startAfter(proved.firstKey());
    return this;
  }

  /** For a replay from exactly the first index, which ends before it reaches a reset. */
  void passResets() {
    passesResets = true;
  }

  boolean hasGoneBack() {
    return hasUndone;
  }

  /** The first entry after the result that is known to have a time. */
  long nextIndex() {
    return hasUndone ? firstUndoneIndex : known.index() + 1;
  }

  /** The hash at {@link #nextIndex}, or 0 if it has not gone back. */
  long nextHash() {
    return hasUndone ? firstUndoneHash : 0;
  }

  /** Whether the result held when the measured time ended, since its last entry is before that. */
  boolean hasReachedMeasuredTime() {
    return hasMetEarlierTime;
  }

  boolean hasMetReset() {
    return hasMetReset;
  }

  /** Null until {@link #advance} has come to an end. */
  @Nullable UsageAtIndex result() {
    return result;
  }

  /**
   * Does a bounded amount of work, and returns the time of the next call.
   *
   * @throws QuarryException if a read failed; it may be called again
   */
  long advance(long nowMs) {
    if (start != null) {
      if (!start.search()) {
        return Long.MAX_VALUE;
      }
      startAfter(start.index());
      start = null;
    }
    for (ChangeEntry entry; (entry = feed.next()) != null && entry.getIndex() <= known.index(); ) {
      if (entry.getTimeMs() < lastEntryMs && !(passesResets && hasUndone)) {
        undoing.drain();
        owners.clear();
        hasUndone = false;
        hasMetReset = true;
      } else if (!hasUndone) {
        hasUndone = entry.getTimeMs() >= measuredUntilMs;
        hasMetEarlierTime |= !hasUndone;
        firstUndoneIndex = entry.getIndex();
        firstUndoneHash = entry.getHash();
      }
      lastEntryMs = entry.getTimeMs();
      if (hasUndone) {
        entry.getChangesList().forEach(change -> undoing.apply(reversed(change)));
        owners.note(entry);
      } else {
        index = entry.getIndex();
        history = feed.history();
      }
    }
    if (feed.index() >= known.index()) {
      result =
          hasUndone
              ? new UsageAtIndex(
                  index,
                  history,
                  rewoundRows(),
                  owners.given(Objects.requireNonNull(known.owners())))
              : known;
      return nowMs;
    }
    try {
      return feed.receive(nowMs) ? nowMs : feed.dueMs();
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      onCompacted();
      return nowMs;
    }
  }

  private void onCompacted() {
    LogArchive archive = options.archive();
    if (archive != null && feed.readFrom(archive)) {
      return;
    }
    Long halfWay = cursors.higherKey(feed.index() + (known.index() - feed.index()) / 2);
    if (halfWay != null) {
      startAfter(halfWay);
      return;
    }
    UsageAtIndex base = archive == null ? null : archive.usageAfterGap(feed.index());
    long limit = base == null ? known.index() : Math.min(base.index(), known.index());
    limit = archive == null ? limit : earliestIn(archive, limit);
    // A log that was trimmed since the search would be trimmed again during another.
    long refused = hasSearched ? feed.index() + (limit - feed.index()) / 2 : feed.index();
    hasSearched = true;
    start = new LogStart(source.in(history), refused, limit);
  }

  /** An archive's entries may begin before its base, or while it has none. */
  private long earliestIn(LogArchive archive, long limit) {
    History any = new History(history.id(), 0);
    long lacked = feed.index();
    long held = Math.min(limit, archive.endIndex()) - 1;
    if (held <= lacked || archive.pageAfter(held, any) == null) {
      return limit;
    }
    while (held - lacked > 1) {
      long middle = lacked + (held - lacked) / 2;
      if (archive.pageAfter(middle, any) == null) {
        lacked = middle;
      } else {
        held = middle;
      }
    }
    return held;
  }

  private void startAfter(long later) {
    passesResets = false;
    undoing.drain();
    owners.clear();
    hasUndone = false;
    hasMetEarlierTime = false;
    index = later;
    history = new History(history.id(), cursors.getOrDefault(later, 0L));
    feed = new MeterFeed(source, options.pacing(), index, history);
  }

  private List<ViewRow> rewoundRows() {
    Map<List<Object>, ViewRow> rows = new HashMap<>();
    known.rows().forEach(row -> rows.put(row.key(), row));
    for (ViewRow change : undoing.drain()) {
      rows.compute(change.key(), (_, stored) -> change.appliedTo(stored, VIEW.table()));
    }
    return new ArrayList<>(rows.values());
  }

  private static Change reversed(Change change) {
    Change.Builder reversed = change.toBuilder().clearBefore().clearAfter();
    if (change.hasAfter()) {
      reversed.setBefore(change.getAfter());
    }
    if (change.hasBefore()) {
      reversed.setAfter(change.getBefore());
    }
    return reversed.build();
  }
}
