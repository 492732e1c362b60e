package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ChangePages;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/** Reads the changes from a time until now. */
record ChangesSince(QuarryClient client, long sinceMs) {
  /** Takes what the log has, in its order. */
  interface Reader {
    /**
     * Takes a change to a key's current object.
     *
     * @param isUncovered whether its new record was an old version, which a removal has uncovered
     */
    void onChange(Change change, long timeMs, boolean isUncovered);

    /** Takes a change to an old version or a delete marker. */
    void onOldVersion(Change change, long timeMs);

    /** The changes so far may be from before this time, whatever their own times say. */
    void onSetBack(long timeMs);
  }

  /** The time tells a null version from the one that replaces it. */
  private record Version(String bucket, ByteString key, long id, long modifiedMs) {
    static Version of(Change change, ObjectRecord record) {
      return new Version(
          change.getBucket(), change.getKey(), record.getVersionId(), record.getModifiedMs());
    }
  }

  /** What follows an index of the log. */
  private enum Next {
    COMPACTED,
    TOO_EARLY,
    WANTED
  }

  /**
   * What was read.
   *
   * @param wholeSinceMs from this time on, the entries themselves show that none is missing
   */
  record Span(long afterIndex, long wholeSinceMs) {}

  /** Hands over the changes to objects that the log still has. */
  Span replay(Reader reader) {
    long end = client.readIndex();
    long earliest = 0;
    while (true) {
      long start = end;
      boolean isWhole = earliest == 0;
      for (long low = earliest; low < start; ) {
        long middle = (low + start) >>> 1;
        Next next = probe(middle, end);
        if (next == Next.WANTED) {
          start = middle;
        } else {
          low = middle + 1;
          isWhole = next == Next.TOO_EARLY;
        }
      }
      ChangeStream changes = after(start);
      try {
        long afterFirstMs = read(changes, end, reader);
        return new Span(start, isWhole ? sinceMs : afterFirstMs);
      } catch (QuarryException e) {
        if (e.code() != ErrorCode.CURSOR_COMPACTED) {
          throw e;
        }
        // The next entry was trimmed meanwhile, or is kept from a tenant. Each search starts later,
        // so this ends.
        earliest = changes.cursor().index() + 1;
        reader.onSetBack(Long.MIN_VALUE); // The entries that were missed may hold a reset.
      }
    }
  }

  /** Returns why a span may lack changes from a time on, with the remedy, or null. */
  @Nullable String whyShort(Span span, long timeMs, boolean isLimited) {
    try {
      // A limited credential is not shown the entries that would tell, but a node can search them.
      if (span.wholeSinceMs <= timeMs
          || (isLimited
              && client.cursorAt(Instant.ofEpochMilli(timeMs)).index() >= span.afterIndex)) {
        return null;
      }
    } catch (QuarryException e) {
      if (e.code() == ErrorCode.UPGRADE_REQUIRED || e.code() == ErrorCode.INVALID_ARGUMENT) {
        return "below format level 3 this credential cannot tell how far back the log goes; use one"
            + " for all buckets";
      } else if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
    }
    return "the log no longer goes back to the inventory; use a newer inventory";
  }

  /** Returns a time that is later than all entries before these. */
  private long read(ChangeStream changes, long end, Reader reader) {
    long lastMs = Long.MIN_VALUE;
    long afterFirstMs = Long.MAX_VALUE;
    while (changes.cursor().index() < end) {
      for (ChangeEntry entry : ChangePages.allEntries(changes.nextPage(Duration.ZERO))) {
        if (entry.getTimeMs() < lastMs) {
          reader.onSetBack(entry.getTimeMs());
        }
        lastMs = entry.getTimeMs();
        afterFirstMs = Math.min(afterFirstMs, entry.getTimeMs() + 1);
        handOver(entry, reader);
      }
    }
    return afterFirstMs;
  }

  private static void handOver(ChangeEntry entry, Reader reader) {
    Set<Version> noLongerOld =
        entry.getChangesList().stream()
            .filter(change -> change.getKind() == Change.Kind.OLD_VERSION && !change.hasAfter())
            .map(change -> Version.of(change, change.getBefore()))
            .collect(Collectors.toSet());
    for (Change change : entry.getChangesList()) {
      if (change.getKind() == Change.Kind.OBJECT) {
        boolean isUncovered =
            change.hasAfter() && noLongerOld.contains(Version.of(change, change.getAfter()));
        reader.onChange(change, entry.getTimeMs(), isUncovered);
      } else if (change.getKind() == Change.Kind.OLD_VERSION) {
        reader.onOldVersion(change, entry.getTimeMs());
      }
    }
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
        .changesAfter(new Cursor(client.clusterId(), client.historyId(), index, 0))
        .knowing(ChangeKinds.OF_FOURTH_LEVEL);
  }
}
