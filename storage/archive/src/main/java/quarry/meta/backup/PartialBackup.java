package quarry.meta.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Place;
import quarry.meta.files.Presence;
import quarry.meta.remote.Location;

/**
 * The folder FILE.partial, in which a backup grows until it is whole. It holds the backup so far, a
 * checkpoint that says how much of that is durable, and ranges that wait for their turn.
 */
public final class PartialBackup implements AutoCloseable {
  private static final int VERSION = 1;

  /** A node that shares the disk would have its log's syncs wait behind a whole range. */
  static final long SYNC_EVERY_BYTES = 4 << 20;

  /**
   * What the first {@code bytes} of the backup hold.
   *
   * @param token of the source
   */
  record Checkpoint(String token, int ranges, long bytes, long objects, long digest) {}

  private final DurableFiles disk;
  private final Path file;
  private final Path folder;
  private final FileChannel channel;
  private final Place place;
  private @Nullable Checkpoint checkpoint;

  /** Makes the folder, or takes up the one that is there. */
  public PartialBackup(Path file) throws IOException {
    this(file, new DurableFiles());
  }

  public PartialBackup(Path file, DurableFiles disk) throws IOException {
    this.disk = disk;
    if (Presence.exists(file)) {
      throw new IOException(file + " already exists");
    }
    this.file = file;
    this.folder = WorkFolders.create(folderOf(file));
    dropFinished();
    this.channel = lock();
    try {
      this.place = new Place(folder.resolve("backup"));
      Files.setPosixFilePermissions(
          folder.resolve("backup"), PosixFilePermissions.fromString("rw-------"));
      this.checkpoint = readCheckpoint();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** The token of the source that an earlier run was copying. */
  public Optional<String> token() {
    return Optional.ofNullable(checkpoint).map(Checkpoint::token);
  }

  /** Whether an earlier run saved its progress no longer ago than this. */
  boolean wasSavedWithin(Duration limit) throws IOException {
    if (checkpoint == null) {
      return false;
    }
    Instant saved = Files.getLastModifiedTime(folder.resolve("checkpoint")).toInstant();
    return Duration.between(saved, Instant.now()).abs().compareTo(limit) <= 0;
  }

  /** Cuts the backup back to its checkpoint, or to nothing if that is of another source. */
  @Nullable Checkpoint resume(BackupSource source) throws IOException {
    if (checkpoint != null
        && (!token().equals(source.token()) || channel.size() < checkpoint.bytes)) {
      forget();
    }
    long bytes = checkpoint == null ? 0 : checkpoint.bytes;
    channel.truncate(bytes).position(bytes);
    return checkpoint;
  }

  /** Closing the stream leaves the file open. */
  OutputStream append() {
    return CloseShieldOutputStream.wrap(Channels.newOutputStream(channel));
  }

  /** Only a sync tells of a failed write, whose bytes may later read as zeros. Any thread. */
  <T> T writeRange(int range, DurableFiles.Contents<T> contents) throws IOException {
    return disk.write(rangeFile(range), contents);
  }

  private Path rangeFile(int range) {
    return folder.resolve("range-" + range);
  }

  /** Moves a range's file to the end of the backup. */
  void appendRange(int range) throws IOException {
    try (FileChannel waiting = FileChannel.open(rangeFile(range))) {
      for (long at = 0; at < waiting.size(); ) {
        at += waiting.transferTo(at, SYNC_EVERY_BYTES, channel);
        channel.force(false);
      }
    }
    Files.delete(rangeFile(range));
  }

  /** Makes everything so far durable, and records what it holds. */
  void save(String token, int ranges, long objects, long digest) throws IOException {
    syncOwn();
    Checkpoint next = new Checkpoint(token, ranges, channel.position(), objects, digest);
    checkpoint =
        disk.replace(
            folder.resolve("checkpoint"),
            folder.resolve("checkpoint.next"),
            bytes -> write(next, new DataOutputStream(bytes)));
  }

  /** Leaves nothing to resume from. */
  public void forget() throws IOException {
    checkpoint = null;
    Files.deleteIfExists(folder.resolve("checkpoint"));
    disk.syncFolder(folder);
  }

  /** Syncs the backup and reads all of it. No later run goes on from one that fails this. */
  void readBack(BackupInfo written) throws IOException {
    syncOwn();
    Location backup = new Location.Local(folder.resolve("backup"));
    try {
      // Closing any other descriptor of the file would release its lock.
      InputStream bytes = CloseShieldInputStream.wrap(Channels.newInputStream(channel.position(0)));
      if (!BackupFile.verify(backup, bytes).equals(written)) {
        throw new IOException(backup + " does not hold what was written");
      }
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      forget();
      throw new IOException(
          "the backup could not be read back, so none was made. Check its disk: " + e.getMessage(),
          e);
    }
  }

  /** Gives the backup its name, unless another file has taken that meanwhile. */
  void finish() throws IOException {
    syncOwn();
    disk.renameToNew(folder.resolve("backup"), file);
    forget();
  }

  /** Removes the folder, unless a later run can go on from it. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (checkpoint == null && !place.isTakenByAnother()) {
        delete(folder);
      }
    }
  }

  /** Removes what a crash left beside a finished backup. Nobody may be writing it. */
  public static void discard(Path file) throws IOException {
    Path folder = folderOf(file);
    if (Presence.exists(folder)) {
      Files.deleteIfExists(folder.resolve("checkpoint"));
      delete(folder);
    }
  }

  private static void delete(Path folder) throws IOException {
    for (Path file : DurableFiles.list(folder)) {
      if (isPart(file)) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }

  private static Path folderOf(Path file) throws IOException {
    return WorkFolders.beside(file, ".partial");
  }

  /** A crash in {@link #finish} leaves a second name of the finished backup, wherever it is now. */
  private void dropFinished() throws IOException {
    Path backup = folder.resolve("backup");
    try (var _ = lock()) {
      if ((int) Files.getAttribute(backup, "unix:nlink") > 1) {
        Files.deleteIfExists(folder.resolve("checkpoint"));
        Files.delete(backup);
      }
    }
  }

  /** The file's last holder may unlink it between this one's opening and locking. */
  private FileChannel lock() throws IOException {
    Path backup = folder.resolve("backup");
    Place before = Presence.exists(backup) ? new Place(backup) : null;
    FileChannel opened = FileChannel.open(backup, CREATE, READ, WRITE);
    try {
      if (opened.tryLock() == null || (before != null && !before.isUnchanged())) {
        throw new IOException("another command is writing " + folder);
      }
      return opened;
    } catch (IOException | RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  /** The folder may have been removed, and made again by another command. */
  private void syncOwn() throws IOException {
    if (place.isTakenByAnother()) {
      throw new IOException("another command has taken over " + folder);
    }
    disk.sync(folder.resolve("backup"), channel);
  }

  private static boolean isPart(Path path) {
    return String.valueOf(path.getFileName()).matches("backup|checkpoint\\.next|range-[0-9]+");
  }

  private static Checkpoint write(Checkpoint saved, DataOutputStream out) throws IOException {
    out.writeInt(VERSION);
    out.writeInt(saved.ranges);
    out.writeLong(saved.bytes);
    out.writeLong(saved.objects);
    out.writeLong(saved.digest);
    out.write(saved.token.getBytes(StandardCharsets.UTF_8));
    return saved;
  }

  private @Nullable Checkpoint readCheckpoint() throws IOException {
    Path path = folder.resolve("checkpoint");
    if (Files.notExists(path)) {
      return null;
    }
    try (DataInputStream in = new DataInputStream(Files.newInputStream(path))) {
      if (in.readInt() != VERSION) {
        throw new IOException("another release wrote " + folder + "; remove it to start again");
      }
      int ranges = in.readInt();
      long bytes = in.readLong();
      long objects = in.readLong();
      long digest = in.readLong();
      String token = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      return new Checkpoint(token, ranges, bytes, objects, digest);
    }
  }
}
