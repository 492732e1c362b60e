package quarry.meta.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Position;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.log.FileLog;
import quarry.meta.storage.state.FileVoterStore;
import quarry.meta.storage.state.StartMark;
import quarry.meta.storage.state.WatermarkFile;

/**
 * The data folder of a new cluster's node, locked while it is made. It opens only once finished.
 */
final class NewFolder implements Closeable {
  final StorageOptions options;
  private final DataFolder folder;

  /** Null for a listener. */
  private @Nullable StartMark mark;

  /** Refuses a folder that holds a replica, and a voter that has run. */
  NewFolder(Disk machine, StorageOptions options) throws IOException {
    this.options = options;
    this.folder = new DataFolder(machine, options);
    try {
      this.mark = options.voter() ? ReplicaStorage.openMark(machine, options) : null;
      requireNew();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  Disk disk() {
    return folder.disk();
  }

  /** Deletes what an earlier attempt left, and returns where the state folder must be made. */
  Path begin() throws IOException {
    folder.beginCreating();
    discardState();
    return newState();
  }

  void discardState() throws IOException {
    Disk.deleteTree(disk().held(newState()));
  }

  /** Takes the position of the store, which must be durable. */
  void finish(Position start) throws IOException {
    disk().rename(newState(), folder.path(DataFolder.STATE));
    // With a log that began at 0, a store that was lost would pass for an empty one.
    folder.create(DataFolder.LOG, path -> FileLog.create(disk(), path, start));
    if (mark != null) {
      FileVoterStore.create(
          disk(),
          folder.path(DataFolder.VOTER),
          mark,
          options.votersAdded(),
          new WatermarkFile(disk(), options.watermarkFile()));
    }
    folder.writeIdentity(FormatLevel.NEWEST);
  }

  /** Until this, or a node's start, a repeat of the command may replace the finished folder. */
  void keep() throws IOException {
    folder.forgetCreating();
  }

  @Override
  public void close() throws IOException {
    try (folder) {
      if (mark != null) {
        mark.close();
      }
    }
  }

  private Path newState() {
    return folder.path(DataFolder.STATE + ".new");
  }

  private void requireNew() throws IOException {
    if (mark == null) {
      if (folder.holdsReplica()) {
        throw new UnusableFolderException(
            options.folder() + " already holds a replica. To replace it, empty the folder");
      }
      return;
    }
    if (folder.holdsReplica()) {
      boolean unused = !mark.hasRun() && FileVoterStore.isUnused(folder.path(DataFolder.VOTER));
      throw new UnusableFolderException(
          options.folder()
              + " already holds a replica, so there is nothing to create. "
              + (unused
                  ? "It has never run: to replace it, empty the folder and run this again"
                  : "To go on with it, start the node. " + describeStartingOver(options)));
    }
    if (mark.hasRun()) {
      throw new UnusableFolderException(
          options.nodeId()
              + " has run before. If most of its cluster's voters still run, start the node"
              + " without creating it, and it will catch up. "
              + describeStartingOver(options));
    }
  }

  private static String describeStartingOver(StorageOptions options) {
    Path mark =
        options
            .markFolder()
            .resolve(StorageOptions.markName(options.clusterId(), options.nodeId()));
    return "To give that cluster up and begin again, stop all of its voters, and on each move the"
        + " data folder away and delete the start mark, which here is "
        + mark;
  }
}
