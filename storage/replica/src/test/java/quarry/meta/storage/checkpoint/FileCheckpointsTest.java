package quarry.meta.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.consensus.wire.CheckpointManifest.Engine.ROCKSDB;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;
import quarry.meta.storage.Disk;

/** Copies between two state folders whose "stores" are a few plain files. */
class FileCheckpointsTest {
  private static final int CHUNK = 1000;

  @TempDir Path temp;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  private final class Side implements CheckpointedStore, AutoCloseable {
    final StateFolder folder;
    final FileCheckpoints checkpoints;
    int chunksReceived;

    Side(Disk disk, Path root) throws IOException {
      folder = new StateFolder(disk, root, ROCKSDB);
      checkpoints = new FileCheckpoints(disk, folder, this, Runnable::run, failure::complete);
    }

    @Override
    public void checkpoint(Path target) throws IOException {
      Calls.copyTree(folder.live(), target);
    }

    @Override
    public void setAside(Position position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void verifyTable(Path table) {}

    @Override
    public StateMetadata stateMetadataOf(Path checkpoint) throws IOException {
      long index = Long.parseLong(Files.readString(checkpoint.resolve("index")));
      return StateMetadata.newBuilder().setPosition(Position.newBuilder().setIndex(index)).build();
    }

    @Override
    public void switchTo(Path next) {}

    List<CheckpointFile> contents() throws IOException {
      return new Manifests(this).describe(folder.live());
    }

    void receive(Side source, CheckpointManifest manifest, int maxChunks) {
      List<Long> held = Calls.result(done -> checkpoints.stage(manifest, done));
      for (int i = 0; i < held.size(); i++) {
        long size = manifest.getFiles(i).getSize();
        for (long at = held.get(i); at < size && chunksReceived < maxChunks; at += CHUNK) {
          var range =
              ChunkRequest.newBuilder()
                  .setCheckpointId(manifest.getId())
                  .setFile(i)
                  .setOffset(at)
                  .setLength((int) Math.min(CHUNK, size - at))
                  .build();
          ByteString data = Calls.result(done -> source.checkpoints.read(range, done));
          Calls.finish(done -> checkpoints.write(range.getFile(), range.getOffset(), data, done));
          chunksReceived++;
        }
      }
    }

    boolean copyFrom(Side source, CheckpointManifest manifest) {
      receive(source, manifest, Integer.MAX_VALUE);
      return Calls.<Boolean>result(checkpoints::install);
    }

    @Override
    public void close() {
      checkpoints.close();
    }
  }

  private Side create(Disk disk, Path root, int index) throws IOException {
    Path store = StateFolder.create(disk, root, ROCKSDB);
    disk.createFolder(store);
    byte[] table = new byte[2500];
    new Random(index).nextBytes(table);
    disk.syncFile(Files.write(store.resolve("1.sst"), table));
    disk.syncFile(Files.write(store.resolve("2.sst"), table));
    disk.syncFile(Files.write(store.resolve("empty"), new byte[0]));
    disk.syncFile(Files.writeString(store.resolve("index"), "" + index));
    disk.syncFolder(store);
    return new Side(disk, root);
  }

  private Side create(String name, int index) throws IOException {
    return create(CrashDisk.withoutSyncs(), temp.resolve(name), index);
  }

  @Test
  void aPowerCutAtAnyStepLeavesTheOldStateOrTheNewAndTheCopyCanFinish() throws IOException {
    Path root = Files.createDirectory(temp.resolve("receiver"));
    AtomicInteger installed = new AtomicInteger();
    try (Side source = create("source", 9);
        CrashDisk disk = new CrashDisk(root, temp, 1)) {
      CheckpointManifest manifest = Calls.result(done -> source.checkpoints.create(done));
      List<CheckpointFile> old;
      try (Side receiver = create(disk, root.resolve("state"), 1)) {
        old = receiver.contents();
        disk.startCutting(installed::get);
        assertThat(receiver.copyFrom(source, manifest)).isTrue();
        installed.set(1);
      }
      disk.cutPower();
      for (CrashDisk.Image image : disk.images()) {
        try (Side after = new Side(CrashDisk.withoutSyncs(), image.folder().resolve("state"))) {
          assertThat(after.contents())
              .isIn(source.contents(), image.acknowledged() == 1 ? source.contents() : old);
          // The first attempt may find holes where staged bytes were never synced.
          if (!after.copyFrom(source, manifest)) {
            assertThat(after.copyFrom(source, manifest)).isTrue();
          }
          assertThat(after.contents()).isEqualTo(source.contents());
        }
      }
    }
  }

  @Test
  void aCheckpointIsPassedOnWhileItArrivesAndAfterItIsInstalled() throws IOException {
    try (Side source = create("source", 9);
        Side middle = create("middle", 1);
        Side last = create("last", 2)) {
      CheckpointManifest manifest = Calls.result(done -> source.checkpoints.create(done));
      middle.receive(source, manifest, 4);
      last.receive(middle, manifest, 4);
      assertThat(middle.copyFrom(source, manifest)).isTrue();
      assertThat(last.copyFrom(middle, manifest)).isTrue();
      assertThat(last.contents()).isEqualTo(manifest.getFilesList());
    }
  }

  @Test
  void aRestartedReceiverResumesFromAnotherCheckpointWithTheSameFiles() throws IOException {
    try (Side source = create("source", 9)) {
      try (Side receiver = create("receiver", 1)) {
        receiver.receive(source, Calls.result(done -> source.checkpoints.create(done)), 4);
      }
      try (Side receiver = new Side(CrashDisk.withoutSyncs(), temp.resolve("receiver"))) {
        CheckpointManifest manifest = Calls.result(done -> source.checkpoints.create(done));
        assertThat(receiver.copyFrom(source, manifest)).isTrue();
        receiver.checkpoints.release(manifest.getId());
        assertThat(receiver.chunksReceived).isEqualTo(7 - 4);
        assertThat(receiver.contents()).isEqualTo(source.contents());
      }
    }
    assertThat(Disk.list(temp.resolve("receiver"))).hasSize(2);
  }

  @Test
  void aDamagedChunkIsRefusedAndOnlyItsFileIsFetchedAgain() throws IOException {
    try (Side source = create("source", 9);
        Side receiver = create("receiver", 1)) {
      List<CheckpointFile> old = receiver.contents();
      CheckpointManifest manifest = Calls.result(done -> source.checkpoints.create(done));
      Path file = source.folder.checkpoint(manifest.getId()).resolve("2.sst");
      Calls.flipBit(file, 1500);
      assertThat(receiver.copyFrom(source, manifest)).isFalse();
      assertThat(receiver.contents()).isEqualTo(old);
      Calls.flipBit(file, 1500);
      assertThat(receiver.copyFrom(source, manifest)).isTrue();
      assertThat(receiver.chunksReceived).isEqualTo(7 + 3);
    }
  }

  @Test
  void aCheckpointThatStandsElsewhereThanItsManifestSaysIsRefused() throws IOException {
    try (Side source = create("source", 9);
        Side receiver = create("receiver", 1)) {
      CheckpointManifest manifest = Calls.result(done -> source.checkpoints.create(done));
      assertThat(receiver.copyFrom(source, manifest.toBuilder().clearStateMetadata().build()))
          .isFalse();
    }
  }
}
