package quarry.meta.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Durable file operations. Every sync outside RocksDB goes through the two overridable methods, so
 * that a test can fail one, or know exactly what a power cut would keep. Thread-safe.
 */
public class Disk {
  /** Makes a file's contents and length durable (fdatasync). */
  public void sync(Path file, FileChannel channel) throws IOException {
    channel.force(false);
  }

  /** Makes the creations, renames and deletions in a folder durable. */
  public void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  /** Makes a closed file durable. */
  public final void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      sync(file, channel);
    }
  }

  /** Creates a folder and any missing parents, durably. */
  public final void createFolder(Path folder) throws IOException {
    Path parent = parentOf(folder);
    if (!Files.isDirectory(parent)) {
      createFolder(parent);
    }
    Files.createDirectories(folder);
    syncFolder(parent);
  }

  /** Replaces a file's contents, so that a crash leaves either the old or the new. */
  public final void replace(Path file, ByteBuffer contents) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      write(channel, contents, 0);
      sync(temporary, channel);
    }
    rename(temporary, file);
  }

  /** Renames atomically and durably. */
  public final void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    syncFolder(parentOf(to));
    if (!parentOf(from).equals(parentOf(to))) {
      syncFolder(parentOf(from));
    }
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

  /** Returns a folder's children in name order. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  /** Deletes a file or a whole folder, if it exists. Not durable, and follows no links. */
  public static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : list(path)) {
        deleteTree(child);
      }
    }
    Files.deleteIfExists(path);
  }

  private static Path parentOf(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().normalize().getParent());
  }
}
