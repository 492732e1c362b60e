package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;

/** One voter copies another's RocksDB, whose tables are checked by their own checksums. */
class VoterCopyTest {
  @TempDir Path temp;
  private TestReplica source;
  private TestReplica receiver;

  @BeforeEach
  void start() throws IOException {
    source = TestReplica.create(temp.resolve("source"), 20_000);
    receiver = new TestReplica(temp.resolve("receiver"), true);
  }

  @AfterEach
  void stop() throws IOException {
    source.close();
    receiver.close();
  }

  @Test
  void theCopyHoldsEveryRow() {
    assertThat(receiver.copyFrom(source, source.checkpoint())).isTrue();
    assertThat(receiver.rows()).hasSize(20_002).isEqualTo(source.rows());
  }

  @Test
  void aTableKeepsItsChecksumFromOneCheckpointToTheNext() {
    receiver.download(source, source.checkpoint());
    CheckpointManifest later = source.checkpoint();
    receiver.bytesReceived = 0;

    assertThat(receiver.copyFrom(source, later)).isTrue();
    assertThat(receiver.bytesReceived).isLessThan(largestIn(later).getSize() / 10);
  }

  @Test
  void aSourceSendsTablesUnreadAndCondemnsItsStoreOnceAReceiverFindsRot() throws IOException {
    CheckpointFile table = largestIn(source.checkpoint());
    Path live = temp.resolve("source/state/rocksdb-1").resolve(table.getName());
    Calls.flipBit(live, (int) table.getSize() / 3);

    CheckpointManifest manifest = source.checkpoint();
    assertThat(receiver.copyFrom(source, manifest)).isFalse();
    assertThat(receiver.rows()).isEmpty();
    assertThat(source.failure).isNotDone();

    source.checkpoints.recheck(manifest.getId());
    source.checkpoints.release(manifest.getId());
    assertThat(Calls.await(source.failure)).isInstanceOf(DamagedDataException.class);
    source.close();
    source = new TestReplica(temp.resolve("source"), true);
    assertThat(temp.resolve("source/damaged/state")).exists();
  }

  @Test
  void bytesWhoseSyncFailedAreNotInstalledUntilTheyHaveBeenWrittenAgain() throws IOException {
    CheckpointManifest manifest = source.checkpoint();
    receiver.close();
    Disk disk = new FailingDisk(0).only("checkpoint-check");
    receiver = new TestReplica(temp.resolve("receiver"), true, disk);
    receiver.download(source, manifest);
    receiver.checkpoints.install(_ -> {});
    Calls.await(receiver.failure);
    receiver.close();

    receiver = new TestReplica(temp.resolve("receiver"), true);
    assertThat(receiver.rows()).isEmpty();
    Path inDoubt = Files.createDirectory(temp.resolve("in-doubt"));
    List<Path> staged = Disk.list(temp.resolve("receiver/state/staging-2"));
    for (Path file : staged) {
      Files.createLink(inDoubt.resolve(file.getFileName()), file);
    }
    receiver.download(source, manifest);

    assertThat(receiver.bytesReceived).isZero();
    for (Path file : staged) {
      assertThat(Files.isSameFile(file, inDoubt.resolve(file.getFileName())))
          .as("%s is the old file", file)
          .isEqualTo(Files.size(file) == 0);
    }
    assertThat(receiver.install()).isTrue();
    assertThat(receiver.rows()).isEqualTo(source.rows());
  }

  private static CheckpointFile largestIn(CheckpointManifest manifest) {
    return manifest.getFilesList().stream()
        .max(Comparator.comparingLong(CheckpointFile::getSize))
        .orElseThrow();
  }
}
