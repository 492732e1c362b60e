package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  /** Whether an entry was committed is decided when a reader asks for it. */
  public static void keepAll(Disk disk, Path folder) {
    try {
      if (!Presence.isDirectory(folder)) {
        return;
      }
      for (LogIndex stretch : LogRecovery.soundStretches(folder)) {
        List<ColdSegment> segments = stretch.detachedThrough(Long.MAX_VALUE);
        if (!segments.isEmpty()) {
          link(disk, folder, segments);
          LOG.info(
              "Keeping entries {} to {} for the change stream",
              stretch.base().getIndex() + 1,
              stretch.last().getIndex());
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
