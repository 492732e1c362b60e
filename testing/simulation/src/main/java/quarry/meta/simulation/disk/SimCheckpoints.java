package quarry.meta.simulation.disk;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.simulation.disk.DiskImage.StagedFile;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.WorkQueue;
import quarry.meta.simulation.world.World;

/** Checkpoints of a {@link SimState}. Staged bytes outlive a crash, less an unsynced tail. */
public final class SimCheckpoints implements Checkpoints {
  private final Drive drive;
  private final SimState state;
  private final BooleanSupplier corrupts;
  private final Runnable onInstall;
  private final WorkQueue source;
  private final WorkQueue receiver;
  private final RandomGenerator ids;
  private final Map<Long, List<ByteString>> checkpoints = new HashMap<>();
  private final Engine engine;
  private long createNanos;
  private long readNanos;
  private long lastReadAt;
  private long convertNanos;
  private @Nullable StateMetadata unfinished;
  private @Nullable Runnable onLastChunk;
  private boolean abandoned;
  private boolean runsAbandoned;
  private int cores = 1;
  private @Nullable Runnable onStoreDropped;
  private CheckpointManifest staging = CheckpointManifest.getDefaultInstance();

  /** A chunk is corrupted on its way to the disk whenever {@code corrupts} says so. */
  public SimCheckpoints(
      Drive drive, boolean voter, SimState state, BooleanSupplier corrupts, Runnable onInstall) {
    this.drive = drive;
    this.state = state;
    this.corrupts = corrupts;
    this.onInstall = onInstall;
    this.source = drive.queue(1);
    this.receiver = drive.queue(1);
    this.ids = drive.world().dice().fork();
    this.engine = voter ? Engine.ROCKSDB : Engine.RUNS;
    MemoryStore converting = drive.disk().image().converting;
    this.unfinished = converting == null ? null : SimState.stateMetadataOf(converting);
  }

  /** Makes each new checkpoint take this long, as reading a large store does. */
  public void slowDown(long nanos) {
    createNanos = nanos;
  }

  /** Has chunks leave this far apart, as they do from a source that is paced to a crawl. */
  public void slowReads(long nanos) {
    readNanos = nanos;
  }

  /** Stalls the making of checkpoints and the reading of chunks. */
  public void stallSource(long nanos) {
    source.stall(nanos);
  }

  /** Stalls the writing of received chunks. */
  public void stallReceiver(long nanos) {
    receiver.stall(nanos);
  }

  /** How many checkpoints hold files here. */
  public int kept() {
    return checkpoints.size();
  }

  /** Has the last chunk of every checkpoint fail, as at a bad sector. */
  public void failAtLastChunk(Runnable failure) {
    onLastChunk = failure;
  }

  public void setCores(int count) {
    cores = count;
  }

  /** Leaves no room for a checkpoint beside a store. The action empties the store, and restarts. */
  public void fitOnlyOneStore(Runnable dropAndRestart) {
    onStoreDropped = dropAndRestart;
  }

  public void slowConversions(long nanos) {
    convertNanos = nanos;
  }

  /** Leaves a listener's disk as its next start finds one of release 0.1.0. Then kill it. */
  public void leaveReleasedFolder() {
    DiskImage image = drive.disk().image();
    image.converting = state.checkpoint();
    image.state = new MemoryStore();
    image.runs = null;
  }

  public void crash() {
    Dice dice = drive.world().dice();
    staged()
        .replaceAll(
            held ->
                dice.chance(0.7)
                    ? held
                    : new StagedFile(
                        held.file(),
                        held.bytes().substring(0, dice.between(0, held.bytes().size()))));
  }

  @Override
  public void create(Consumer<CheckpointManifest> done) {
    source.stall(createNanos);
    source.submit(() -> done.accept(offer(state.checkpoint(), engine)));
  }

  @Override
  public int convertingCores() {
    return cores;
  }

