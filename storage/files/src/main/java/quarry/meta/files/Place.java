package quarry.meta.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** A path, and the file or folder that it led to when this was made. Thread-safe. */
public final class Place {
  private final Path path;
  private final Object key;

  public Place(Path path) throws IOException {
    this.path = path;
    this.key = keyOf(path);
  }

  /** False once it has been moved or replaced, or a volume mounted or unmounted above it. */
  public boolean isUnchanged() throws IOException {
    try {
      return keyOf(path).equals(key);
    } catch (NoSuchFileException gone) {
      return false;
    }
  }

  /** Whether something else is known to be there now. */
  public boolean isTakenByAnother() {
    try {
      return !keyOf(path).equals(key);
    } catch (IOException nothingToBeSeen) {
      return false;
    }
  }

  private static Object keyOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
