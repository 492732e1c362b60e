package quarry.meta.storage.checkpoint;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.storage.Disk;
import quarry.meta.storage.convert.Conversion;
import quarry.meta.storage.convert.ConversionBudget;

/**
 * One conversion of a voter's checkpoint, for listeners to copy. The voter does not depend on it,
 * so a failure only means that listeners get the tables instead.
 */
final class RunsForListeners {
  private static final Logger LOG = LoggerFactory.getLogger(RunsForListeners.class);

  /** More than the largest reserve, and than the margin at which the log gives way. */
  private static final long KEPT_FREE_BYTES = 5L << 30;

  private final Disk disk;
  private final Path work;

  private volatile @Nullable Conversion conversion;
  private volatile boolean stopped;
  private volatile long convertedBytes;

  RunsForListeners(Disk disk, Path work) {
    this.disk = disk;
    this.work = work;
  }

  /** Replaces the tables in a checkpoint's folder by runs, or deletes it and returns false. */
  boolean convert(Path checkpoint) throws IOException {
    boolean isDone = false;
    try {
      if (disk.freeBytes(checkpoint) > Disk.bytesIn(checkpoint) + KEPT_FREE_BYTES) {
        LOG.info("Converting a checkpoint for listeners");
        Conversion.prepare(disk, checkpoint, work);
        Conversion started = Conversion.forListeners(disk, work, ConversionBudget.ofThisProcess());
        conversion = started;
        isDone = !stopped && started.run(checkpoint);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot convert a checkpoint, so listeners will convert it themselves", e);
    }
    Disk.deleteTree(disk.held(work));
    if (!isDone) {
      Disk.deleteTree(disk.held(checkpoint));
    }
    return isDone;
  }

  /** Looks at the disk, for {@link #convertedBytes}. Any thread. */
  void measure() {
    convertedBytes = Disk.bytesIn(work.resolve("runs"));
  }

  long convertedBytes() {
    return convertedBytes;
  }

  /** Any thread. */
  void stop() {
    stopped = true;
    Conversion running = conversion;
    if (running != null) {
      running.stop();
    }
  }
}
