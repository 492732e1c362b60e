package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import quarry.meta.consensus.wire.Basis;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.Tables;
import quarry.meta.storage.snapshot.LiveState;
import quarry.meta.storage.snapshot.StateFolder;

/** The RocksDB store that the state folder's pointer names, kept open across installs. */
final class LiveStore implements LiveState, AutoCloseable {
  private final StateFolder folder;
  private final StorageOptions options;
  private final Consumer<RocksStore> onInstalled;
  private final long openedAt;
  private volatile RocksStore store;

  static void create(Disk disk, Path root, StorageOptions options, ReplicaStorage.Contents contents)
      throws IOException {
    Path first = StateFolder.create(disk, root);
    try (RocksStore store = RocksStore.create(first, options.store())) {
      contents.writeTo(store);
      store.flush();
    } catch (StoreException e) {
      throw RocksStore.asIoException(e);
    }
    disk.syncFolder(root);
  }

  LiveStore(Disk disk, Path root, StorageOptions options, Consumer<RocksStore> onInstalled)
      throws IOException {
    this.folder = new StateFolder(disk, root);
    this.options = options;
    this.onInstalled = onInstalled;
    this.store = open(folder.live());
    try {
      this.openedAt = Basis.parseFrom(Namespace.basisOf(store)).getPosition().getIndex();
    } catch (StoreException e) {
      store.close();
      throw RocksStore.asIoException(e);
    }
  }

  StateFolder folder() {
    return folder;
  }

  RocksStore store() {
    return store;
  }

  /** The index at which the store stood when it was first opened. */
  long openedAt() {
    return openedAt;
  }

  @Override
  public void checkpoint(Path target) throws IOException {
    store.checkpoint(target);
  }

  @Override
  public void verifyTable(Path table) throws IOException {
    Tables.verify(table);
  }

  @Override
  public Basis basisOf(Path checkpoint) throws IOException {
    return Basis.parseFrom(RocksStore.readBasis(checkpoint));
  }

  @Override
  public void switchTo(Path next) throws IOException {
    RocksStore old = store;
    double nextShare = (double) RocksStore.readIndexBytes(next) / options.store().indexBytes();
    if (old.indexShare() + nextShare > 1) {
      // The pointer already names the new store, so the node opens that one next.
      throw new IOException("the indexes of two stores do not fit in memory together");
    }
    store = open(next);
    onInstalled.accept(store);
    old.close();
  }

  @Override
  public void close() {
    store.close();
  }

  private RocksStore open(Path path) throws IOException {
    return RocksStore.open(path, options.store());
  }
}
