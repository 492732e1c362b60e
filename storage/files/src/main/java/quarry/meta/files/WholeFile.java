package quarry.meta.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Writes a file in a folder that others may use too. The file gets its name, replacing any other,
 * only once it is whole and durable. A failure or an interrupt leaves nothing behind. Thread-safe.
 */
public enum WholeFile {
  /** No other user can read it at any moment. */
  PRIVATE("rw-------"),

  /** The umask decides who can read it. */
  ORDINARY("rw-rw-rw-");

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
    // Resolved first, so that an error names a missing folder and not the temporary file.
    Path folder = DurableFiles.parentOf(file).toRealPath();
    Path partial =
        Files.createTempFile(
            folder,
            file.getFileName() + ".",
            ".partial",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    partial.toFile().deleteOnExit();
    try {
      DurableFiles disk = new DurableFiles();
      return mayReplace
          ? disk.replace(file, partial, contents)
          : disk.createNew(file, partial, contents);
    } finally {
      Files.deleteIfExists(partial);
    }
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
