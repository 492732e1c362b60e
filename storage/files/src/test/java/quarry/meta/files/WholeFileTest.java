package quarry.meta.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class WholeFileTest {
  @Test
  void anEditKeepsAChangeThatIsMadeMeanwhile(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a"), "old");

    WholeFile.edit(
        file,
        contents -> {
          Files.writeString(file, "by hand");
          return (new String(contents, UTF_8) + ", edited").getBytes(UTF_8);
        });

    assertThat(file).hasContent("by hand, edited");
    assertThat(dir.toFile().list()).containsExactly("a");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/voter-overwrites-edit-of-its-configuration.md",
      withExceptions = AssertionError.class)
  void anEditKeepsASaveThatBeganBeforeItEnded(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a"), "old");

    try (OutputStream editor = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
      WholeFile.edit(file, contents -> (new String(contents, UTF_8) + ", edited").getBytes(UTF_8));
      editor.write("by hand".getBytes(UTF_8));
    }

    assertThat(file).content().contains("by hand");
  }

  @Test
  void anEditDoesNotPutBackAFileThatIsMovedAwayMeanwhile(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a"), "old");
    WholeFile.Edit moving = _ -> Files.readAllBytes(Files.move(file, dir.resolve("b")));

    assertThatThrownBy(() -> WholeFile.edit(file, moving)).isInstanceOf(NoSuchFileException.class);

    assertThat(dir.toFile().list()).containsExactly("b");
  }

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
