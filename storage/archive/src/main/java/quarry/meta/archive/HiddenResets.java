package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.backup.BackupFile;
import quarry.meta.protocol.TimeReset;

/** Finds the resets of the log's time whose entries an archive lacks. */
final class HiddenResets {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  private final Archive archive;

  HiddenResets(Archive archive) {
    this.archive = archive;
  }

  /** The holes after an index that are known to take the log's time back before this one. */
  Stream<Gap> undoing(long afterIndex, long timeMs) {
    return archive.holes().stream()
        .filter(hole -> hole.to().index() > afterIndex)
        .filter(
            hole ->
                hole.to().timeMs() < timeMs
                    || within(hole).stream().anyMatch(reset -> reset.toMs() < timeMs));
  }

  /** Those that are new in the base after a hole. One whose entry is held starts a file. */
  private List<TimeReset> within(Gap hole) {
    List<Point> bases = archive.bases();
    List<TimeReset> after =
        inFirstReadable(bases.stream().filter(at -> at.index() >= hole.to().index()).toList());
    if (after.isEmpty()) {
      return after;
    }
    List<TimeReset> before =
        inFirstReadable(
            bases.reversed().stream().filter(at -> at.index() <= hole.from().index()).toList());
    return after.stream().filter(reset -> !before.contains(reset) && !startsFile(reset)).toList();
  }

  private boolean startsFile(TimeReset reset) {
    return archive.files().stream().anyMatch(file -> file.getStart().getTimeMs() == reset.toMs());
  }

  /** A damaged base must cost only the moments that start from it. */
  private List<TimeReset> inFirstReadable(List<Point> bases) {
    for (Point base : bases) {
      try {
        return recordedIn(base);
      } catch (IOException | RuntimeException damaged) {
        LOG.warn(
            "Cannot look for resets of the time in the base at {}: {}", base, damaged.toString());
      }
    }
    return List.of();
  }

  private List<TimeReset> recordedIn(Point base) throws IOException {
    Map<String, ByteString> settings = new HashMap<>();
    BackupFile.readHeader(
        archive.folder.pathOf(archive.stored(base)),
        new BackupFile.Visitor() {
          @Override
          public void setting(String name, ByteString value) {
            settings.put(name, value);
          }
        });
    return TimeReset.in(settings);
  }
}
