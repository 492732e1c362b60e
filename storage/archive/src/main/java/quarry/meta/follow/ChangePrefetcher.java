package quarry.meta.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ChangePages;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * The log after some index, with no gap and no repeat. Holds one page at a time.
 *
 * <p>Where a page ends is known only once it has come, so to drain a backlog this guesses where
 * later pages should begin, and asks for several at once. It skips what two pages share, and fills
 * any gap between them with another request.
 */
public final class ChangePrefetcher {
  private static final int MAX_IN_FLIGHT = 8;

  private record Fetch(long afterIndex, boolean isGuess, SourceReader.Call<ChangePage> call) {}

  private final SourceReader source;
  private final Queue<ChangeEntry> entries = new ArrayDeque<>();
  private final Deque<Fetch> inFlight = new ArrayDeque<>();
  private long fetchedIndex;
  private long fetchedHash;
  private long sourceIndex;
  private long historyId;

  /** Whether the cluster has confirmed that its log is the one that the first index belongs to. */
  private boolean resumed;

  // Of the last entry that was removed.
  private long takenIndex;
  private long takenHash;

  /** How many entries a full page is expected to hold at least; 0 while pages are not full. */
  private long stride;

  /** The end of the backlog in which a guess was last refused. No more are made before it. */
  private long exactUpTo;

  public ChangePrefetcher(SourceReader source, long afterIndex, History history) {
    this.source = source;
    this.fetchedIndex = afterIndex;
    this.fetchedHash = history.hash();
    this.sourceIndex = afterIndex;
    this.historyId = history.id();
    this.takenIndex = afterIndex;
    this.takenHash = history.hash();
  }

  /** Asks for the next page unless it has been asked for, and in a backlog for later ones too. */
  public void fetch() {
    if (!isFetching()) {
      SourceReader.Call<ChangePage> call =
          resumed
              ? source.changes(fetchedIndex, fetchedHash)
              : source.resume(fetchedIndex, fetchedHash);
      inFlight.addFirst(new Fetch(fetchedIndex, false, call));
    }
    long guess = Math.max(fetchedIndex, inFlight.getLast().afterIndex) + stride;
    for (; stride > 0 && guess < sourceIndex && inFlight.size() < MAX_IN_FLIGHT; guess += stride) {
      inFlight.addLast(new Fetch(guess, true, source.guess(guess)));
    }
  }

  /**
   * Whether a page that follows on without a gap has been asked for. An overdue guess does not
   * count: it may be waiting for a dead node, while a live one that wants the hash trims the page.
   */
  public boolean isFetching() {
    Fetch next = inFlight.peekFirst();
    return next != null && next.afterIndex <= fetchedIndex && !next.call.isOverdue();
  }

  /**
   * Takes the next page if it has come and the last is used up, and returns whether it did.
   *
   * @throws QuarryException if the fetch failed; it may be made again
   */
  public boolean receive() {
    if (!isFetching() || !inFlight.getFirst().call.isDone() || !entries.isEmpty()) {
      return false;
    }
    Fetch done = inFlight.removeFirst();
    SourceReader.Answer<ChangePage> answer;
    try {
      answer = done.call.get();
    } catch (QuarryException e) {
      // A guess may fall short of the log, and has no hash, which a detached stretch asks for.
      if (done.isGuess && e.code() == ErrorCode.CURSOR_COMPACTED) {
        // Each such refusal waits for any node that is down.
        inFlight.removeIf(Fetch::isGuess);
        exactUpTo = sourceIndex;
        stride = 0;
        return false;
      }
      throw e;
    }
    ChangePage page = answer.body();
    List<ChangeEntry> all = ChangePages.allEntries(page);
    checkOrder(done.afterIndex, all, page.getLastIndex());
    all.stream().filter(e -> e.getIndex() > fetchedIndex).forEach(entries::add);
    resumed = true;
    historyId = historyId != 0 ? historyId : page.getCursor().getHistoryId();
    if (page.getLastIndex() > fetchedIndex
        || (page.getLastIndex() == fetchedIndex && fetchedHash == 0)) {
      fetchedIndex = page.getLastIndex();
      fetchedHash = page.getCursor().getHash();
    }
    sourceIndex = Math.max(answer.index(), fetchedIndex);
    // A little short, since an overlap costs less than a gap.
    long span = page.getLastIndex() - startOf(all, done.afterIndex);
    stride =
        page.getLastIndex() < answer.index() && fetchedIndex >= exactUpTo ? span - span / 8 : 0;
    return true;
  }

  /** Removes the next entry, if one is here and its index is at most {@code limit}. */
  public @Nullable ChangeEntry next(long limit) {
    ChangeEntry entry = entries.peek();
    if (entry == null || entry.getIndex() > limit) {
      return null;
    }
    takenIndex = entry.getIndex();
    takenHash = entry.getHash();
    return entries.remove();
  }

  /**
   * An index, at most {@code limit}, up to which {@link #next} has returned every entry. Short of
   * the limit, it is one whose hash has been seen.
   */
  long consumedIndex(long limit) {
    ChangeEntry entry = entries.peek();
    if (entry == null) {
      return Math.min(limit, fetchedIndex);
    }
    return entry.getIndex() > limit ? limit : takenIndex;
  }

  /** What is known of the history at an index that {@link #consumedIndex} has just returned. */
  public History historyAt(long index) {
    return new History(
        historyId, index == fetchedIndex ? fetchedHash : index == takenIndex ? takenHash : 0);
  }

  public long fetchedIndex() {
    return fetchedIndex;
  }

  /** The applied index of the replica that last answered. */
  public long sourceIndex() {
    return sourceIndex;
  }

  /** The index that a page follows. One that views share may begin before the cursor. */
  private static long startOf(List<ChangeEntry> page, long afterIndex) {
    return page.isEmpty() ? afterIndex : Math.min(afterIndex, page.getFirst().getIndex() - 1);
  }

  private static void checkOrder(long afterIndex, List<ChangeEntry> page, long lastIndex) {
    long previous = startOf(page, afterIndex);
    boolean ordered = true;
    for (ChangeEntry entry : page) {
      ordered &= entry.getIndex() > previous;
      previous = entry.getIndex();
    }
    if (!ordered || lastIndex < Math.max(previous, afterIndex)) {
      throw new IllegalStateException("the changes after " + afterIndex + " are out of order");
    }
  }
}
