package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.files.Presence;
import quarry.meta.storage.Disk;

/**
 * Links what is sound of a damaged log into the {@link ColdLog}, before the log is set aside. Peers
 * give the node its state again, but may have trimmed these changes. No file of the log is changed,
 * and a failure costs only those changes.
 */
public final class LogSalvage {
  private static final Logger LOG = LoggerFactory.getLogger(LogSalvage.class);

  private LogSalvage() {}

  /** All of a listener's log is committed. */
  public static void keepAll(Disk disk, Path folder) {
    keep(disk, folder, stretch -> stretch.last().getIndex());
  }

  /** Keeps the stretch that holds this committed entry. Any other may have been voided. */
  public static void keepLeadingTo(Disk disk, Path folder, long index, long hash) {
    keep(
        disk,
        folder,
        stretch -> stretch.holds(index) && stretch.positionAt(index).getHash() == hash ? index : 0);
  }

  private static void keep(Disk disk, Path folder, ToLongFunction<LogIndex> committedIn) {
    try {
      if (!Presence.isDirectory(folder)) {
        return;
      }
      for (LogIndex stretch : LogRecovery.soundStretches(folder)) {
        long committed = committedIn.applyAsLong(stretch);
        if (stretch.holds(committed)) {
          link(disk, folder, stretch.coldThrough(committed));
          LOG.info(
              "Keeping entries {} to {} for the change stream",
              stretch.base().getIndex() + 1,
              committed);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot keep all of {} for the change stream: {}", folder, e.toString());
    }
  }

  private static void link(Disk disk, Path folder, List<ColdSegment> segments) throws IOException {
    Path cold = ColdLog.folderOf(folder);
    disk.requireInPlace();
    disk.createFolder(cold);
    for (ColdSegment segment : segments) {
      if (!Presence.exists(segment.in(cold))) {
        Files.createLink(segment.in(cold), SegmentFile.in(folder, segment.sequence()).path());
      }
    }
    disk.syncFolder(cold);
  }
}
