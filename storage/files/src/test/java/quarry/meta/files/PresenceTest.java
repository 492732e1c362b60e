package quarry.meta.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PresenceTest {
  @Test
  void onlyWhatIsKnownToBeMissingIsAbsent(@TempDir Path dir) throws IOException {
    Path file = Files.createFile(dir.resolve("file"));
    Path loop = Files.createSymbolicLink(dir.resolve("loop"), dir.resolve("loop"));

    assertThat(Presence.isRegularFile(file)).isTrue();
    assertThat(Presence.isDirectory(file)).isFalse();
    assertThat(Presence.exists(dir.resolve("missing"))).isFalse();
    assertThat(Presence.exists(file.resolve("below/it"))).isFalse();
    assertThatThrownBy(() -> Presence.exists(loop)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> Presence.exists(loop.resolve("a"))).isInstanceOf(IOException.class);
  }
}
