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
import quarry.meta.consensus.Recovery;
import quarry.meta.consensus.VoterStore;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.Mark;

/**
 * How far a voter's disk had got, in a file on tmpfs: memory that outlives the process but not the
 * machine. A disk that matches it has forgotten nothing, so a process crash is as cheap as in
 * ordinary Raft. Each update is one write within one page, which a crash cannot tear. Thread-safe.
 */
public final class StartMark implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StartMark.class);

  /** The file is a length byte and a stored message, padded to this size. */
  private static final int FILE_BYTES = 128;

  private static final StoredFile<Mark> FORMAT = new StoredFile<>("QMRK", Mark.parser());

  private final boolean existed;
  private final Recovery.@Nullable Stamp found;

  /** Null where no mark can be kept. */
  private final @Nullable FileChannel channel;

  private final Mark.Builder current = Mark.newBuilder();

  /**
   * Opens a mark, in a folder that is created if need be and that only its owner may enter.
   *
   * @param dataFolder the one that this process has opened, which the mark will speak of
   */
  public StartMark(Disk disk, Path folder, String name, Path dataFolder) throws IOException {
    current.setPlace(Hashing.xxh3_64().hashCharsToLong(disk.bootId() + dataFolder.toRealPath()));
    if (!canBeWritten(folder)) {
      LOG.warn(
          "{} cannot be written. This voter will treat every start as a restart of its machine",
          folder);
      this.existed = false;
      this.found = null;
      this.channel = null;
      return;
    }
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
    Files.setPosixFilePermissions(folder, ownerOnly);
    Path file = folder.resolve(name);
    Mark stored = Files.exists(file) ? decode(Files.readAllBytes(file)) : null;
    boolean inMemory = disk.isInMemory(folder);
    if (!inMemory) {
      LOG.warn(
          "{} is not a tmpfs, so it could be restored along with an old disk. This voter will"
              + " treat every start as a restart of its machine",
          folder);
    }
    this.existed = stored != null;
    this.found = stored != null && inMemory ? stampOf(stored) : null;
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

  private static Recovery.Stamp stampOf(Mark mark) {
    return new Recovery.Stamp(
        mark.getPlace(), mark.getStartId(), mark.getStateCounter(), mark.getLogCounter());
  }

  /** Whether an earlier process of this voter left one, for whichever folder. */
  public boolean existed() {
    return existed;
  }

  /** Judges what this process found in its data folder by what an earlier one left here. */
  synchronized VoterStore.Disk judge(ByteString startId, long stateCounter, long logCounter) {
    return Recovery.judge(
        new Recovery.Stamp(current.getPlace(), startId, stateCounter, logCounter), found);
  }

  /**
   * Records that the log is durable up to a counter. Until {@link #stateIsDurable} has been called
   * the file is left alone, since it would vouch for a disk that has not been judged.
   */
  synchronized void logIsDurable(long counter) {
    current.setLogCounter(counter);
    if (current.getStateCounter() > 0) {
      write();
    }
  }

  synchronized void stateIsDurable(ByteString startId, long counter) {
    current.setStartId(startId).setStateCounter(counter);
    write();
  }

  private void write() {
    if (channel == null) {
      return;
    }
    ByteBuffer mark = FORMAT.encode(current.build());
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
