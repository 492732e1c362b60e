package quarry.meta.files;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * What is at a path. The methods of {@link Files} with these names answer false after any error, so
 * that a failing disk looks empty. These throw when they cannot tell.
 */
public final class Presence {
  private Presence() {}

  public static boolean exists(Path path, LinkOption... options) throws IOException {
    return attributesOf(path, options).isPresent();
  }

  public static boolean isDirectory(Path path, LinkOption... options) throws IOException {
    return attributesOf(path, options).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isRegularFile(Path path, LinkOption... options) throws IOException {
    return attributesOf(path, options).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  private static Optional<BasicFileAttributes> attributesOf(Path path, LinkOption... options)
      throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    } catch (FileSystemException e) {
      // Nothing is below a file, but Java has no exception of its own for ENOTDIR.
      Path parent = path.getParent();
      if (parent != null && !isDirectory(parent)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
