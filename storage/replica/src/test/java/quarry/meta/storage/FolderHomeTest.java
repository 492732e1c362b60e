package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;

class FolderHomeTest {
  @TempDir Path temp;

  /** Renames, moves of the disk and restores in place, in any order, with a start after each. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFolderIsACopyExactlyWhenItsOriginalIsLeftBehind(long seed) throws IOException {
    Random random = new Random(seed);
    Path folder = temp.resolve("first");
    String machine = "first";
    assertThat(starts(folder, machine)).isTrue();
    for (int step = 0; step < 40; step++) {
      Path other = temp.resolve("folder-" + step);
      switch (random.nextInt(4)) {
        case 0 -> folder = Files.move(folder, other);
        case 1 -> machine = "machine-" + step;
        case 2 -> {
          Calls.copyTree(Files.move(folder, other), folder);
          assertThat(starts(folder, "another")).isFalse();
        }
        default -> {
          Calls.copyTree(folder, other);
          assertThat(starts(other, machine)).isFalse();
          assertThat(starts(other, machine)).as("a second try").isFalse();
        }
      }
      assertThat(starts(folder, machine)).isTrue();
    }
  }

  private boolean starts(Path path, String machine) throws IOException {
    var options =
        new StorageOptions(
            path, "c", "v1", true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
    try (DataFolder folder = new DataFolder(CrashDisk.withoutSyncs(), options)) {
      FolderHome home = new FolderHome(folder, machine);
      if (!home.isCopy()) {
        home.record();
      }
      return !home.isCopy();
    }
  }
}