  @Override
  public void createRuns(Consumer<Optional<CheckpointManifest>> done) {
    runsAbandoned = false;
    MemoryStore checkpoint = state.checkpoint();
    source.stall(createNanos + drive.world().dice().scale(World.MILLIS, 500 * World.MILLIS));
    source.submit(
        () -> {
          drive.hit(Probe.CONVERTED_FOR_LISTENERS);
          done.accept(
              runsAbandoned ? Optional.empty() : Optional.of(offer(checkpoint, Engine.RUNS)));
        });
  }

  @Override
  public void abandonRuns() {
    runsAbandoned = true;
  }

  @Override
  public void measureRoom(CheckpointManifest manifest, Consumer<Room> done) {
    boolean isInTheWay = onStoreDropped != null && state.namespace().appliedIndex() > 0;
    receiver.submit(() -> done.accept(isInTheWay ? new Room(1, true) : Room.AMPLE));
  }

  @Override
  public void dropStore() {
    receiver.submit(
        () -> {
          drive.hit(Probe.STORE_DROPPED);
          drive.world().after(0, Objects.requireNonNull(onStoreDropped));
        });
  }

  private CheckpointManifest offer(MemoryStore checkpoint, Engine format) {
    List<ByteString> files = CheckpointFiles.write(checkpoint);
    CheckpointManifest.Builder manifest =
        CheckpointManifest.newBuilder()
            .setId(ids.nextLong())
            .setEngine(format)
            .setStateMetadata(SimState.stateMetadataOf(checkpoint));
    for (ByteString file : files) {
      manifest.addFiles(
          CheckpointFile.newBuilder()
              .setName("rows-" + manifest.getFilesCount())
              .setSize(file.size())
              .setChecksum(CheckpointFiles.checksum(file)));
    }
    checkpoints.put(manifest.getId(), files);
    return manifest.build();
  }

  @Override
  public void read(ChunkRequest range, Consumer<ByteString> done) {
    boolean staged = range.getCheckpointId() == staging.getId();
    ByteString file =
        staged
            ? stagedBytes(staging.getFiles(range.getFile()))
            : Objects.requireNonNull(
                    checkpoints.get(range.getCheckpointId()), "a released checkpoint")
                .get(range.getFile());
    int offset = Math.toIntExact(range.getOffset());
    ByteString chunk =
        staged && file.isEmpty() ? file : file.substring(offset, offset + range.getLength());
    if (staged) {
      drive.hit(Probe.CHUNK_PASSED_ON);
    }
    Runnable failure = onLastChunk;
    if (failure != null && !staged && isLast(range)) {
      drive.world().after(100 * World.MILLIS, failure);
      return;
    }
    if (readNanos > 0) {
      lastReadAt = Math.max(lastReadAt, drive.world().now()) + readNanos;
      source.stall(lastReadAt - drive.world().now());
    }
    source.submit(() -> done.accept(chunk));
  }

  private boolean isLast(ChunkRequest range) {
    List<ByteString> files = Objects.requireNonNull(checkpoints.get(range.getCheckpointId()));
    return range.getOffset() + range.getLength() == files.get(range.getFile()).size()
        && files.stream().skip(range.getFile() + 1).allMatch(ByteString::isEmpty);
  }

  @Override
  public void release(long checkpointId) {
    checkpoints.remove(checkpointId);
  }

  @Override
  public void stage(CheckpointManifest manifest, Consumer<List<Long>> done) {
    receiver.submit(
        () -> {
          List<StagedFile> kept = manifest.getFilesList().stream().map(this::keep).toList();
          staging = manifest;
          drive.disk().image().staged = new ArrayList<>(kept);
          done.accept(kept.stream().map(held -> (long) held.bytes().size()).toList());
        });
  }

  @Override
  public void write(int file, long offset, ByteString data, Runnable done) {
    receiver.submit(
        () -> {
          StagedFile held = staged().get(file);
          if (held.bytes().size() != offset) {
            throw new IllegalArgumentException("a chunk at " + offset + " is out of place");
          }
          staged()
              .set(file, new StagedFile(held.file(), held.bytes().concat(perhapsCorrupt(data))));
          drive.hit(Probe.CHUNK_STAGED);
          done.run();
        });
  }

