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
 */
public record StorageOptions(
    Path folder,
    String clusterId,
    String nodeId,
    boolean voter,
    LogOptions log,
    StoreOptions store,
    @Nullable RunOptions runs,
    Path markFolder) {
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
    return clusterId.replaceAll("[^\\w.-]", "_") + "." + nodeId + ".mark";
  }
}
