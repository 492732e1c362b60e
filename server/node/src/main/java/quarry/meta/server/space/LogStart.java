package quarry.meta.server.space;

import java.util.List;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.codec.Payload;

/** Finds the time of the oldest entry that the change stream can give. For the core thread. */
final class LogStart {
  private final Log log;
  private final long maxEntryBytes;
  private long baseIndex = -1;

  /** The entry to read next, or 0 once the time is known. Not every kind of entry has one. */
  private long nextIndex;

  private boolean reading;
  private volatile long timeMs;

  /** It passes over larger entries, for which the heap has no room beside one being applied. */
  LogStart(Log log, long maxEntryBytes) {
    this.maxEntryBytes = maxEntryBytes;
    this.log = log;
  }

  /** Zero if the log has no entry with a time. Safe on any thread. */
  long timeMs() {
    return timeMs;
  }

  /** Reads an entry only after the log's start has moved. */
  void poll(long appliedIndex) {
    if (reading) {
      return;
    }
    if (log.coldBaseIndex() != baseIndex) {
      baseIndex = log.coldBaseIndex();
      nextIndex = baseIndex + 1;
    }
    long lastIndex = Math.min(appliedIndex, log.last().getIndex());
    while (nextIndex > log.base().getIndex()
        && nextIndex <= lastIndex
        && log.bytesUpTo(nextIndex) - log.bytesUpTo(nextIndex - 1) > maxEntryBytes) {
      nextIndex++;
    }
    if (nextIndex > lastIndex) {
      timeMs = 0;
    } else if (nextIndex > log.base().getIndex()) {
      reading = true;
      log.fetch(nextIndex, nextIndex, 1, this::onRead);
    } else if (nextIndex > 0) {
      reading = true;
      log.fetchCold(nextIndex, 1, this::onRead);
    }
  }

  private void onRead(List<Entry> entries) {
    reading = false;
    for (Entry entry : entries) {
      if (entry.getKind() == Entry.Kind.DATA) {
        timeMs = Payload.totalsOf(entry.getPayload()).timeMs();
        nextIndex = 0;
        return;
      }
      nextIndex++;
    }
  }
}
