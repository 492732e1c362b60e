package quarry.meta.transfer;

import java.time.Duration;
import java.util.List;
import java.util.function.ObjLongConsumer;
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
   * Hands over the changes to objects that the log still has, each with its time.
   *
   * @return the time from which none is missing
   */
  long replay(ObjLongConsumer<Change> consumer) {
    long end = client.readIndex();
    while (true) {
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
      try {
        long afterFirstMs = read(start, end, consumer);
        return isWhole ? sinceMs : afterFirstMs;
      } catch (QuarryException e) {
        // The log was trimmed meanwhile. Each search starts later, so this ends.
        if (e.code() != ErrorCode.CURSOR_COMPACTED) {
          throw e;
        }
      }
    }
  }

  /** Returns a time that is later than all entries before these. */
  private long read(long start, long end, ObjLongConsumer<Change> consumer) {
    long afterFirstMs = Long.MAX_VALUE;
    for (ChangeStream changes = after(start); changes.cursor().index() < end; ) {
      for (ChangeEntry entry : changes.next(Duration.ZERO)) {
        afterFirstMs = Math.min(afterFirstMs, entry.getTimeMs() + 1);
        entry.getChangesList().stream()
            .filter(change -> change.getKind() == Change.Kind.OBJECT)
            .forEach(change -> consumer.accept(change, entry.getTimeMs()));
      }
    }
    return afterFirstMs;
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
