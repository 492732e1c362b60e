package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.protocol.ClockReference;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;

class ClockFileTest {
  @TempDir Path temp;

  @BeforeEach
  void write() throws IOException {
    new ClockFile(new Disk(), options()).write(new ClockReference(9, 2, 3, 4, -5));
  }

  @Test
  void theNextProcessGetsTheReferenceAtTheLowestRank() throws IOException {
    assertThat(new ClockFile(new Disk(), options()).read())
        .isEqualTo(new ClockReference(1, 2, 3, 4, -5));
  }

  @Test
  void butNotAfterARestartOfTheMachine() throws IOException {
    Disk rebooted =
        new Disk() {
          @Override
          public String bootId() {
            return "another";
          }
        };
    assertThat(new ClockFile(rebooted, options()).read()).isNull();
  }

  @Test
  void norFromADamagedFile() throws IOException {
    Files.write(options().clockFile(), new byte[40]);
    assertThat(new ClockFile(new Disk(), options()).read()).isNull();
  }

  private StorageOptions options() {
    return new StorageOptions(
        temp.resolve("data"), "c", "v1", true, Logs.TINY, StoreOptions.SMALL, null, temp);
  }
}
