package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskTest {
  /** Linux opens the {@code net} folder of a child that nobody has reaped, but cannot read it. */
  @Test
  @Timeout(60)
  void anErrorWhileAFolderIsReadIsAnIoException() throws IOException, InterruptedException {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 1 & echo $!; exec sleep 60").start();
    try {
      Path folder = Path.of("/proc", parent.inputReader().readLine(), "net");
      while (catchThrowable(() -> Disk.list(folder)) == null) {
        Thread.sleep(20);
      }

      assertThatIOException().isThrownBy(() -> Disk.list(folder));
    } finally {
      parent.destroyForcibly();
    }
  }
}
