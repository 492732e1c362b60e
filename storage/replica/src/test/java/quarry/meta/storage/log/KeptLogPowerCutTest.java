package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;

/** Power is cut before every sync, while a log links its segments and starts afresh. */
@Tag("slow")
class KeptLogPowerCutTest {
  private static final Position CHECKPOINT = Segment.position(1000, 2, 7);

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyEntryIsStillGivenOnceTheResetHasBeenMadeAgain(int seed) throws IOException {
    Path root = Files.createDirectory(temp.resolve("live"));
    List<Throwable> failures = new ArrayList<>();
    try (CrashDisk disk = new CrashDisk(root, temp, seed)) {
      FileLog.create(disk, root.resolve("log"));
      List<Entry> written;
      try (FileLog log = Logs.open(root.resolve("log"), Logs.TINY, disk, failures::add)) {
        written = Logs.chain(log, 100);
        disk.startCutting(() -> 0);
        log.resetKeeping(CHECKPOINT);
        Calls.finish(log::sync);
      }
      disk.cutPower();

      assertThat(failures).isEmpty();
      assertThat(disk.images()).hasSizeGreaterThan(3);
      for (CrashDisk.Image image : disk.images()) {
        assertThat(keptIn(image, Logs.erasAfter(written))).as("%s", image).isEqualTo(written);
      }
    }
  }

  private static List<Entry> keptIn(CrashDisk.Image image, LongUnaryOperator eraAt)
      throws IOException {
    try (FileLog log = Logs.open(image.folder().resolve("log"))) {
      if (!log.base().equals(CHECKPOINT)) {
        log.resetKeeping(CHECKPOINT);
        Calls.finish(log::sync);
      }
      List<Entry> kept = new ArrayList<>();
      for (boolean hasMore = true; hasMore; ) {
        hasMore = kept.addAll(Logs.proven(log, kept.size() + 1, 2000, eraAt));
      }
      return kept;
    }
  }
}
