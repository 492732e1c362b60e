package quarry.meta.storage;

import static java.nio.file.StandardOpenOption.READ;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.FolderLock;
import quarry.meta.listenerstore.io.DirectRead;

/** A data folder's file operations. Every sync outside RocksDB goes through one. Thread-safe. */
public class Disk extends DurableFiles {
  /** Replaces a file's contents. What a crash leaves of one attempt, the next overwrites. */
  public final void replace(Path file, ByteBuffer contents) throws IOException {
    replace(file, temporaryOf(file), out -> Channels.newChannel(out).write(contents));
  }

  /** Where {@link #replace} writes first. */
  public static Path temporaryOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  public long freeBytes(Path folder) throws IOException {
    return Files.getFileStore(folder).getUsableSpace();
  }

  /** Whether the device itself has these bytes at the start of a file that was just synced. */
  public boolean isStored(Path file, ByteBuffer bytes) throws IOException {
    return DirectRead.matches(file, bytes);
  }

  /** Throws if the folder has been replaced. See {@link #guardedBy}. */
  public void requireInPlace() throws IOException {}

  /**
   * Returns operations that change only the locked folder, and fail once another is at its path or
   * at that of a held part.
   */
  final Disk guardedBy(FolderLock lock, HeldParts parts) {
    DurableFiles guarded = lock.guard(this);
    return new Disk() {
      @Override
      public Path held(Path file) throws IOException {
        // The caller may have chosen this file by what it read through the usual path.
        requireInPlace();
        return parts.pathTo(file);
      }

      @Override
      public void sync(Path file, FileChannel channel) throws IOException {
        guarded.sync(file, channel);
        parts.requireInPlace();
      }

      @Override
      public void syncFolder(Path folder) throws IOException {
        guarded.syncFolder(folder);
        parts.requireInPlace();
      }

      @Override
      public long freeBytes(Path folder) throws IOException {
        return Disk.this.freeBytes(folder);
      }

      @Override
      public void requireInPlace() throws IOException {
        lock.requireInPlace();
        parts.requireInPlace();
      }
    };
  }

  /** Whether a folder is in memory, so that no copy of a disk or a machine's image includes it. */
  public boolean isInMemory(Path folder) throws IOException {
    return Set.of("tmpfs", "ramfs").contains(Files.getFileStore(folder).type());
  }

  /** Differs each time that the machine starts. */
  public String bootId() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
  }

  /** The machine's id and name, which outlast a restart. A container may have only a name. */
  public String machineId() throws IOException {
    Path id = Path.of("/etc/machine-id");
    return (Files.isReadable(id) ? Files.readString(id) : "")
        + Files.readString(Path.of("/proc/sys/kernel/hostname"));
  }

  /** The size of a file or a folder. Whatever is missing, or is deleted meanwhile, counts as 0. */
  public static long bytesIn(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Arrays.stream(children).mapToLong(child -> bytesIn(child.toPath())).sum();
  }

  /** Writes all that remains in a buffer. */
  public static void write(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    long position = offset;
    while (bytes.hasRemaining()) {
      position += channel.write(bytes, position);
    }
  }

  /** Reads a range that the file is known to have had. */
  public static ByteBuffer read(Path file, long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try (FileChannel channel = FileChannel.open(file, READ)) {
      while (bytes.hasRemaining()) {
        // The JDK keeps a native buffer per thread as large as the largest read.
        ByteBuffer piece = bytes.slice(bytes.position(), Math.min(bytes.remaining(), 1 << 20));
        if (channel.read(piece, offset + bytes.position()) < 0) {
          throw new DamagedDataException(file + " is shorter than it was written");
        }
        bytes.position(bytes.position() + piece.position());
      }
    }
    return bytes.flip();
  }

  /** See {@link DirectRead#canReadPiece}. */
  public boolean canReadPiece(Path file, long offset) throws IOException {
    return DirectRead.canReadPiece(file, offset);
  }
}
