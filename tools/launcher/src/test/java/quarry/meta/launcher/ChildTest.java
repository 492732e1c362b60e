package quarry.meta.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildTest {
  @TempDir Path dir;

  /** To wait for it now would be to wait for whoever has its process id next. */
  @Test
  void aChildThatHasEndedIsNotWaitedForAgain() throws IOException {
    ChildProcess child = new ChildProcess("sleeper", List.of("sleep", "600"), dir.resolve("log"));
    child.kill();
    assertThat(child.stop().isDone()).isTrue();
    assertThat(child.onExit().getNow(-1)).isEqualTo(128 + 9);
  }
}
