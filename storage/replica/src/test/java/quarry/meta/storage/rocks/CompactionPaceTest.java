package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;
import quarry.meta.storage.rocks.CompactionPace.Debt;

class CompactionPaceTest {
  @Test
  void compactionSpeedsUpBeforeWritesSlowDownAndTheyDoLongBeforeAStall() {
    assertThat(new Debt(8, 0).bytesPerSecond()).isEqualTo(32 << 20);
    assertThat(new Debt(8, 6L << 30).bytesPerSecond()).isEqualTo((6L << 30) / 60);
    assertThat(new Debt(14, 0).bytesPerSecond()).isEqualTo(2L << 30);
    assertThat(new Debt(500, 0).bytesPerSecond()).isEqualTo(16L << 30);

    assertThat(new Debt(14, 16L << 30).backlog()).isZero();
    assertThat(new Debt(21, 0).backlog()).isEqualTo(0.5);
    assertThat(new Debt(0, 24L << 30).backlog()).isEqualTo(0.5);
    assertThat(new Debt(CompactionPace.STALL_AT_FILES - 20, 0).backlog()).isEqualTo(1);
  }

  @Test
  void itFollowsTheFilesOfARealStore(@TempDir Path folder) throws IOException, RocksDBException {
    StoreFolder.create(folder, StoreOptions.SMALL).close();
    try (StoreFolder.Opened idle = StoreFolder.drain(folder);
        CompactionPace pace = new CompactionPace(idle.db(), idle.limiter());
        FlushOptions waiting = new FlushOptions()) {
      await().until(() -> idle.limiter().getBytesPerSecond() == 32 << 20);
      for (byte file = 0; file < 21; file++) {
        idle.db().put(new byte[] {1}, new byte[] {file});
        idle.db().flush(waiting);
      }
      await().until(() -> pace.backlog() == 0.5);
      assertThat(idle.limiter().getBytesPerSecond()).isEqualTo(16L << 30);

      idle.db().compactRange();

      await().until(() -> pace.backlog() == 0);
    }
  }
}
