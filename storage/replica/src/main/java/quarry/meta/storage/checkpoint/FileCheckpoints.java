package quarry.meta.storage.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.catchup.ManifestRules;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.DiskWorker;
import quarry.meta.storage.StoreDroppedException;
import quarry.meta.storage.convert.ConversionBudget;

/**
 * Checkpoints as folders of hard links. Four threads keep slow steps apart: one changes the state
 * folder, one reads whole files to check them, one serves chunks, and one converts for listeners.
 */
public final class FileCheckpoints implements Checkpoints, AutoCloseable {
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, KeptCheckpoint> kept = new ConcurrentHashMap<>();
  private final Disk disk;
  private final StateFolder folder;
  private final CheckpointedStore state;
  private final Manifests manifests;
  private final Executor core;
  private final DiskWorker changer;
  private final DiskWorker checker;
  private final DiskWorker sender;
  private final DiskWorker converter;
  private final Installer installer;

  /** The core thread's. */
  private @Nullable StateMetadata unfinishedConversion;

  /** The changer's. */
  private @Nullable Staging staging;

  /** The changer's. */
  private boolean hasStaged;

  private volatile long lastReadId;
  private volatile @Nullable RunsForListeners converting;

  public FileCheckpoints(
      Disk disk,
      StateFolder folder,
      CheckpointedStore state,
      Executor core,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.disk = disk;
    this.folder = folder;
    this.state = state;
    this.manifests = new Manifests(state);
    this.core = core;
    this.changer = new DiskWorker("checkpoint-change", disk, onFailure);
    this.checker = new DiskWorker("checkpoint-check", disk, onFailure);
    this.sender = new DiskWorker("checkpoint-send", disk, onFailure);
    this.converter = new DiskWorker("convert-for-listeners", disk, onFailure);
    this.installer = new Installer(disk, folder, state, changer, onFailure);
    this.unfinishedConversion = installer.openConversion();
  }

  @Override
  public void create(Consumer<CheckpointManifest> done) {
    changer.submit(
        () -> {
          long id = random.nextLong() | 1;
          state.checkpoint(folder.checkpoint(id));
          checker.submit(
              () -> condemnIfDamaged(() -> complete(done, describe(id, folder.engine()))));
        });
  }

  @Override
  public int convertingCores() {
    return ConversionBudget.ofThisProcess().threads();
  }

  @Override
  public void createRuns(Consumer<Optional<CheckpointManifest>> done) {
    long id = random.nextLong() | 1;
    Path checkpoint = folder.checkpoint(id);
    RunsForListeners runs = new RunsForListeners(disk, Disk.temporaryOf(checkpoint));
    converting = runs;
    DiskWorker.Job convert =
        () -> {
          boolean isDone = runs.convert(checkpoint);
          converting = null;
          complete(
              done,
              isDone
                  ? Optional.of(describe(id, CheckpointManifest.Engine.RUNS))
                  : Optional.empty());
        };
    changer.submit(
        () -> {
          state.checkpoint(checkpoint);
          converter.submit(convert);
        });
  }

  @Override
  public long convertedBytes() {
    RunsForListeners runs = converting;
    if (runs == null) {
      return 0;
    }
    checker.submit(runs::measure);
    return runs.convertedBytes();
  }

  @Override
  public void abandonRuns() {
    RunsForListeners runs = converting;
    if (runs != null) {
      runs.stop();
    }
  }

  @Override
  public void measureRoom(CheckpointManifest manifest, Consumer<Room> done) {
    changer.submit(
        () -> {
          long free =
              disk.freeBytes(folder.live())
                  + Disk.bytesIn(folder.staging())
                  + state.yieldingBytes();
          long size = ManifestRules.bytesOf(manifest);
          complete(
              done, RoomForCopy.judge(size, converts(manifest), free, Disk.bytesIn(folder.live())));
        });
  }

  /** The next opening deletes the old store, which the pointer no longer names. */
  @Override
  public void dropStore() {
    changer.submit(
        () -> {
          folder.createEmptyNext();
          folder.advance();
          throw new StoreDroppedException();
        });
  }

