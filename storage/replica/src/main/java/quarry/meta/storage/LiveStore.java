package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.checkpoint.CheckpointedStore;
import quarry.meta.storage.checkpoint.StateFolder;
import quarry.meta.storage.log.ColdLog;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.Tables;
import quarry.meta.storage.runs.ListenerStore;
import quarry.meta.storage.runs.RunOptions;

/** The store that the state folder's pointer names, kept open across installs. */
final class LiveStore implements CheckpointedStore, AutoCloseable {
  private final Disk disk;
  private final StateFolder folder;
  private final SetAsideStores setAside;
  private final Path coldLog;
  private final StorageOptions options;
  private final ReplicaStorage.Host host;
  private final @Nullable PagePool pool;
  private final IntSupplier requiredLevel;
  private final long openedAt;
  private volatile DiskStore store;

  /** Returns where the new store stands. */
  static Position create(
      Disk disk, Path root, StorageOptions options, ReplicaStorage.Contents contents)
      throws IOException {
    Path first = StateFolder.create(disk, root, options.engine());
    RunOptions runs = options.runs();
    Position position;
    try (DiskStore store =
        runs == null
            ? RocksStore.create(first, options.store())
            : ListenerStore.create(first, runs.limits())) {
      contents.writeTo(store);
      store.flush();
      position = StateMetadata.parseFrom(Namespace.stateMetadataOf(store)).getPosition();
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
    disk.syncFolder(root);
    return position;
  }

  LiveStore(DataFolder data, StorageOptions options, ReplicaStorage.Host host) throws IOException {
    this.disk = data.disk();
    this.folder = new StateFolder(data.disk(), data.path(DataFolder.STATE), options.engine());
    if (options.engine() == Engine.ROCKSDB) {
      ManifestRepair.beforeOpening(data.disk(), folder, data.path(DataFolder.LOG));
    }
    this.setAside = new SetAsideStores(data, options.engine());
    this.coldLog = ColdLog.folderOf(data.path(DataFolder.LOG));
    this.options = options;
    this.host = host;
    this.requiredLevel = data::requiredLevel;
    this.pool = options.runs() == null ? null : new PagePool(options.runs().poolBytes());
    this.store = open(folder.live());
    try {
      this.openedAt =
          StateMetadata.parseFrom(Namespace.stateMetadataOf(store)).getPosition().getIndex();
    } catch (StoreException e) {
      store.close();
      throw DiskStore.asIoException(e);
    }
    startMerging();
  }

  /** Opens a checkpoint or a closed store of either engine for reading, and changes no file. */
  static DiskStore inspect(Path path) throws IOException {
    return ListenerStore.isIn(path) ? ListenerStore.inspect(path) : RocksStore.inspect(path);
  }

  @Nullable PagePool pool() {
    return pool;
  }

  StateFolder folder() {
    return folder;
  }

  DiskStore store() {
    return store;
  }

  /** About how much unfinished merges and flushes have written. Any thread. */
  long mergingBytes() {
    return Math.max(0, Disk.bytesIn(folder.live()) - store.finishedBytes());
  }

  @Override
  public long yieldingBytes() {
    return Disk.bytesIn(coldLog);
  }

  Set<String> fileNames() {
    String[] names = folder.live().toFile().list();
    return names == null ? Set.of() : Set.copyOf(Arrays.asList(names));
  }

  /** The index at which the store stood when it was first opened. */
  long openedAt() {
    return openedAt;
  }

  @Override
  public void checkpoint(Path target) throws IOException {
    store.checkpoint(disk.held(target));
  }

  @Override
  public void setAside(Position position) throws IOException {
    setAside.add(store, position);
  }

  @Override
  public void verifyTable(Path table) throws IOException {
    Tables.verify(table);
  }

  @Override
  public StateMetadata stateMetadataOf(Path checkpoint) throws IOException {
    try (DiskStore closed = inspect(checkpoint)) {
      return StateMetadata.parseFrom(Namespace.stateMetadataOf(closed));
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }

  @Override
  public StoreLimits runLimits() {
    return Objects.requireNonNull(options.runs()).limits();
  }

  @Override
  public void switchTo(Path next) throws IOException {
    DiskStore old = store;
    store = open(next);
    host.onInstalled().accept(store);
    old.close();
    // Only now has the pool room for the new store's pages.
    startMerging();
  }

  @Override
  public void close() {
    store.close();
    if (pool != null) {
      pool.close();
    }
  }

  private DiskStore open(Path path) throws IOException {
    Path held = disk.held(path);
    if (!ListenerStore.isIn(held)) {
      return RocksStore.open(held, options.store());
    }
    if (pool == null || options.runs() == null) {
      throw new DamagedDataException(
          path + " holds a listener's store, which this node cannot use");
    }
    return ListenerStore.open(held, pool, options.runs().limits());
  }

  private void startMerging() {
    if (store instanceof ListenerStore runs) {
      runs.followFormatLevel(requiredLevel);
      runs.startMerging(host.onFailure());
    }
  }
}
