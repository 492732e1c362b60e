package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.raft.Recovery;
import quarry.meta.consensus.wire.Position;
import quarry.meta.files.Presence;
import quarry.meta.protocol.Limits;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.format.SegmentStart;

/**
 * Checks every record of a log at start and rebuilds its index. A segment is begun only once the
 * one before is durable, so only the newest can be torn; any other fault is damage, and then no
 * file is changed.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /** A full segment and one entry are far below this; a longer file is not ours. */
  static final int MAX_FILE_BYTES = 2 * Limits.FRAME_BYTES;

  /** Java does not pass on the error's number. */
  private static final Pattern NO_ROOM = Pattern.compile("No space left|[Qq]uota exceeded");

  private final LogIndex index = new LogIndex();
  private final FoundLog found = new FoundLog();
  private final List<Path> unused = new ArrayList<>();
  private boolean begun;

  private LogRecovery() {}

  /** Reads a log, all of which is then durable. */
  static LogRecovery recover(Disk disk, Path folder, long stateIndex) throws IOException {
    List<SegmentFile> files = Presence.isDirectory(folder) ? SegmentFile.list(folder) : List.of();
    LogRecovery recovery = new LogRecovery();
    for (SegmentFile file : files) {
      recovery.scan(file, read(file));
    }
    if (!recovery.begun) {
      throw new DamagedDataException(folder + " holds no log segment");
    }
    long baseIndex = recovery.index.base().getIndex();
    boolean reset = recovery.index.startsAtReset();
    if (!Recovery.keepsLog(baseIndex, reset, TrimRecord.read(folder), stateIndex)) {
      throw new DamagedDataException(
          "%s starts after entry %d, but the state is only at %d"
              .formatted(folder, baseIndex, stateIndex));
    }
    recovery.repair(disk, folder);
    return recovery;
  }

  /** The runs of a damaged log that are sound but for flipped bits. Changes nothing. */
  static List<LogIndex> soundStretches(Path folder) throws IOException {
    List<LogIndex> stretches = new ArrayList<>();
    LogRecovery run = new LogRecovery();
    for (SegmentFile file : SegmentFile.list(folder)) {
      boolean isSound = run.scanMended(file);
      if (!isSound && run.begun && run.index.newest().sequence() != file.sequence()) {
        // It does not follow, which may be the fault of the file before.
        stretches.add(run.index);
        run = new LogRecovery();
        isSound = run.scanMended(file);
      }
      if (!isSound) {
        stretches.add(run.index);
        run = new LogRecovery();
      }
    }
    stretches.add(run.index);
    stretches.removeIf(LogIndex::isEmpty);
    return stretches;
  }

  /** Returns whether the file is sound to its end, and follows the one before. */
  private boolean scanMended(SegmentFile file) {
    try {
      Map<Integer, Byte> corrections = SegmentMender.correctionsOf(file);
      ByteBuffer bytes = read(file);
      corrections.forEach((offset, right) -> bytes.put(offset, right));
      scan(file, bytes);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  LogIndex index() {
    return index;
  }

  FoundLog found() {
    return found;
  }

  private static ByteBuffer read(SegmentFile file) throws IOException {
    long size = Files.size(file.path());
    if (size > MAX_FILE_BYTES) {
      throw file.damagedAt(MAX_FILE_BYTES);
    }
    return Disk.read(file.path(), 0, (int) size);
  }

  private void scan(SegmentFile file, ByteBuffer bytes) throws IOException {
    SegmentScan scan = new SegmentScan(file, bytes);
    SegmentStart start = scan.start();
    if (start == null) {
      if (!begun) {
        throw file.damagedAt(scan.end());
      }
      unused.add(file.path());
      return;
    }
    Position base = Segment.position(start.getIndex(), start.getTerm(), start.getHash());
    if (begun && !follows(file, start, base)) {
      throw new DamagedDataException("the log is damaged or missing just before " + file.path());
    }
    index.begin(new Segment(file.sequence(), base, scan.end()), start);
    scan.entries(base.getIndex() + 1, index::add);
    if (scan.isTorn()) {
      LOG.warn(
          "{} ends in an unfinished write at byte {}, after entry {}",
          file.path(),
          scan.end(),
          index.last().getIndex());
    }
    found.add(file.sequence(), scan.salt(), scan.end());
    begun = true;
  }

  private boolean follows(SegmentFile file, SegmentStart start, Position base) {
    // A truncation may reach back into segments that have since been deleted.
    boolean reset = start.getReset() || base.getIndex() < index.base().getIndex();
    return file.sequence() == index.newest().sequence() + 1
        && start.getPreviousEnd() == index.newest().end()
        && (reset
            || (base.getIndex() <= index.last().getIndex()
                && index.positionAt(base.getIndex()).equals(base)));
  }

  /**
   * Moves the newest segment's records to a new file. After a failed sync the kernel keeps the
   * pages but calls them clean, so a second sync would succeed without storing them. Writing them
   * again in place is not enough: ext4 goes on counting their blocks as never written. A disk with
   * no room for the copy is spared it if the device proves to have the records.
   */
  private void repair(Disk disk, Path folder) throws IOException {
    // First, since a spare segment makes room for the copy.
    for (Path file : unused) {
      Files.delete(disk.held(file));
    }
    Path newest = SegmentFile.in(folder, index.newest().sequence()).path();
    Files.deleteIfExists(disk.held(Disk.temporaryOf(newest)));
    ByteBuffer records = Disk.read(newest, 0, index.newest().end());
    if (disk.freeBytes(folder) >= 2L * records.limit() || !keepInPlace(disk, newest, records)) {
      copy(disk, newest, records);
    }
  }

  /** Free space does not show a quota, so only the attempt tells whether the copy fits. */
  private static void copy(Disk disk, Path segment, ByteBuffer records) throws IOException {
    try {
      disk.replace(segment, records.duplicate());
    } catch (IOException e) {
      Files.deleteIfExists(disk.held(Disk.temporaryOf(segment)));
      if (!NO_ROOM.matcher(String.valueOf(e.getMessage())).find()
          || !keepInPlace(disk, segment, records)) {
        throw e;
      }
    }
  }

  private static boolean keepInPlace(Disk disk, Path segment, ByteBuffer records)
      throws IOException {
    try (FileChannel channel = FileChannel.open(disk.held(segment), StandardOpenOption.WRITE)) {
      channel.truncate(records.limit());
      disk.sync(segment, channel);
    }
    // An earlier copy may have taken the name without that being durable.
    disk.syncFolder(Objects.requireNonNull(segment.getParent()));
    return disk.isStored(segment, records);
  }
}
