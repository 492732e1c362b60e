package quarry.meta.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Durable file operations. Every sync goes through two overridable methods, so that a test can fail
 * one, or know exactly what a power cut would keep. Thread-safe.
 */
public class DurableFiles {
  /** Writes a file's contents, and returns whatever the caller wants to know about them. */
  @FunctionalInterface
  public interface Contents<T> {
    T writeTo(OutputStream out) throws IOException;
  }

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

  /**
   * Returns the path by which to overwrite, rename or delete a file. A subclass that holds a folder
   * open gives a path that no mount can redirect. Use the result at once, and do not keep it.
   */
  public Path held(Path file) throws IOException {
    return file;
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
    if (!Presence.isDirectory(parent)) {
      createFolder(parent);
    }
    Files.createDirectories(folder);
    syncFolder(parent);
  }

  /**
   * Replaces a file's contents, so that a crash leaves either the old or the new.
   *
   * @param temporary overwritten and then renamed, so it must be the caller's alone
   */
  public final <T> T replace(Path file, Path temporary, Contents<T> contents) throws IOException {
    T result = write(temporary, contents);
    rename(temporary, file);
    return result;
  }

  /** As {@link #replace}, but throws if the file exists, and leaves it as it is. */
  public final <T> T createNew(Path file, Path temporary, Contents<T> contents) throws IOException {
    T result = write(temporary, contents);
    renameToNew(temporary, file);
    return result;
  }

  /** Renames a file within a file system, durably, but throws if the new name is taken. */
  public final void renameToNew(Path from, Path to) throws IOException {
    try {
      Files.createLink(to, from);
      Files.delete(from);
    } catch (FileAlreadyExistsException taken) {
      throw new FileAlreadyExistsException(to.toString());
    } catch (FileSystemException noLinks) {
      // As on exFAT and many network shares. This looks first, so it leaves a moment's gap.
      if (Presence.exists(to, LinkOption.NOFOLLOW_LINKS)) {
        throw noLinks;
      }
      Files.move(from, to);
    }
    syncFolder(parentOf(to));
  }

  /** Writes a file in place, and makes its contents durable, though not its name. */
  public final <T> T write(Path file, Contents<T> contents) throws IOException {
    // A sync is sure to report only the writes that failed since its descriptor was opened.
    try (FileChannel synced = FileChannel.open(held(file), CREATE, WRITE)) {
      T result;
      try (OutputStream out = Files.newOutputStream(held(file))) {
        result = contents.writeTo(out);
      }
      sync(file, synced);
      return result;
    }
  }

  /** Renames atomically and durably. */
  public final void rename(Path from, Path to) throws IOException {
    Files.move(held(from), held(to), StandardCopyOption.ATOMIC_MOVE);
    syncFolder(parentOf(to));
    if (!parentOf(from).equals(parentOf(to))) {
      syncFolder(parentOf(from));
    }
  }

  /** Returns a folder's children in name order. Any disk error is an {@link IOException}. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Deletes a file or a whole folder, if it exists. Not durable, and follows no links. */
  public static void deleteTree(Path path) throws IOException {
    if (Presence.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : list(path)) {
        deleteTree(child);
      }
    }
    Files.deleteIfExists(path);
  }

  static Path parentOf(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().normalize().getParent());
  }
}
