package quarry.meta.storage.checkpoint;

import java.io.IOException;
import java.nio.file.Path;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.listenerstore.run.StoreLimits;

/** What copying a checkpoint needs from the store. Called on background threads. */
public interface CheckpointedStore {
  /** Makes a checkpoint in a new folder. Never runs at the same time as {@link #switchTo}. */
  void checkpoint(Path target) throws IOException;

  /** Durably keeps the store, which stands at a position, outside the state folder. */
  void setAside(Position position) throws IOException;

  /** Checks one of RocksDB's tables against its own checksums, and changes nothing. */
  void verifyTable(Path table) throws IOException;

  /** Reads where a checkpoint stands, and changes nothing. */
  StateMetadata stateMetadataOf(Path checkpoint) throws IOException;

  /** The sizes of the runs that a conversion writes. */
  default StoreLimits runLimits() {
    return StoreLimits.DEFAULT;
  }

  /** How much of the disk other files would give up for a copy. */
  default long yieldingBytes() {
    return 0;
  }

  /** Serves from another folder. On return the old one is closed. */
  void switchTo(Path folder) throws IOException;
}
