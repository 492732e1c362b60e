package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.wire.CheckpointManifest;

/** A voter converts a checkpoint of its own, for listeners to copy. */
class RunsForListenersTest {
  @TempDir Path temp;

  @Test
  void aListenerInstallsTheRunsAsTheyAreAndTheVotersStoreIsUnharmed() throws IOException {
    List<String> rows;
    try (TestReplica voter = voter(100, false);
        TestReplica listener = new TestReplica(temp.resolve("listener"), false)) {
      rows = voter.rows();
      CheckpointManifest runs = createRuns(voter).orElseThrow();

      assertThat(listener.checkpoints.converts(runs)).isFalse();
      assertThat(listener.copyFrom(voter, runs)).isTrue();
      assertThat(listener.rows()).isEqualTo(rows);
      voter.checkpoints.release(runs.getId());
    }
    assertNothingIsLeft();
    try (TestReplica voter = new TestReplica(temp.resolve("voter"), true)) {
      assertThat(voter.rows()).isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, false", "100, true"})
  void aVoterThatLacksRoomOrFailsToConvertGoesOnAndSendsTables(long freeGib, boolean fails)
      throws IOException {
    try (TestReplica voter = voter(freeGib, fails);
        TestReplica listener = new TestReplica(temp.resolve("listener"), false)) {
      assertThat(createRuns(voter)).isEmpty();
      assertNothingIsLeft();
      assertThat(listener.copyFrom(voter, voter.checkpoint())).isTrue();
      assertThat(voter.failure).isNotDone();
    }
  }

  private void assertNothingIsLeft() throws IOException {
    assertThat(Disk.list(temp.resolve("voter/state")))
        .extracting(path -> path.getFileName().toString())
        .containsExactly("live", "rocksdb-1");
  }

  static Optional<CheckpointManifest> createRuns(TestReplica voter) {
    return Calls.result(voter.checkpoints::createRuns);
  }

  private TestReplica voter(long freeGib, boolean conversionFails) throws IOException {
    TestReplica.create(temp.resolve("voter"), 5000).close();
    Disk disk =
        new Disk() {
          @Override
          public long freeBytes(Path folder) {
            return freeGib << 30;
          }

          @Override
          public boolean isInMemory(Path folder) {
            return true;
          }

          @Override
          public void sync(Path file, FileChannel channel) throws IOException {
            if (conversionFails && Thread.currentThread().getName().startsWith("convert")) {
              throw new IOException("No space left on device");
            }
          }
        };
    return new TestReplica(temp.resolve("voter"), true, disk);
  }
}