  private CheckpointManifest describe(long id, CheckpointManifest.Engine engine)
      throws IOException {
    Path checkpoint = folder.checkpoint(id);
    CheckpointManifest manifest =
        CheckpointManifest.newBuilder()
            .setId(id)
            .setStateMetadata(state.stateMetadataOf(checkpoint))
            .setEngine(engine)
            .addAllFiles(
                engine == CheckpointManifest.Engine.RUNS
                    ? Manifests.describeRuns(checkpoint)
                    : manifests.describe(checkpoint))
            .build();
    kept.put(id, KeptCheckpoint.madeHere(manifest, checkpoint));
    return manifest;
  }

  /** For a job on a checkpoint that was made here, whose files are the live store's. */
  private void condemnIfDamaged(DiskWorker.Job job) throws IOException {
    try {
      job.run();
    } catch (DamagedDataException e) {
      folder.condemn(String.valueOf(e.getMessage()));
      throw e;
    }
  }

  @Override
  public void read(ChunkRequest range, Consumer<ByteString> done) {
    KeptCheckpoint checkpoint = kept(range.getCheckpointId());
    lastReadId = range.getCheckpointId();
    sender.submit(() -> complete(done, checkpoint.read(range)));
  }

  @Override
  public int bufferBytes() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / 32, 1 << 20, MAX_BUFFER_BYTES);
  }

  @Override
  public void recheck(long checkpointId) {
    KeptCheckpoint checkpoint = kept(checkpointId);
    if (!checkpoint.received()) {
      checker.submit(() -> condemnIfDamaged(() -> checkpoint.verify(manifests)));
    }
  }

  @Override
  public void release(long checkpointId) {
    KeptCheckpoint released = kept(checkpointId);
    kept.remove(checkpointId);
    if (released.received()) {
      changer.submit(
          () -> {
            // Files whose install has failed are still staged, for the next attempt.
            if (staging == null || !released.folder().equals(folder.staging())) {
              Disk.deleteTree(disk.held(released.folder()));
            }
          });
    } else {
      // Behind any recheck and any read.
      checker.submit(() -> sender.submit(() -> Disk.deleteTree(disk.held(released.folder()))));
    }
  }

  @Override
  public void stage(CheckpointManifest manifest, Consumer<List<Long>> done) {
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
          if (!hasStaged) {
            // A failed sync ends an opening, so only what an earlier one left is in doubt.
            next.rewrite(held);
            hasStaged = true;
          }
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
          staged().write(file, offset, data, staged().manifest().getId() == lastReadId);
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
    Consumer<Boolean> finished =
        installed ->
            core.execute(
                () -> {
                  unfinishedConversion = null;
                  done.accept(installed);
                });
    boolean resumed = unfinishedConversion != null;
    changer.submit(
        () -> {
          if (resumed || assembleStaged()) {
            installer.finish(finished);
          } else {
            finished.accept(false);
          }
        });
  }

  private boolean assembleStaged() throws IOException {
    checker.await();
    if (!staged().verifyAll() || !installer.assemble(staged())) {
      return false;
    }
    staging = null;
    return true;
  }

  @Override
  public boolean converts(CheckpointManifest manifest) {
    return installer.converts(manifest);
  }

  @Override
  public @Nullable StateMetadata unfinishedConversion() {
    return unfinishedConversion;
  }

  @Override
  public void abandonConversion() {
    installer.stopConversion();
  }

  @Override
  public void setAside(Position position, Runnable done) {
    changer.submit(
        () -> {
          state.setAside(position);
          core.execute(done);
        });
  }

  @Override
  public boolean foundDiverged() {
    return folder.foundDiverged();
  }

  @Override
  public void recordDiverged(boolean diverged) {
    changer.submit(() -> folder.recordDiverged(diverged));
  }

  private KeptCheckpoint kept(long checkpointId) {
    return Objects.requireNonNull(kept.get(checkpointId), "not kept");
  }

  private Staging staged() {
    return Objects.requireNonNull(staging, "nothing is staged");
  }

  private <T> void complete(Consumer<T> done, T result) {
    core.execute(() -> done.accept(result));
  }

  @Override
  public void close() {
    installer.close();
    abandonRuns();
    changer.close();
    converter.close();
    checker.close();
    sender.close();
  }
}
