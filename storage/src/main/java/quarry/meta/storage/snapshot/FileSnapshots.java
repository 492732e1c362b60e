package quarry.meta.storage.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Snapshots;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.SnapshotManifest;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.Worker;

/**
 * Checkpoints as folders of hard links. Three threads keep slow steps apart: one changes the state
 * folder, one checksums new checkpoints, and one serves chunks.
 */
public final class FileSnapshots implements Snapshots, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileSnapshots.class);

  /**
   * A checkpoint that can be read.
   *
   * @param received whether it is or was staged, and so may lose files while it is read
   */
  private record Kept(Path folder, List<Path> files, boolean received) {}

  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Kept> kept = new ConcurrentHashMap<>();
  private final Disk disk;
  private final StateFolder folder;
  private final LiveState state;
  private final Executor core;
  private final Worker changer;
  private final Worker checker;
  private final Worker sender;

  /** The changer's. */
  private @Nullable Staging staging;

  public FileSnapshots(
      Disk disk,
      StateFolder folder,
      LiveState state,
      Executor core,
      Consumer<Throwable> onFailure) {
    this.disk = disk;
    this.folder = folder;
    this.state = state;
    this.core = core;
    this.changer = new Worker("snapshot-change", onFailure);
    this.checker = new Worker("snapshot-check", onFailure);
    this.sender = new Worker("snapshot-send", onFailure);
  }

  @Override
  public void create(Consumer<SnapshotManifest> done) {
    changer.submit(
        () -> {
          long id = random.nextLong() | 1;
          state.checkpoint(folder.checkpoint(id));
          checker.submit(() -> complete(done, describe(id)));
        });
  }

  private SnapshotManifest describe(long id) throws IOException {
    Path checkpoint = folder.checkpoint(id);
    // A file that has rotted here would get a good checksum below, and spread to every receiver.
    try {
      state.verify(checkpoint);
    } catch (DamagedDataException e) {
      folder.condemn(String.valueOf(e.getMessage()));
      throw e;
    }
    SnapshotManifest manifest =
        SnapshotManifest.newBuilder()
            .setId(id)
            .setBasis(state.basisOf(checkpoint))
            .addAllFiles(Manifests.describe(checkpoint))
            .build();
    kept.put(
        id,
        new Kept(
            checkpoint,
            manifest.getFilesList().stream()
                .map(file -> checkpoint.resolve(file.getName()))
                .toList(),
            false));
    return manifest;
  }

  @Override
  public void read(ChunkRequest range, Consumer<ByteString> done) {
    Kept checkpoint = Objects.requireNonNull(kept.get(range.getSnapshotId()), "not kept");
    sender.submit(() -> complete(done, read(checkpoint, range)));
  }

  private static ByteString read(Kept checkpoint, ChunkRequest range) throws IOException {
    Path file = checkpoint.files().get(range.getFile());
    try {
      return UnsafeByteOperations.unsafeWrap(Disk.read(file, range.getOffset(), range.getLength()));
    } catch (NoSuchFileException | DamagedDataException e) {
      if (checkpoint.received()) {
        return ByteString.EMPTY;
      }
      throw e;
    }
  }

  @Override
  public void release(long snapshotId) {
    Kept released = Objects.requireNonNull(kept.remove(snapshotId), "not kept");
    sender.submit(() -> Disk.deleteTree(released.folder()));
  }

  @Override
  public void stage(SnapshotManifest manifest, Consumer<List<Long>> done) {
    changer.submit(
        () -> {
          if (staging != null) {
            kept.remove(staging.manifest().getId());
          }
          staging = new Staging(disk, folder.staging(), manifest);
          kept.put(manifest.getId(), new Kept(folder.staging(), staging.files(), true));
          complete(done, staging.resume());
        });
  }

  @Override
  public void write(int file, long offset, ByteString data, Runnable done) {
    changer.submit(
        () -> {
          staged().write(file, offset, data);
          core.execute(done);
        });
  }

  @Override
  public void install(Consumer<Boolean> done) {
    changer.submit(
        () -> {
          Staging received = staged();
          if (!received.verify() || !assemble(received)) {
            complete(done, false);
            return;
          }
          Path old = folder.live();
          folder.advance();
          state.switchTo(folder.live());
          staging = null;
          complete(done, true);
          Disk.deleteTree(old);
        });
  }

  /** Builds the next folder. Returns false if it is not the checkpoint that the manifest says. */
  private boolean assemble(Staging received) throws IOException {
    received.linkInto(folder.next());
    try {
      if (state.basisOf(folder.next()).equals(received.manifest().getBasis())) {
        return true;
      }
      LOG.warn("A received checkpoint stands elsewhere than its manifest says; discarding it");
    } catch (DamagedDataException e) {
      LOG.warn("A received checkpoint cannot be opened; discarding it: {}", e.getMessage());
    }
    Disk.deleteTree(folder.next());
    received.delete();
    return false;
  }

  private Staging staged() {
    return Objects.requireNonNull(staging, "nothing is staged");
  }

  private <T> void complete(Consumer<T> done, T result) {
    core.execute(() -> done.accept(result));
  }

  @Override
  public void close() {
    changer.close();
    checker.close();
    sender.close();
  }
}
