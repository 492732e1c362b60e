package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Path;
import quarry.meta.storage.state.FileVoterStore;
import quarry.meta.storage.state.ReplacedLogNote;
import quarry.meta.storage.state.StartMark;
import quarry.meta.storage.state.WatermarkFile;

/**
 * Creates the folder of a new cluster's voter. An attempt that was cut short can be repeated, but
 * nothing of a voter that has run is ever replaced: it would forget its votes and its entries.
 */
public final class NewVoter {
  private NewVoter() {}

  /** Lets the next creation replace a finished folder, if no voter has ever run on it. */
  public static void discardIfUnused(StorageOptions options) throws IOException {
    try (DataFolder folder = new DataFolder(new Disk(), options)) {
      if (FileVoterStore.isUnused(folder.path(DataFolder.VOTER))) {
        folder.beginCreating();
      }
    }
  }

  /**
   * Makes a founder of a voter that was started on an empty folder, and so counts as having lost
   * its data. One file's replacement does it, so a crash leaves a folder that opens. Returns false,
   * and changes nothing, if the voter has since voted or heard from a leader.
   */
  public static boolean foundIfEmpty(StorageOptions options) throws IOException {
    Disk machine = new Disk();
    try (DataFolder folder = new DataFolder(machine, options);
        StartMark mark = ReplicaStorage.openMark(machine, options)) {
      Path voter = folder.path(DataFolder.VOTER);
      if (FileVoterStore.hasSeenATerm(voter)) {
        return false;
      }
      folder.finishCreating();
      ReplacedLogNote.delete(folder.disk(), folder.path(DataFolder.LOG));
      FileVoterStore.create(
          folder.disk(),
          voter,
          mark,
          options.votersAdded(),
          new WatermarkFile(machine, options.watermarkFile()));
      return true;
    }
  }

  static void create(StorageOptions options, ReplicaStorage.Contents contents, Disk machine)
      throws IOException {
    try (NewFolder folder = new NewFolder(machine, options)) {
      folder.finish(LiveStore.create(folder.disk(), folder.begin(), options, contents));
      folder.keep();
    }
  }
}
