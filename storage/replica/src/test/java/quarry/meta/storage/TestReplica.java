package quarry.meta.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;
import quarry.meta.storage.runs.RunOptions;

/** A replica's real storage, which copies checkpoints from another without a network. */
final class TestReplica implements AutoCloseable {
  /** Where {@link #create} leaves a store. */
  static final long INDEX = 7;

  static final StoreLimits SMALL_RUNS = new StoreLimits(1 << 20, 32 << 10, 100, 256, 0);

  private static final int CHUNK_BYTES = 64 << 10;

  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  final ReplicaStorage storage;
  final Checkpoints checkpoints;
  long bytesReceived;

  TestReplica(Path folder, boolean voter, Disk disk) throws IOException {
    storage =
        new ReplicaStorage(
            options(folder, voter),
            new ReplicaStorage.Host(Runnable::run, _ -> {}, failure::complete),
            disk);
    checkpoints = storage.checkpoints();
  }

  TestReplica(Path folder, boolean voter) throws IOException {
    this(folder, voter, CrashDisk.withoutSyncs());
  }

  /** Makes a voter that holds so many objects. */
  static TestReplica create(Path folder, int objects) throws IOException {
    return create(folder, objects, "");
  }

  static TestReplica create(Path folder, int objects, String keyEnding) throws IOException {
    ReplicaStorage.format(
        options(folder, true), store -> load(store, objects, keyEnding), CrashDisk.withoutSyncs());
    return new TestReplica(folder, true);
  }

  private static void load(OrderedStore store, int objects, String keyEnding) {
    Random random = new Random(objects);
    Loader loader = new Loader(store);
    for (int i = 0; i < objects; i++) {
      String name = Long.toString(random.nextLong(), 36);
      ObjectRecord.Builder object =
          ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8(name + keyEnding)).setEtag(name);
      loader.add(ByteString.copyFromUtf8("bucket"), object.setSize(i).setVersion(1).build());
    }
    StateMetadata stateMetadata =
        StateMetadata.newBuilder().setPosition(Position.newBuilder().setIndex(INDEX)).build();
    loader.finish(INDEX, stateMetadata.toByteArray());
  }

  private static StorageOptions options(Path folder, boolean voter) {
    Path marks = folder.resolveSibling(folder.getFileName() + "-marks");
    RunOptions runs = voter ? null : new RunOptions(1 << 20, SMALL_RUNS);
    return new StorageOptions(
        folder, "c", "node", voter, Logs.TINY, StoreOptions.SMALL, runs, marks);
  }

  CheckpointManifest checkpoint() {
    return Calls.result(done -> checkpoints.create(done));
  }

  /** Stages what it lacks of a checkpoint. */
  void download(TestReplica source, CheckpointManifest manifest) {
    download(source, manifest, new CompletableFuture<>());
  }

  private void download(
      TestReplica source, CheckpointManifest manifest, CompletableFuture<Throwable> stop) {
    List<Long> held = resultUnless(stop, done -> checkpoints.stage(manifest, done));
    for (int file = 0; file < held.size(); file++) {
      long size = manifest.getFiles(file).getSize();
      for (long at = held.get(file); at < size; at += CHUNK_BYTES) {
        ChunkRequest range =
            ChunkRequest.newBuilder()
                .setCheckpointId(manifest.getId())
                .setFile(file)
                .setOffset(at)
                .setLength((int) Math.min(CHUNK_BYTES, size - at))
                .build();
        ByteString data = Calls.result(done -> source.checkpoints.read(range, done));
        TestReplica.<Boolean>resultUnless(
            stop,
            done ->
                checkpoints.write(
                    range.getFile(), range.getOffset(), data, () -> done.accept(true)));
        bytesReceived += data.size();
      }
    }
  }

  boolean install() {
    return Calls.<Boolean>result(checkpoints::install);
  }

  boolean copyFrom(TestReplica source, CheckpointManifest manifest) {
    download(source, manifest);
    return install();
  }

  /** As {@link #copyFrom}, but throws as soon as this replica fails. */
  boolean copyUnlessItFails(TestReplica source, CheckpointManifest manifest) {
    download(source, manifest, failure);
    return TestReplica.<Boolean>resultUnless(failure, checkpoints::install);
  }

  private static <T> T resultUnless(CompletableFuture<Throwable> stop, Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ = stop.thenAccept(result::completeExceptionally);
    call.accept(result::complete);
    return Calls.await(result);
  }

  /** Every row of the live store, in hex. */
  List<String> rows() {
    return Calls.contents(storage.store());
  }

  @Override
  public void close() throws IOException {
    storage.close();
  }
}
