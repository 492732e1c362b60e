package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.storage.format.Identity;

/** A listener fills from a voter's RocksDB, from another listener, or from its own old folder. */
class ListenerCopyTest {
  @TempDir Path temp;
  private TestReplica voter;
  private List<String> rows;

  @BeforeEach
  void start() throws IOException {
    voter = TestReplica.create(temp.resolve("voter"), 5000);
    rows = voter.rows();
  }

  @AfterEach
  void stop() throws IOException {
    voter.close();
  }

  @Test
  void aVotersStoreIsConvertedAndThenCopiedAsItIs() throws IOException {
    try (TestReplica first = new TestReplica(temp.resolve("first"), false);
        TestReplica second = new TestReplica(temp.resolve("second"), false)) {
      CheckpointManifest tables = voter.checkpoint();
      assertThat(first.checkpoints.converts(tables)).isTrue();
      assertThat(first.copyFrom(voter, tables)).isTrue();
      first.checkpoints.release(tables.getId());

      CheckpointManifest runs = first.checkpoint();
      assertThat(second.checkpoints.converts(runs)).isFalse();
      assertThat(second.copyFrom(first, runs)).isTrue();
      assertThat(second.rows()).isEqualTo(rows);
      first.checkpoints.release(runs.getId());
    }
    assertThat(namesIn("first/state")).containsExactly("live", "runs-2");
  }

  @Test
  void tablesAreStillPassedOnOnceTheirConversionHasDeletedThem() throws IOException {
    try (TestReplica first = new TestReplica(temp.resolve("first"), false);
        TestReplica second = new TestReplica(temp.resolve("second"), false)) {
      CheckpointManifest tables = voter.checkpoint();
      assertThat(first.copyFrom(voter, tables)).isTrue();
      assertThat(second.copyFrom(first, tables)).isTrue();
      assertThat(second.rows()).isEqualTo(rows);
    }
  }

  @Test
  void aReleasedFolderOpensWholeWhereverItsConversionIsInterrupted() throws IOException {
    for (int syncs = 0; ; syncs++) {
      Path folder = releasedFolder();
      FailingDisk disk = new FailingDisk(syncs);
      try (TestReplica listener = new TestReplica(folder, false, disk)) {
        CompletableFuture<Object> installed = new CompletableFuture<>();
        listener.checkpoints.install(installed::complete);
        Calls.await(CompletableFuture.anyOf(installed, listener.failure));
      } catch (IOException e) {
        assertThat(disk.hasFailed()).isTrue();
      }
      try (TestReplica listener = new TestReplica(folder, false)) {
        if (listener.checkpoints.unfinishedConversion() != null) {
          assertThat(listener.install()).isTrue();
        }
        assertThat(listener.rows()).as("interrupted at sync %d", syncs).isEqualTo(rows);
      }
      if (!disk.hasFailed()) {
        assertThat(syncs).isGreaterThan(10);
        return;
      }
    }
  }

  @Test
  void aHalfConvertedFolderIsNotBackedUpAndAnAbandonedConversionIsDeleted() throws IOException {
    Path folder = releasedFolder();
    new TestReplica(folder, false).close();
    try (StoppedFolder stopped = new StoppedFolder(folder)) {
      assertThatThrownBy(stopped::openRows).hasMessageContaining("half converted");
    }

    try (TestReplica listener = new TestReplica(folder, false)) {
      assertThat(
              Objects.requireNonNull(listener.checkpoints.unfinishedConversion())
                  .getPosition()
                  .getIndex())
          .isEqualTo(TestReplica.INDEX);
      listener.checkpoints.abandonConversion();
      assertThat(listener.install()).isFalse();
      assertThat(listener.checkpoints.unfinishedConversion()).isNull();
      assertThat(namesIn("old/state")).containsExactly("live", "runs-1");

      assertThat(listener.copyFrom(voter, voter.checkpoint())).isTrue();
      assertThat(listener.rows()).isEqualTo(rows);
    }
  }

  @Test
  void aReleasedFolderWithARottenTableGivesNoRow() throws IOException {
    Path folder = releasedFolder();
    for (Path file : Disk.list(folder.resolve("state/rocksdb-1"))) {
      if (file.toString().endsWith(".sst")) {
        Calls.flipBit(file, 100);
      }
    }
    try (TestReplica listener = new TestReplica(folder, false)) {
      assertThat(listener.install()).isFalse();
      assertThat(listener.rows()).isEmpty();
    }
    assertThat(folder.resolve("damaged/conversion/rocksdb")).isDirectoryContaining("glob:**.sst");
  }

  /** A voter's store and log are laid out as a listener's were. */
  private Path releasedFolder() throws IOException {
    Path folder = temp.resolve("old");
    voter.close();
    Calls.copyTree(temp.resolve("voter"), folder);
    voter = new TestReplica(temp.resolve("voter"), true);
    Disk.deleteTree(folder.resolve("voter"));
    new StoredFile<>("QDIR", Identity.parser())
        .write(
            new Disk(),
            folder.resolve("identity"),
            Identity.newBuilder().setClusterId("c").setNodeId("node").build());
    return folder;
  }

  private List<String> namesIn(String folder) throws IOException {
    return Disk.list(temp.resolve(folder)).stream().map(p -> p.getFileName().toString()).toList();
  }
}
