package quarry.meta.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.protocol.FormatLevel;

/**
 * Decides how a node uses the free space of its disk, which other nodes and programs may share. As
 * the disk fills, the log gives way first; then the node is short, and its cluster takes no new
 * keys; last, the ballast is deleted. One thread at a time calls {@link #measure}.
 */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  /** Room for the log and for flushes while merges run. A small disk gives an eighth of itself. */
  private static final long MAX_FLOOR_BYTES = 1L << 30;

  /**
   * A merge writes its files before it frees any. It may rewrite all of a store smaller than this.
   */
  private static final long MAX_MERGE_BYTES = 2L << 30;

  private static final long MAX_BALLAST_BYTES = 32 << 20;

  /** A disk with more free than this needs no ballast yet. */
  private static final long BALLAST_BELOW_BYTES = 4L << 30;

  /** The dip that a merge causes is overlooked for this many measurements. */
  private static final int RECENT_MEASUREMENTS = 10;

  /**
   * One measurement.
   *
   * @param spareBytes what is free beyond the reserve, but for a merge that is under way
   */
  public record Reading(
      long totalBytes, long freeBytes, long reserveBytes, long spareBytes, boolean isShort) {
    /** The log can be trimmed only behind a flush, so one must always fit. */
    long maxUnflushedBytes() {
      return floorOf(totalBytes) / 4;
    }

    /** Shares the disk with a log that holds so much, and would keep its retention. */
    public DiskAllowance allow(long heldBytes, long retentionBytes) {
      long floor = floorOf(totalBytes);
      // Without some log, every slow replica would need a copy, and room for it.
      long logBytes =
          Math.min(retentionBytes, Math.max(floor / 16, heldBytes + spareBytes - floor));
      // Deletes free nothing until they are flushed, and no other writes will push them out.
      return new DiskAllowance(
          isShort, logBytes, isShort ? 0 : Math.min(logBytes, maxUnflushedBytes()));
    }
  }

  private final FileStore fileSystem;
  private final Path ballast;
  private final IntSupplier formatLevel;
  private final Deque<Long> recentlySpare = new ArrayDeque<>();
  private volatile Reading latest = new Reading(0, 0, 0, 0, false);

  /** Call before opening the store, which may need the ballast's room. */
  DiskSpace(Path ballast, IntSupplier formatLevel) throws IOException {
    this.fileSystem = Files.getFileStore(ballast.getParent());
    this.ballast = ballast;
    this.formatLevel = formatLevel;
    measure(0);
    recentlySpare.clear();
  }

  /** Safe on any thread. */
  public Reading latest() {
    return latest;
  }

  /** Looks at the disk again, and may wait for it. */
  public Reading measure(long storeBytes) throws IOException {
    long total = fileSystem.getTotalSpace();
    long free = fileSystem.getUsableSpace();
    long floor = floorOf(total);
    long reserve = floor + Math.min(storeBytes, MAX_MERGE_BYTES);
    if (recentlySpare.size() == RECENT_MEASUREMENTS) {
      recentlySpare.removeFirst();
    }
    recentlySpare.add(free - reserve);
    // A merge and the flushes beside it may dip into the floor. Only the last of it is no dip.
    boolean nearlyFull = free < floor / 4;
    long spare = nearlyFull ? free - reserve : Collections.max(recentlySpare);
    // A node stays short until it has a margin, or it would change its mind at every flush.
    boolean isShort = spare < (latest.isShort() ? floor / 4 : 0);
    if (isShort != latest.isShort()) {
      LOG.warn(
          "The disk is {} short of space, with {} MiB free",
          isShort ? "now" : "no longer",
          free >> 20);
    }
    latest = new Reading(total, free, reserve, spare, isShort);
    tendBallast(nearlyFull, free, spare > floor);
    return latest;
  }

  private static long floorOf(long totalBytes) {
    return Math.min(totalBytes / 8, MAX_FLOOR_BYTES);
  }

  /**
   * The ballast is a file of no use but to be deleted. It lets a node flush and trim its log when
   * something else has taken the reserve.
   */
  private void tendBallast(boolean nearlyFull, long free, boolean hasRoom) throws IOException {
    if (nearlyFull) {
      Files.deleteIfExists(ballast);
    } else if (hasRoom
        && free < BALLAST_BELOW_BYTES
        && formatLevel.getAsInt() >= FormatLevel.SECOND
        && Files.notExists(ballast)) {
      // Random, since a file system that compresses would store no zeros.
      byte[] block = new byte[64 << 10];
      try (OutputStream out = Files.newOutputStream(ballast)) {
        long bytes = Math.min(floorOf(latest.totalBytes()) / 2, MAX_BALLAST_BYTES);
        for (long left = bytes; left > 0; left -= block.length) {
          ThreadLocalRandom.current().nextBytes(block);
          out.write(block);
        }
      }
    }
  }
}
