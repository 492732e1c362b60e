package quarry.meta.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Snapshots;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.SnapshotManifest;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.Worker;

/**
 * Checkpoints as folders of hard links. Three threads keep slow steps apart: one changes the state
 * folder, one reads whole files to check them, and one serves chunks.
 */
public final class FileSnapshots implements Snapshots, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileSnapshots.class);

  private final SecureRandom random = new SecureRandom();
  private final Map<Long, KeptCheckpoint> kept = new ConcurrentHashMap<>();
  private final Disk disk;
  private final StateFolder folder;
  private final LiveState state;
  private final Manifests manifests;
  private final IntSupplier requiredLevel;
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
      IntSupplier requiredLevel,
      Executor core,
      Consumer<Throwable> onFailure) {
    this.disk = disk;
    this.folder = folder;
    this.state = state;
    this.manifests = new Manifests(state);
    this.requiredLevel = requiredLevel;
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
          checker.submit(() -> condemnIfDamaged(() -> complete(done, describe(id))));
        });
  }

  private SnapshotManifest describe(long id) throws IOException {
    Path checkpoint = folder.checkpoint(id);
    SnapshotManifest manifest =
        SnapshotManifest.newBuilder()
            .setId(id)
            .setBasis(state.basisOf(checkpoint))
            .addAllFiles(
                manifests.describe(checkpoint, requiredLevel.getAsInt() >= FormatLevel.SECOND))
            .build();
    kept.put(id, KeptCheckpoint.madeHere(manifest, checkpoint));
    return manifest;
  }

  /** For a job on a checkpoint that was made here, whose files are the live store's. */
  private void condemnIfDamaged(Worker.Job job) throws IOException {
    try {
      job.run();
    } catch (DamagedDataException e) {
      folder.condemn(String.valueOf(e.getMessage()));
      throw e;
    }
  }

  @Override
  public void read(ChunkRequest range, Consumer<ByteString> done) {
    KeptCheckpoint checkpoint = kept(range.getSnapshotId());
    sender.submit(() -> complete(done, checkpoint.read(range)));
  }

  @Override
  public void recheck(long snapshotId) {
    KeptCheckpoint checkpoint = kept(snapshotId);
    if (!checkpoint.received()) {
      checker.submit(() -> condemnIfDamaged(() -> checkpoint.verify(manifests)));
    }
  }

  @Override
  public void release(long snapshotId) {
    KeptCheckpoint released = kept(snapshotId);
    kept.remove(snapshotId);
    // Behind any recheck and any read.
    checker.submit(() -> sender.submit(() -> Disk.deleteTree(released.folder())));
  }

  @Override
  public void stage(SnapshotManifest manifest, Consumer<List<Long>> done) {
    changer.submit(
        () -> {
          if (staging != null) {
            staging.supersede();
            kept.remove(staging.manifest().getId());
          }
          Staging next = new Staging(disk, folder.staging(), manifest, manifests);
          staging = next;
          kept.put(
              manifest.getId(), new KeptCheckpoint(manifest, folder.staging(), next.files(), true));
          List<Long> held = next.resume();
          for (int file = 0; file < held.size(); file++) {
            verifyIfComplete(next, file, held.get(file));
          }
          complete(done, held);
        });
  }

  @Override
  public void write(int file, long offset, ByteString data, Runnable done) {
    changer.submit(
        () -> {
          staged().write(file, offset, data);
          verifyIfComplete(staged(), file, offset + data.size());
          core.execute(done);
        });
  }

  private void verifyIfComplete(Staging received, int file, long bytesHeld) {
    if (received.isComplete(file, bytesHeld)) {
      checker.submit(() -> received.verify(file));
    }
  }

  @Override
  public void install(Consumer<Boolean> done) {
    changer.submit(
        () -> {
          Staging received = staged();
          checker.await();
          if (!received.verifyAll() || !assemble(received)) {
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

  private KeptCheckpoint kept(long snapshotId) {
    return Objects.requireNonNull(kept.get(snapshotId), "not kept");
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
