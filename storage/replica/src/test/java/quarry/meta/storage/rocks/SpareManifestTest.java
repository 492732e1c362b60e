package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.namespace.store.Row;

class SpareManifestTest {
  @TempDir Path folder;

  @Test
  void itFollowsAnOpenStoreWhoseManifestHasBeenDamaged() throws IOException {
    Path file;
    byte[] sound;
    try (RocksStore store = RocksStore.create(folder, StoreOptions.SMALL)) {
      file = RocksManifest.fileIn(folder);
      flushRow(store, 1);
      sound = awaitCopyOf(file);

      Files.write(file, new byte[sound.length], StandardOpenOption.WRITE);
      flushRow(store, 2);
    }

    byte[] whole = Files.readAllBytes(file);
    System.arraycopy(sound, 0, whole, 0, sound.length);
    assertThat(whole.length).isGreaterThan(sound.length);
    assertThat(spareOf(file)).hasBinaryContent(whole);
  }

  @Test
  void aDamagedCopyIsMadeAnew() throws IOException {
    Path file;
    try (RocksStore store = RocksStore.create(folder, StoreOptions.SMALL)) {
      file = RocksManifest.fileIn(folder);
      flushRow(store, 1);

      Files.write(spareOf(file), new byte[awaitCopyOf(file).length], StandardOpenOption.WRITE);
      flushRow(store, 2);
    }

    assertThat(spareOf(file)).hasSameBinaryContentAs(file);
  }

  private static void flushRow(RocksStore store, int key) {
    store.write(List.of(new Row(new byte[] {(byte) key}, new byte[1])));
    store.flush();
  }

  private byte[] awaitCopyOf(Path file) throws IOException {
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> Arrays.equals(Files.readAllBytes(file), Files.readAllBytes(spareOf(file))));
    return Files.readAllBytes(spareOf(file));
  }

  private Path spareOf(Path file) {
    return folder.resolve(SpareManifest.FOLDER).resolve(file.getFileName());
  }
}
