package quarry.meta.storage;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import quarry.meta.consensus.DiskAllowance;

/** Decides from measurements how much of a disk must stay free, and whether it is short of that. */
public final class DiskReserve {
  /** Room for the log and for flushes while merges run. A small disk gives an eighth of itself. */
  private static final long MAX_FLOOR_BYTES = 1L << 30;

  /**
   * A merge writes its files before it frees any. It may rewrite all of a store smaller than this.
   */
  private static final long MAX_MERGE_BYTES = 2L << 30;

  /** The dip that a merge causes is overlooked for this many measurements. */
  private static final int RECENT_MEASUREMENTS = 10;

  /**
   * One measurement.
   *
   * @param spareBytes what is free beyond the reserve, but for a merge that is under way
   */
  public record Reading(
      long totalBytes, long freeBytes, long reserveBytes, long spareBytes, boolean isShort) {
    long floorBytes() {
      return floorOf(totalBytes);
    }

    boolean isNearlyFull() {
      return DiskReserve.isNearlyFull(totalBytes, freeBytes);
    }

    /** The log can be trimmed only behind a flush, so one must always fit. */
    long maxUnflushedBytes() {
      return floorBytes() / 4;
    }

    /** Shares the disk with a log that holds so much, and would keep its retention. */
    public DiskAllowance allow(long heldBytes, long retentionBytes) {
      long floor = floorBytes();
      // Without some log, every slow replica would need a copy, and room for it.
      long logBytes =
          Math.min(retentionBytes, Math.max(floor / 16, heldBytes + spareBytes - floor));
      // Deletes free nothing until they are flushed, and no other writes will push them out.
      return new DiskAllowance(
          isShort, logBytes, isShort ? 0 : Math.min(logBytes, maxUnflushedBytes()));
    }
  }

  private final Deque<Long> recentlySpare = new ArrayDeque<>();
  private boolean isShort;

  DiskReserve() {}

  Reading judge(long totalBytes, long freeBytes, long storeBytes) {
    long floor = floorOf(totalBytes);
    long reserve = floor + Math.min(storeBytes, MAX_MERGE_BYTES);
    if (recentlySpare.size() == RECENT_MEASUREMENTS) {
      recentlySpare.removeFirst();
    }
    recentlySpare.add(freeBytes - reserve);
    long spare =
        isNearlyFull(totalBytes, freeBytes) ? freeBytes - reserve : Collections.max(recentlySpare);
    // A node stays short until it has a margin, or it would change its mind at every flush.
    isShort = spare < (isShort ? floor / 4 : 0);
    return new Reading(totalBytes, freeBytes, reserve, spare, isShort);
  }

  void forgetRecent() {
    recentlySpare.clear();
  }

  private static long floorOf(long totalBytes) {
    return Math.min(totalBytes / 8, MAX_FLOOR_BYTES);
  }

  /** A merge and the flushes beside it may dip into the floor. Only the last of it is no dip. */
  private static boolean isNearlyFull(long totalBytes, long freeBytes) {
    return freeBytes < floorOf(totalBytes) / 4;
  }
}
