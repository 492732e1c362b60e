package quarry.meta.transfer;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Tombstone;

/**
 * Gives a key's missing rows their ids. The invariants: no row gets an id that a removed version of
 * the key may have had, and a row's id does not depend on how many of the newer rows are stored. So
 * two runs of one import that overlap collide, and store no row twice.
 */
final class VersionNumbers {
  /** Leaves room for rows that turn up later, such as a bad one that has been corrected. */
  private static final long STEP = 8;

  private VersionNumbers() {}

  /**
   * Returns the rows by rank, or null if too few ids are free. An export's rows keep theirs.
   *
   * @param ceiling the highest id that the importer is sure to be allowed
   */
  static @Nullable NavigableMap<Long, Row> of(
      KeyHistory history, DeleteTracking tracking, Tombstone tombstone, LongSupplier ceiling) {
    long used = highestUsed(tracking, tombstone);
    NavigableMap<Long, Row> numbered = new TreeMap<>();
    for (KeyHistory.Gap gap : history.gaps) {
      if (gap.rows().getFirst().rank() != 0) {
        gap.rows().forEach(row -> numbered.put(row.rank(), row));
        continue;
      }
      int count = gap.rows().size();
      long id = Math.max(gap.beneath(), used);
      long free =
          gap.above() == KeyHistory.Gap.TOP
              ? Math.max(count, ceiling.getAsLong() - id)
              : gap.above() - 1 - id;
      if (free < count) {
        return null;
      }
      long step = free >= STEP * count ? STEP : 1;
      // The first rows of a key leave room for a longer history.
      long room = Long.highestOneBit(Math.min(free - step * count, VersionIds.IMPORT_ROOM / 2));
      id += gap.beneath() <= used && step == STEP && room >= STEP ? room : 0;
      for (Row row : gap.rows()) {
        id += step;
        numbered.put(id, row);
      }
    }
    return numbered;
  }

  /** An id is below the version of every later write, and so of the delete that removed it. */
  private static long highestUsed(DeleteTracking tracking, Tombstone tombstone) {
    if (tombstone.getVersion() > tracking.getVersion()
        && !tombstone.getMarker()
        && tombstone.getRemoved() != Tombstone.Removed.NOTHING) {
      return tombstone.getVersion();
    }
    return tracking.getIsFirst() ? 0 : tracking.getVersion();
  }
}
