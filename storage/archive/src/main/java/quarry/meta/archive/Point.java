package quarry.meta.archive;

import java.time.Instant;
import quarry.meta.archive.wire.LogPoint;
import quarry.meta.protocol.wire.ChangeEntry;

/**
 * A place in the log.
 *
 * @param hash covers the log up to the index; 0 if unknown
 * @param timeMs of the last entry up to the index that has a time; 0 if none has
 */
public record Point(long index, long hash, long timeMs) {
  /** Before the first entry. */
  static final Point BEGINNING = new Point(0, 0, 0);

  static Point of(LogPoint stored) {
    return new Point(stored.getIndex(), stored.getHash(), stored.getTimeMs());
  }

  static Point of(ChangeEntry entry) {
    return new Point(entry.getIndex(), entry.getHash(), entry.getTimeMs());
  }

  LogPoint toStored() {
    return LogPoint.newBuilder().setIndex(index).setHash(hash).setTimeMs(timeMs).build();
  }

  @Override
  public String toString() {
    return "index " + index + " (" + Instant.ofEpochMilli(timeMs) + ")";
  }
}