  @Override
  public void install(Consumer<Boolean> done) {
    abandoned = false;
    if (unfinished != null) {
      drive.hit(Probe.CONVERSION_RESUMED);
      convert(done);
      return;
    }
    receiver.submit(
        () -> {
          if (!staged().stream().allMatch(SimCheckpoints::isIntact)) {
            drive.hit(Probe.CHECKPOINT_REJECTED);
            staged().removeIf(held -> !isIntact(held));
            finish(false, done);
            return;
          }
          List<ByteString> files = staged().stream().map(StagedFile::bytes).toList();
          boolean converts = converts(staging);
          checkpoints.put(staging.getId(), files);
          staging = CheckpointManifest.getDefaultInstance();
          staged().clear();
          if (converts) {
            drive.disk().image().converting = CheckpointFiles.read(files);
            convert(done);
          } else {
            switchTo(CheckpointFiles.read(files), done);
          }
        });
  }

  @Override
  public boolean converts(CheckpointManifest manifest) {
    return manifest.getEngine() != engine;
  }

  @Override
  public @Nullable StateMetadata unfinishedConversion() {
    return unfinished;
  }

  @Override
  public void setAside(Position position, Runnable done) {
    receiver.submit(
        () -> {
          drive
              .disk()
              .image()
              .setAside
              .add(SimState.stateMetadataOf(state.checkpoint()).getPosition());
          done.run();
        });
  }

  @Override
  public boolean foundDiverged() {
    return drive.disk().image().diverged;
  }

  @Override
  public void recordDiverged(boolean diverged) {
    receiver.submit(() -> drive.disk().image().diverged = diverged);
  }

  @Override
  public void abandonConversion() {
    abandoned = true;
  }

  /** Only takes time. The steps of a real conversion have crash tests of their own. */
  private void convert(Consumer<Boolean> done) {
    receiver.stall(convertNanos + drive.world().dice().scale(World.MILLIS, 500 * World.MILLIS));
    receiver.submit(
        () -> {
          MemoryStore rows = Objects.requireNonNull(drive.disk().image().converting);
          drive.disk().image().converting = null;
          if (abandoned) {
            drive.hit(Probe.CONVERSION_ABANDONED);
            finish(false, done);
          } else {
            switchTo(rows, done);
          }
        });
  }

  private void switchTo(MemoryStore rows, Consumer<Boolean> done) {
    state.install(rows);
    drive.hit(Probe.CHECKPOINT_INSTALLED);
    onInstall.run();
    finish(true, done);
  }

  private void finish(boolean installed, Consumer<Boolean> done) {
    receiver.submit(
        () -> {
          unfinished = null;
          done.accept(installed);
        });
  }

  private static boolean isIntact(StagedFile held) {
    return held.bytes().size() == held.file().getSize()
        && CheckpointFiles.checksum(held.bytes()) == held.file().getChecksum();
  }

  private StagedFile keep(CheckpointFile file) {
    for (StagedFile held : staged()) {
      if (held.file().getSize() == file.getSize()
          && held.file().getChecksum() == file.getChecksum()
          && !held.bytes().isEmpty()) {
        drive.hit(Probe.CHECKPOINT_RESUMED);
        return new StagedFile(file, held.bytes());
      }
    }
    return new StagedFile(file, ByteString.EMPTY);
  }

  private ByteString perhapsCorrupt(ByteString data) {
    if (data.isEmpty() || !corrupts.getAsBoolean()) {
      return data;
    }
    drive.hit(Probe.CHUNK_CORRUPTED);
    byte[] bytes = data.toByteArray();
    bytes[0] ^= 1;
    return ByteString.copyFrom(bytes);
  }

  private ByteString stagedBytes(CheckpointFile file) {
    return staged().stream()
        .filter(held -> held.file().equals(file))
        .map(StagedFile::bytes)
        .findAny()
        .orElse(ByteString.EMPTY);
  }

  private List<StagedFile> staged() {
    return drive.disk().image().staged;
  }
}
