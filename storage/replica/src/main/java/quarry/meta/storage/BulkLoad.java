package quarry.meta.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.files.Parallel;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.namespace.BulkSource;
import quarry.meta.storage.bulk.StoreBuilder;
import quarry.meta.storage.bulk.StoreFiles;
import quarry.meta.storage.checkpoint.StateFolder;
import quarry.meta.storage.rocks.NewTables;
import quarry.meta.storage.rocks.Tables;
import quarry.meta.storage.runs.Ageing;
import quarry.meta.storage.runs.NewRuns;
import quarry.meta.storage.runs.RunOptions;

/**
 * Creates the data folders of a new cluster's voters and listeners, already filled. Each kind of
 * store is built once, and passed on to the other folders. No folder opens before all are filled
 * and read back.
 */
public final class BulkLoad {
  /** How further nodes get a store's files. */
  public enum Sharing {
    COPIES,
    /** Takes no time and no room, but one bad sector then harms every node. Only for test data. */
    HARD_LINKS
  }

  private final List<NewFolder> folders = new ArrayList<>();
  private final Sharing sharing;

  private BulkLoad(Sharing sharing) {
    this.sharing = sharing;
  }

  public static StoreBuilder.Built run(
      List<StorageOptions> nodes, BulkSource source, Sharing sharing) throws IOException {
    return run(nodes, source, sharing, new Disk());
  }

  static StoreBuilder.Built run(
      List<StorageOptions> nodes, BulkSource source, Sharing sharing, Disk machine)
      throws IOException {
    BulkLoad load = new BulkLoad(sharing);
    try {
      for (StorageOptions node : nodes) {
        load.folders.add(new NewFolder(machine, node));
      }
      StoreBuilder.Built built = load.fillOrTidy(source);
      for (NewFolder folder : load.folders) {
        folder.finish(built.position());
      }
      for (NewFolder folder : load.folders) {
        folder.keep();
      }
      return built;
    } finally {
      for (NewFolder folder : load.folders) {
        folder.close();
      }
    }
  }

  /** Lets the next load replace a listener's folder. */
  public static void discardListener(StorageOptions options) throws IOException {
    try (DataFolder folder = new DataFolder(new Disk(), options)) {
      folder.beginCreating();
    }
  }

  private StoreBuilder.Built fillOrTidy(BulkSource source) throws IOException {
    try {
      return fill(source);
    } catch (IOException | RuntimeException e) {
      for (NewFolder folder : folders) {
        try {
          folder.discardState();
        } catch (IOException alsoFailed) {
          e.addSuppressed(alsoFailed);
        }
      }
      throw e;
    }
  }

  private StoreBuilder.Built fill(BulkSource source) throws IOException {
    List<Path> stores = new ArrayList<>();
    Map<Engine, Path> originals = new EnumMap<>(Engine.class);
    List<StoreFiles> writers = new ArrayList<>();
    for (NewFolder folder : folders) {
      Path store = StateFolder.create(folder.disk(), folder.begin(), folder.options.engine());
      folder.disk().createFolder(store);
      stores.add(store);
      if (originals.putIfAbsent(folder.options.engine(), store) == null) {
        RunOptions runs = folder.options.runs();
        writers.add(runs == null ? new NewTables(store) : new NewRuns(store, runs.limits()));
      }
    }
    StoreBuilder.Built built = StoreBuilder.build(source, writers);
    for (int i = 0; i < folders.size(); i++) {
      NewFolder folder = folders.get(i);
      Path original = requireNonNull(originals.get(folder.options.engine()));
      Path store = stores.get(i);
      RunOptions runs = folder.options.runs();
      if (!store.equals(original)) {
        List<Path> files = Disk.list(original);
        Parallel.run(files.size(), file -> passOn(files.get(file), store, folder.disk()));
      } else if (runs != null) {
        Ageing.apply(source, store, runs);
      }
      folder.disk().syncFolder(store);
    }
    for (Map.Entry<Engine, Path> original : originals.entrySet()) {
      ReadBack readBack = new ReadBack(original.getValue(), built.position());
      for (int i = 0; i < folders.size(); i++) {
        if (folders.get(i).options.engine() == original.getKey()
            && (sharing == Sharing.COPIES || stores.get(i).equals(original.getValue()))) {
          readBack.require(stores.get(i));
        }
      }
    }
    return built;
  }

  private void passOn(Path file, Path store, Disk disk) throws IOException {
    String name = file.getFileName().toString();
    if (sharing == Sharing.HARD_LINKS
        && (Tables.isTable(name) || name.endsWith(RunSummary.SUFFIX))) {
      Files.createLink(store.resolve(name), file);
    } else {
      disk.write(store.resolve(name), out -> Files.copy(file, out));
    }
  }
}
