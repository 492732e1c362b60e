package quarry.meta.storage.state;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.raft.Recovery;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.files.Presence;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.Mark;
import quarry.meta.storage.format.StoredWatermark;
import quarry.meta.storage.log.FoundLog;

/**
 * How far a voter's disk had got, in a file on tmpfs: memory that outlives the process but not the
 * machine. A disk that matches it has forgotten nothing, so a process crash is as cheap as in
 * ordinary Raft. Each update is one write within one page, which a crash cannot tear. Thread-safe.
 */
public final class StartMark implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StartMark.class);

  /**
   * The file is a length byte and a stored message, padded to this size, the only one that earlier
   * releases read. The message takes at most 122 bytes, with counters and indexes below 2^49.
   */
  private static final int FILE_BYTES = 128;

  private static final StoredFile<Mark> FORMAT = new StoredFile<>("QMRK", Mark.parser());

  private final boolean hasRun;
  private final long place;
  private final Recovery.@Nullable Mark found;

  /** Null where no mark can be kept. */
  private final @Nullable FileChannel channel;

  private Recovery.@Nullable Mark written;
  private @Nullable StoredWatermark watermark;
  private Recovery.LogPoint log = new Recovery.LogPoint(0, Recovery.UNKNOWN_SALT);
  private @Nullable VoterState state;
  private long stateCounter;

  /**
   * Opens a mark, in a folder that is created if need be and that only its owner may enter.
   *
   * @param dataFolder the one that this process has opened, which the mark will speak of
   */
  public StartMark(Disk disk, Path folder, String name, Path dataFolder) throws IOException {
    place = Hashing.xxh3_64().hashCharsToLong(disk.bootId() + dataFolder.toRealPath());
    if (!canBeWritten(folder)) {
      LOG.warn(
          "{} cannot be written. This voter will treat every start as a restart of its machine",
          folder);
      this.hasRun = false;
      this.found = null;
      this.channel = null;
      return;
    }
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
    Files.setPosixFilePermissions(folder, ownerOnly);
    Path file = folder.resolve(name);
    Mark stored = Presence.exists(file) ? decode(Files.readAllBytes(file)) : null;
    boolean inMemory = disk.isInMemory(folder);
    if (!inMemory) {
      LOG.warn(
          "{} is not a tmpfs, so it could be restored along with an old disk. This voter will"
              + " treat every start as a restart of its machine",
          folder);
    }
    this.hasRun =
        stored != null
            && (stored.getStateCounter() != FileVoterStore.FIRST_COUNTER
                || !stored.getStartId().isEmpty());
    this.found = stored != null && inMemory ? read(stored) : null;
    this.written = found;
    this.watermark = stored != null && stored.hasWatermark() ? stored.getWatermark() : null;
    this.channel = FileChannel.open(file, CREATE, WRITE, NOFOLLOW_LINKS);
  }

  private static boolean canBeWritten(Path folder) {
    Path nearest = folder.toAbsolutePath();
    while (Files.notExists(nearest)) {
      nearest = Objects.requireNonNull(nearest.getParent());
    }
    return Files.isWritable(nearest);
  }

  /** An unreadable mark proves nothing, like a missing one. */
  static @Nullable Mark decode(byte[] bytes) throws IOException {
    if (bytes.length != FILE_BYTES || bytes[0] < 0) {
      return null;
    }
    try {
      return FORMAT.decode(ByteBuffer.wrap(bytes).slice(1, bytes[0]), "the start mark");
    } catch (DamagedDataException e) {
      return null;
    }
  }

  private static Recovery.Mark read(Mark mark) {
    var latest =
        new Recovery.Stamp(
            mark.getPlace(),
            mark.getStartId(),
            mark.getStateCounter(),
            new Recovery.LogPoint(mark.getLogCounter(), mark.getLogSalt()));
    var verifiedLog =
        new Recovery.LogPoint(mark.getVerifiedLogCounter(), mark.getVerifiedLogSalt());
    return mark.getVerifiedStart() == 0
        ? Recovery.Mark.after(null, latest, true)
        : new Recovery.Mark(latest, mark.getVerifiedStart(), verifiedLog);
  }

  /**
   * Whether the one found was left by a start of this voter, on whichever folder. Creating a folder
   * leaves one too, which every start replaces before it votes or logs.
   */
  public boolean hasRun() {
    return hasRun;
  }

  /** Whether the folder was last used by a release that keeps no watermark. */
  boolean isOfEarlierRelease(ByteString startId, long counter, FoundLog foundLog) {
    var folder = new Recovery.Stamp(place, startId, counter, foundLog.end());
    return Recovery.wasLeftByEarlierRelease(folder, foundLog::evidenceOf, found);
  }

  /** Judges what this process found in its data folder by what an earlier one left here. */
  VoterStore.Disk judge(ByteString startId, long counter, FoundLog foundLog) {
    var folder = new Recovery.Stamp(place, startId, counter, foundLog.end());
    return Recovery.judge(folder, foundLog::evidenceOf, found);
  }

  /**
   * Records that the log is durable up to a point. Until {@link #stateIsDurable} has been called
   * the file is left alone, since it would vouch for a disk that has not been judged.
   */
  synchronized void logIsDurable(Recovery.LogPoint point) {
    log = point;
    write();
  }

  synchronized void stateIsDurable(VoterState saved, long counter) {
    state = saved;
    stateCounter = counter;
    write();
  }

  synchronized @Nullable StoredWatermark watermark() {
    return watermark;
  }

  synchronized void keep(StoredWatermark next) {
    watermark = next;
    write();
  }

  private void write() {
    if (channel == null || state == null) {
      return;
    }
    var stamp = new Recovery.Stamp(place, state.getStartId(), stateCounter, log);
    written = Recovery.Mark.after(written, stamp, state.getVerified());
    Mark.Builder next =
        Mark.newBuilder()
            .setPlace(place)
            .setStartId(state.getStartId())
            .setStateCounter(stateCounter)
            .setLogCounter(log.counter())
            .setLogSalt(log.salt())
            .setVerifiedStart(written.verifiedStart())
            .setVerifiedLogCounter(written.verifiedLog().counter())
            .setVerifiedLogSalt(written.verifiedLog().salt());
    if (watermark != null) {
      next.setWatermark(watermark);
    }
    ByteBuffer mark = FORMAT.encode(next.build());
    ByteBuffer page = ByteBuffer.allocate(FILE_BYTES).put((byte) mark.limit()).put(mark);
    try {
      Disk.write(channel, page.clear(), 0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the start mark", e);
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
