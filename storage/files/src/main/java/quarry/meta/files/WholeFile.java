package quarry.meta.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;

/**
 * Writes a file in a folder that others may use too. The file gets its name, replacing any other,
 * only once it is whole and durable. A failure or an interrupt leaves nothing behind. Thread-safe.
 */
public enum WholeFile {
  /** No other user can read it at any moment. */
  PRIVATE("rw-------"),

  /** The umask decides who can read it. */
  ORDINARY("rw-rw-rw-");

  /** Gives a file's next contents. It may be asked more than once. */
  @FunctionalInterface
  public interface Edit {
    byte[] apply(byte[] contents) throws IOException;
  }

  /** Fills an empty file, and makes its contents durable. */
  @FunctionalInterface
  public interface Maker<T> {
    T fill(Path partial) throws IOException;
  }

  private final String permissions;

  WholeFile(String permissions) {
    this.permissions = permissions;
  }

  public <T> T write(Path file, DurableFiles.Contents<T> contents) throws IOException {
    return write(file, true, contents);
  }

  /** Unless it may replace, throws if the name is taken by the time that the file is whole. */
  public <T> T write(Path file, boolean mayReplace, DurableFiles.Contents<T> contents)
      throws IOException {
    return make(file, mayReplace, partial -> new DurableFiles().write(partial, contents));
  }

  /** Likewise, for a file that is not written in one pass. */
  public <T> T make(Path file, boolean mayReplace, Maker<T> maker) throws IOException {
    Path partial = createPartial(file);
    try {
      T result = maker.fill(partial);
      if (mayReplace) {
        new DurableFiles().rename(partial, file);
      } else {
        new DurableFiles().renameToNew(partial, file);
      }
      return result;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /**
   * Changes a file that a person may change too, and keeps its mode, the links that lead to it and,
   * if allowed, its owner. Starts again if the file is no longer as it was read. Only a change in
   * the microseconds between that look and the rename is lost.
   */
  public static void edit(Path path, Edit edit) throws IOException {
    boolean done;
    do {
      done = tryEdit(path, edit);
    } while (!done);
  }

  private static boolean tryEdit(Path path, Edit edit) throws IOException {
    Path file = path.toRealPath();
    byte[] before = Files.readAllBytes(file);
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
    Path partial = PRIVATE.createPartial(file);
    try {
      Files.copy(file, partial, COPY_ATTRIBUTES, REPLACE_EXISTING);
      Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString(PRIVATE.permissions));
      Files.write(partial, edit.apply(before));
      Files.setPosixFilePermissions(partial, mode);
      DurableFiles disk = new DurableFiles();
      disk.syncFile(partial);
      boolean unchanged =
          path.toRealPath().equals(file)
              && Files.getPosixFilePermissions(file).equals(mode)
              && Arrays.equals(Files.readAllBytes(file), before);
      if (unchanged) {
        disk.rename(partial, file);
      }
      return unchanged;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private Path createPartial(Path file) throws IOException {
    // Resolved first, so that an error names a missing folder and not the temporary file.
    Path folder = DurableFiles.parentOf(file).toRealPath();
    Path partial =
        Files.createTempFile(
            folder,
            file.getFileName() + ".",
            ".partial",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    partial.toFile().deleteOnExit();
    return partial;
  }

  public void writeText(Path file, String text) throws IOException {
    write(
        file,
        out -> {
          out.write(text.getBytes(UTF_8));
          return text;
        });
  }
}
