package quarry.meta.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFileTest {
  @Test
  void aFailedWriteKeepsTheOldContentsAndLeavesNothingElse(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a"), "old");
    DurableFiles.Contents<String> failing =
        out -> {
          out.write(1);
          throw new IOException("the disk is full");
        };

    assertThatThrownBy(() -> WholeFile.ORDINARY.write(file, failing)).hasMessageContaining("full");

    assertThat(file).hasContent("old");
    assertThat(dir.toFile().list()).containsExactly("a");
  }

  @Test
  void onlyAPrivateFileHasOtherPermissionsThanAnyNewFile(@TempDir Path dir) throws IOException {
    Path secret = Files.writeString(dir.resolve("secret"), "old");

    WholeFile.PRIVATE.writeText(secret, "new");
    WholeFile.ORDINARY.writeText(dir.resolve("plain"), "");

    assertThat(secret).hasContent("new");
    assertThat(Files.getPosixFilePermissions(secret))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(Files.getPosixFilePermissions(dir.resolve("plain")))
        .isEqualTo(Files.getPosixFilePermissions(Files.createFile(dir.resolve("any"))));
  }

  @Test
  void aFileThatAppearsMeanwhileIsNotReplacedUnasked(@TempDir Path dir) {
    Path file = dir.resolve("a");

    assertThatThrownBy(
            () -> WholeFile.ORDINARY.write(file, false, _ -> Files.writeString(file, "another's")))
        .isInstanceOf(FileAlreadyExistsException.class);

    assertThat(file).hasContent("another's");
    assertThat(dir.toFile().list()).containsExactly("a");
  }
}
