package quarry.meta.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import quarry.meta.files.WholeFile;

/** Writes files that no other user can read at any moment. */
final class PrivateFiles {
  private PrivateFiles() {}

  static void createFolder(Path folder) throws IOException {
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  static void write(Path folder, String name, String text) throws IOException {
    WholeFile.PRIVATE.writeText(folder.resolve(name), text);
  }
}
