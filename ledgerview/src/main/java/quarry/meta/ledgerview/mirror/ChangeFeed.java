package quarry.meta.ledgerview.mirror;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** The log after some index, with no gap and no repeat. Holds one page and has one in flight. */
final class ChangeFeed {
  private final SourceReader source;
  private final Queue<ChangeEntry> entries = new ArrayDeque<>();
  private SourceReader.@Nullable Call<ChangePage> call;
  private long fetchedIndex;
  private long sourceIndex;

  ChangeFeed(SourceReader source, long afterIndex) {
    this.source = source;
    this.fetchedIndex = afterIndex;
    this.sourceIndex = afterIndex;
  }

  /** Asks for the next page, unless it has been asked for. */
  void fetch() {
    if (call == null) {
      call = source.changes(fetchedIndex);
    }
  }

  boolean isFetching() {
    return call != null;
  }

  /**
   * Takes the page in flight if it has come and the last is used up, and returns whether it did.
   *
   * @throws QuarryException if the fetch failed; it may be made again
   */
  boolean receive() {
    SourceReader.Call<ChangePage> done = call;
    if (done == null || !done.isDone() || !entries.isEmpty()) {
      return false;
    }
    call = null;
    SourceReader.Answer<ChangePage> answer = done.get();
    checkOrder(answer.body());
    entries.addAll(answer.body().getEntriesList());
    fetchedIndex = answer.body().getLastIndex();
    sourceIndex = Math.max(answer.index(), fetchedIndex);
    return true;
  }

  /** Removes the next entry, if one is here and its index is at most {@code limit}. */
  @Nullable ChangeEntry next(long limit) {
    ChangeEntry entry = entries.peek();
    return entry != null && entry.getIndex() <= limit ? entries.remove() : null;
  }

  /** {@link #next} has returned every entry up to this index. */
  long consumedIndex() {
    ChangeEntry entry = entries.peek();
    return entry == null ? fetchedIndex : entry.getIndex() - 1;
  }

  long fetchedIndex() {
    return fetchedIndex;
  }

  /** The applied index of the replica that last answered. */
  long sourceIndex() {
    return sourceIndex;
  }

  private void checkOrder(ChangePage page) {
    long previous = fetchedIndex;
    boolean ordered = true;
    for (ChangeEntry entry : page.getEntriesList()) {
      ordered &= entry.getIndex() > previous;
      previous = entry.getIndex();
    }
    if (!ordered || page.getLastIndex() < previous) {
      throw new IllegalStateException("the changes after " + fetchedIndex + " are out of order");
    }
  }
}
