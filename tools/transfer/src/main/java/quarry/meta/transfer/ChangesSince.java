package quarry.meta.transfer;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import quarry.meta.client.ChangePages;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;

/** Reads the changes from a time until now. */
record ChangesSince(QuarryClient client, long sinceMs) {
  /** What follows an index of the log. */
  private enum Next {
    COMPACTED,
    TOO_EARLY,
    WANTED
  }

  /**
   * Hands over the changes to objects that the log still has, and returns whether it had them all.
   */
  boolean replay(Consumer<Change> consumer) {
    long end = client.readIndex();
    long start = end;
    boolean isWhole = true;
    for (long low = 0; low < start; ) {
      long middle = (low + start) >>> 1;
      Next next = probe(middle, end);
      if (next == Next.WANTED) {
        start = middle;
      } else {
        low = middle + 1;
        isWhole = next == Next.TOO_EARLY;
      }
    }
    for (ChangeStream changes = after(start); changes.cursor().index() < end; ) {
      changes
          .next(Duration.ZERO)
          .forEach(
              entry ->
                  entry.getChangesList().stream()
                      .filter(change -> change.getKind() == Change.Kind.OBJECT)
                      .forEach(consumer));
    }
    return isWhole;
  }

  private Next probe(long index, long end) {
    try {
      for (ChangeStream changes = after(index); changes.cursor().index() < end; ) {
        List<ChangeEntry> entries = ChangePages.allEntries(changes.nextPage(Duration.ZERO));
        if (!entries.isEmpty()) {
          return entries.getFirst().getTimeMs() < sinceMs ? Next.TOO_EARLY : Next.WANTED;
        }
      }
      return Next.WANTED;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      return Next.COMPACTED;
    }
  }

  private ChangeStream after(long index) {
    return client
        .withObjectModel()
        .changesAfter(new Cursor(client.clusterId(), client.historyId(), index, 0));
  }
}
