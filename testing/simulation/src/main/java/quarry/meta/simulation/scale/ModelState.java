package quarry.meta.simulation.scale;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.StateMachine;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.World;

/** A state machine that holds only its position, and whose checkpoints are files of zeros. */
final class ModelState implements StateMachine, Checkpoints {
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[1 << 20]);

  /** To flush and link a checkpoint, or to verify and open one. */
  private static final long CHECKPOINT_NANOS = 300 * World.MILLIS;

  /** A conversion on one core lets the other threads run this often. */
  private static final long SLICE_NANOS = 3 * World.MILLIS;

  /** A machine with several cores has this many to spare for a conversion. */
  private static final int SPARE_CORES = 2;

  /** Does one job at a time. */
  private final class Device {
    long bytesPerSecond = 500_000_000;
    long freeAt;

    void transfer(long bytes, Runnable done) {
      freeAt = Math.max(freeAt, world.now()) + bytes * World.SECONDS / bytesPerSecond;
      process.after(freeAt - world.now(), done);
    }
  }

  private final StoreSize store;
  private final Engine engine;
  private final Machines machine;
  private final Device reader = new Device();
  private final Device writer = new Device();
  private final World world;
  private final SimProcess process;
  private final LongConsumer onWork;
  private StateMetadata opened = StateMetadata.getDefaultInstance();
  private StateMetadata applied = opened;
  private CheckpointManifest staged = CheckpointManifest.getDefaultInstance();
  private long stagedBytes;
  private long writtenBytes;
  private boolean hasConverted;
  private long applierFreeAt;
  private long applyNanosPerWrite = Model.APPLY_NANOS_PER_WRITE;
  private long coldNanos;
  private long warmAt;

  ModelState(
      World world,
      SimProcess process,
      StoreSize store,
      boolean voter,
      Machines machine,
      LongConsumer onWork) {
    this.store = store;
    this.engine = voter ? Engine.ROCKSDB : Engine.RUNS;
    this.machine = machine;
    this.onWork = onWork;
    this.world = world;
    this.process = process;
  }

  void limitReads(long bytesPerSecond) {
    reader.bytesPerSecond = bytesPerSecond;
  }

  void limitWrites(long bytesPerSecond) {
    writer.bytesPerSecond = bytesPerSecond;
  }

  void setApplyNanosPerWrite(long nanos) {
    applyNanosPerWrite = nanos;
  }

  /** For so long after it installs a checkpoint, it applies at half the rate of the writes. */
  void startColdFor(long nanos) {
    coldNanos = nanos;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  boolean hasConverted() {
    return hasConverted;
  }

  @Override
  public StateMetadata stateMetadata() {
    return opened;
  }

  @Override
  public void apply(List<Entry> entries, StateMetadata after, Runnable done) {
    long writes = (long) entries.size() * store.writesPerEntry();
    long workNanos = applyNanosPerWrite * writes;
    long coldWaitNanos = world.now() < warmAt ? 2 * World.SECONDS / Model.WRITES_PER_SECOND : 0;
    onWork.accept(workNanos + Model.APPLY_STEP_NANOS);
    applierFreeAt =
        Math.max(applierFreeAt, world.now()) + Math.max(workNanos, coldWaitNanos * writes);
    process.after(
        applierFreeAt - world.now(),
        () -> {
          applied = after;
          done.run();
        });
  }

  @Override
  public long flushedIndex() {
    return applied.getPosition().getIndex();
  }

  @Override
  public void requestFlush() {}

  /** The model has no rows to keep. */
  @Override
  public void setAside(Position position, Runnable done) {
    done.run();
  }

  @Override
  public void create(Consumer<CheckpointManifest> done) {
    CheckpointManifest manifest = describe(engine);
    process.after(CHECKPOINT_NANOS, () -> done.accept(manifest));
  }

  @Override
  public int convertingCores() {
    return machine.oneCore() ? 1 : 2 * SPARE_CORES;
  }

  @Override
  public void createRuns(Consumer<Optional<CheckpointManifest>> done) {
    Optional<CheckpointManifest> runs = Optional.of(describe(Engine.RUNS));
    process.after(CHECKPOINT_NANOS, () -> convert(store.convertNanos(), () -> done.accept(runs)));
  }

  /** The model's conversions never hang. */
  @Override
  public long convertedBytes() {
    return hasConverted ? world.now() : 0;
  }

  @Override
  public void dropStore() {
    throw new IllegalStateException("the model's disks never fill");
  }

  private CheckpointManifest describe(Engine files) {
    long bytes = files == Engine.RUNS ? store.runBytes() : store.tableBytes();
    return CheckpointManifest.newBuilder()
        .setId(world.dice().fork().nextLong())
        .setEngine(files)
        .setStateMetadata(applied)
        .addFiles(CheckpointFile.newBuilder().setName("zeros").setSize(bytes))
        .build();
  }

  @Override
  public void read(ChunkRequest range, Consumer<ByteString> done) {
    reader.transfer(range.getLength(), () -> done.accept(ZEROS.substring(0, range.getLength())));
  }

  @Override
  public void release(long checkpointId) {}

  @Override
  public void stage(CheckpointManifest manifest, Consumer<List<Long>> done) {
    writer.transfer(
        1,
        () -> {
          stagedBytes = manifest.getId() == staged.getId() ? stagedBytes : 0;
          staged = manifest;
          done.accept(List.of(stagedBytes));
        });
  }

  @Override
  public void write(int file, long offset, ByteString data, Runnable done) {
    onWork.accept(data.size() * store.receiveByteNanos());
    writer.transfer(
        data.size(),
        () -> {
          stagedBytes += data.size();
          writtenBytes += data.size();
          done.run();
        });
  }

  @Override
  public boolean converts(CheckpointManifest manifest) {
    return manifest.getEngine() != engine && store.convertNanos() > 0;
  }

  @Override
  public void install(Consumer<Boolean> done) {
    Runnable open =
        () -> {
          opened = staged.getStateMetadata();
          applied = opened;
          warmAt = world.now() + coldNanos;
          done.accept(true);
        };
    process.after(
        CHECKPOINT_NANOS, converts(staged) ? () -> convert(store.convertNanos(), open) : open);
  }

  private void convert(long leftNanos, Runnable done) {
    hasConverted = true;
    if (machine.oneCore() && leftNanos > SLICE_NANOS) {
      onWork.accept(SLICE_NANOS);
      process.after(SLICE_NANOS, () -> convert(leftNanos - SLICE_NANOS, done));
    } else {
      process.after(leftNanos / SPARE_CORES, done);
    }
  }
}
