package quarry.meta.transfer;

import org.jspecify.annotations.Nullable;

/**
 * A good row of an object or a delete marker.
 *
 * @param export the export that it is part of, if any. Its class is then no typing mistake
 * @param asOfMs when its file was begun, or 0 if that is unknown
 */
record Row(Place place, KeyState state, ExportFormat.@Nullable Origin export, long asOfMs) {
  /** Whether it says when the key took its state, and not only when the data was written. */
  boolean givesArrival() {
    return state.record().getPlacedMs() != 0;
  }

  /** Whether there is a sign that the key had the row's state after this time. */
  boolean mayHoldAfter(long timeMs) {
    return export == null ? asOfMs > timeMs && !givesArrival() : asOfMs > timeMs || asOfMs == 0;
  }
}
