package quarry.meta.transfer;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.VersionIds;

/**
 * A good row of an object or a delete marker.
 *
 * @param export the export that it is part of, if any. Its class is then no typing mistake
 * @param begun the time of its file
 */
record Row(
    Place place,
    KeyState state,
    ExportFormat.@Nullable Origin export,
    Begun begun,
    Standing standing) {
  /** What a row says of its place among its key's versions. */
  enum Standing {
    UNSAID,
    LATEST,
    OLD
  }

  /** Whether it is of an export that the importing cluster made. */
  boolean isOwn() {
    return export != null && export.isOwn();
  }

  /** The id or null rank that an export gives it, or 0. */
  long rank() {
    return VersionIds.rank(state.record());
  }

  boolean isNullVersion() {
    return state.record().getNullRank() != 0;
  }

  /** The time by which files are ordered, or 0 if its file has none. */
  long fileMs() {
    return begun.latestMs();
  }

  /** Whether it says when the key took its state, and not only when the data was written. */
  boolean givesArrival() {
    return state.record().getPlacedMs() > KeyState.PLACED_EARLIER;
  }

  /** For a row without a time: one at which the key had its state, or 0 if none is known. */
  long standInMs() {
    long knownMs = begun.earliestMs() == begun.latestMs() ? fileMs() : 0;
    long timeMs = givesArrival() ? state.record().getPlacedMs() : knownMs;
    return Age.isInFuture(Instant.ofEpochMilli(timeMs)) ? 0 : timeMs;
  }

  /** The latest time at which the key is known to have had the row's state, or 0. */
  long knownMs() {
    return Math.max(state.arrivalMs(), fileMs());
  }

  /** A listed object without a time may have been written at any moment until its file is read. */
  boolean isOpenEnded() {
    return fileMs() != 0 && !state.dated() && !givesArrival();
  }

  /**
   * How late the key may have taken the row's state, if its record will not show that, or else 0.
   */
  long listedMs() {
    if (isOpenEnded()) {
      return Math.max(fileMs(), System.currentTimeMillis());
    }
    return mayHoldAfter(state.arrivalMs()) ? fileMs() : 0;
  }

  /** Whether there is a sign that the key had the row's state after this time. */
  boolean mayHoldAfter(long timeMs) {
    return export == null
        ? fileMs() > timeMs && !givesArrival()
        : fileMs() > timeMs || fileMs() == 0;
  }
}
