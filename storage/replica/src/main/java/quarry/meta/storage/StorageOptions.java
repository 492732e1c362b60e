package quarry.meta.storage;

import com.sun.security.auth.module.UnixSystem;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.storage.log.LogOptions;
import quarry.meta.storage.rocks.StoreOptions;
import quarry.meta.storage.runs.RunOptions;

/**
 * Whose data folder to open, and with what sizes.
 *
 * @param runs null unless the node keeps its rows in the listeners' store
 * @param markFolder where a voter keeps its start mark; must be lost when the machine restarts
 * @param watermarkFile where a voter keeps its watermark, outside the data folder; null for nowhere
 * @param votersAdded what the configuration records, for a folder that is being created
 */
public record StorageOptions(
    Path folder,
    String clusterId,
    String nodeId,
    boolean voter,
    LogOptions log,
    StoreOptions store,
    @Nullable RunOptions runs,
    Path markFolder,
    @Nullable Path watermarkFile,
    int votersAdded) {
  /** For a folder that is not opened from a configuration file. */
  public StorageOptions(
      Path folder,
      String clusterId,
      String nodeId,
      boolean voter,
      LogOptions log,
      StoreOptions store,
      @Nullable RunOptions runs,
      Path markFolder) {
    this(folder, clusterId, nodeId, voter, log, store, runs, markFolder, null, 0);
  }

  /** These options, for a voter that keeps its watermark in a folder. */
  public StorageOptions withWatermarkIn(Path watermarkFolder) {
    Path file = watermarkFolder.resolve(fileName(clusterId, nodeId) + ".watermark");
    return new StorageOptions(
        folder, clusterId, nodeId, voter, log, store, runs, markFolder, file, votersAdded);
  }

  public StorageOptions withVotersAdded(int count) {
    return new StorageOptions(
        folder, clusterId, nodeId, voter, log, store, runs, markFolder, watermarkFile, count);
  }

  Engine engine() {
    return runs == null ? Engine.ROCKSDB : Engine.RUNS;
  }

  /** The usual place for start marks: this user's folder on tmpfs. */
  public static Path defaultMarkFolder() {
    UnixSystem user = new UnixSystem();
    // A container's user id may have no name.
    return Path.of(
        "/dev/shm",
        "quarry-meta-" + Objects.requireNonNullElse(user.getUsername(), "" + user.getUid()));
  }

  /** The name of a voter's mark within the mark folder. */
  public static String markName(String clusterId, String nodeId) {
    return fileName(clusterId, nodeId) + ".mark";
  }

  /** The name of a voter's {@link ClockFile} within the mark folder. */
  public static String clockName(String clusterId, String nodeId) {
    return fileName(clusterId, nodeId) + ".clock";
  }

  Path clockFile() {
    return markFolder.resolve(clockName(clusterId, nodeId));
  }

  private static String fileName(String clusterId, String nodeId) {
    return clusterId.replaceAll("[^\\w.-]", "_") + "." + nodeId;
  }
}
