package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.backup.BackupFile;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.TimeStep;
import quarry.meta.remote.BucketException;

/** What the cluster has recorded about its clocks, even in entries that the archive lacks. */
final class ArchivedClocks {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  private final Archive archive;

  ArchivedClocks(Archive archive) {
    this.archive = archive;
  }

  /**
   * The holes after an index that, by what is recorded, can take the log's time back before this
   * one.
   */
  Stream<Gap> undoing(long afterIndex, long timeMs) {
    return archive.holes().stream()
        .filter(hole -> hole.to().index() > afterIndex)
        .filter(
            hole ->
                hole.to().timeMs() < timeMs
                    || within(hole).stream().anyMatch(reset -> reset.toMs() < timeMs));
  }

  /** As of the archive's last entry that changed them, or of a later base. */
  List<ClockDoubt> doubts() {
    long index = archive.manifest.getDoubtsIndex();
    Map<String, ByteString> later =
        inFirstReadable(archive.bases().reversed().stream().filter(at -> at.index() > index));
    return ClockDoubt.decode(later.getOrDefault(ClockDoubt.SETTING, archive.manifest.getDoubts()));
  }

  /**
   * The resets after an index for which no doubt says since when the clocks were ahead, as before
   * release 0.4.0. The position of each is its index, or the end of the hole that hides it.
   */
  List<TimeStep> unjudgedResetsAfter(long index) {
    List<Point> bases = archive.bases();
    List<TimeReset> recorded = TimeReset.in(inFirstReadable(bases.reversed().stream()));
    List<TimeStep> resets = new ArrayList<>();
    for (ChangeFile file : archive.files()) {
      Point end = Point.of(file.getEnd());
      if (!bases.isEmpty() && end.index() <= bases.getLast().index()) {
        recorded.stream()
            .filter(reset -> reset.toMs() == end.timeMs())
            .forEach(reset -> resets.add(at(end, reset)));
      } else if (end.index() > index && archive.startsFileAt(end.index())) {
        readableResetEnding(file).ifPresent(resets::add);
      }
    }
    for (Gap hole : archive.holes()) {
      within(hole).forEach(reset -> resets.add(at(hole.to(), reset)));
    }
    List<Long> judged = doubts().stream().map(ClockDoubt::toMs).toList();
    resets.removeIf(
        reset ->
            reset.position() <= index
                || !reset.undoesWrongClocks()
                || judged.contains(reset.toMs()));
    return resets;
  }

  /**
   * The holes after an index that may hide a reset of which nothing is recorded. Release 0.2.0 kept
   * only its last one, so that is any hole before that one.
   */
  List<Gap> mayHideUnrecordedResets(long afterIndex) {
    Optional<TimeReset> last = oldReset();
    if (archive.manifest.hasOldReset() && last.isEmpty()) {
      return List.of();
    }
    return archive.holes().stream()
        .filter(hole -> hole.to().index() > afterIndex && mayPrecedeOldReset(hole))
        .toList();
  }

  /** Release 0.2.0 made no reset when a right clock showed a later time. */
  long lastOldResetMs() {
    return oldReset().map(TimeReset::toMs).orElse(Long.MAX_VALUE);
  }

  private Optional<TimeReset> oldReset() {
    return TimeReset.ofOld(archive.manifest.getOldReset().getSetting());
  }

  private boolean mayPrecedeOldReset(Gap hole) {
    if (!archive.manifest.hasOldReset()) {
      return true;
    }
    long index = hole.from().index();
    return index < archive.manifest.getOldReset().getIndex()
        && archive.files().stream()
            .map(ChangeFile::getStart)
            .noneMatch(start -> start.getIndex() <= index && start.getTimeMs() == lastOldResetMs());
  }

  /** A damaged file must not cost the moments before it. */
  private Optional<TimeStep> readableResetEnding(ChangeFile file) {
    try {
      return new ArchivedSteps(archive).resetEnding(file);
    } catch (BucketException unreachable) {
      throw new UncheckedIOException(unreachable);
    } catch (IOException damaged) {
      LOG.warn("Cannot look for a reset of the time: {}", damaged.toString());
      return Optional.empty();
    }
  }

  private static TimeStep at(Point point, TimeReset reset) {
    return new TimeStep(point.index(), reset.fromMs(), reset.toMs());
  }

  /** The recorded resets that can lie in a hole. One whose entry is held starts a file. */
  private List<TimeReset> within(Gap hole) {
    Stream<TimeReset> old =
        oldReset().stream()
            .filter(reset -> mayPrecedeOldReset(hole) && !startsFile(reset))
            .filter(reset -> reset.fromMs() >= hole.from().timeMs())
            .filter(reset -> reset.toMs() <= hole.to().timeMs());
    return Stream.concat(old, newAfter(hole).stream()).distinct().toList();
  }

  /**
   * The resets that are new in the base after a hole. A node of 0.2.0 left all resets out of a
   * base, but the first one in a hole cannot begin before the hole does.
   */
  private List<TimeReset> newAfter(Gap hole) {
    List<Point> bases = archive.bases();
    List<TimeReset> after =
        TimeReset.in(inFirstReadable(bases.stream().filter(at -> at.index() >= hole.to().index())));
    if (after.isEmpty()) {
      return after;
    }
    List<TimeReset> before =
        TimeReset.in(
            inFirstReadable(
                bases.reversed().stream().filter(at -> at.index() <= hole.from().index())));
    return after.stream()
        .filter(reset -> !before.contains(reset) && !startsFile(reset))
        .dropWhile(reset -> reset.fromMs() < hole.from().timeMs())
        .toList();
  }

  private boolean startsFile(TimeReset reset) {
    return archive.files().stream().anyMatch(file -> file.getStart().getTimeMs() == reset.toMs());
  }

  /** A damaged base must cost only the moments that start from it. */
  private Map<String, ByteString> inFirstReadable(Stream<Point> bases) {
    for (Point base : bases.toList()) {
      try {
        return settingsOf(base);
      } catch (BucketException unreachable) {
        throw new UncheckedIOException(unreachable);
      } catch (IOException | RuntimeException damaged) {
        LOG.warn(
            "Cannot look for resets of the time in the base at {}: {}", base, damaged.toString());
      }
    }
    return Map.of();
  }

  private Map<String, ByteString> settingsOf(Point base) throws IOException {
    Map<String, ByteString> settings = new HashMap<>();
    BackupFile.readHeader(
        archive.store.locationOf(archive.stored(base)),
        new BackupFile.Visitor() {
          @Override
          public void setting(String name, ByteString value) {
            settings.put(name, value);
          }
        });
    return settings;
  }
}
