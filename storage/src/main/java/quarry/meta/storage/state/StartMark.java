package quarry.meta.storage.state;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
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
  /** The file is a length byte and a stored message, padded to this size. */
  private static final int FILE_BYTES = 128;

  private static final StoredFile<Mark> FORMAT = new StoredFile<>("QMRK", Mark.parser());

  private final @Nullable Mark found;
  private final FileChannel channel;
  private final Mark.Builder current = Mark.newBuilder();

  /** Opens a mark, in a folder that is created if need be and that only its owner may enter. */
  public StartMark(Path folder, String name) throws IOException {
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
    Files.setPosixFilePermissions(folder, ownerOnly);
    Path file = folder.resolve(name);
    this.found = Files.exists(file) ? decode(Files.readAllBytes(file)) : null;
    this.channel = FileChannel.open(file, CREATE, WRITE, NOFOLLOW_LINKS);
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

  /** What an earlier process left. */
  public @Nullable Mark found() {
    return found;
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
    channel.close();
  }
}
