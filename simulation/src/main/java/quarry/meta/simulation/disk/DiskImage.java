package quarry.meta.simulation.disk;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.consensus.wire.SnapshotFile;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.namespace.store.MemoryStore;

/** Everything that is durable on one disk. */
public final class DiskImage {
  /** The leading bytes of a checkpoint's file, as far as they have been received. */
  record StagedFile(SnapshotFile file, ByteString bytes) {}

  LogContents log = new LogContents();
  VoterState voter = VoterState.getDefaultInstance();
  MemoryStore state = new MemoryStore();
  List<StagedFile> staged = new ArrayList<>();

  /** Counts the durable writes to the log and the voter's state. */
  long writes;

  /** Whether opening it shows that something is missing. */
  boolean visiblyLost;

  DiskImage copy() {
    DiskImage copy = new DiskImage();
    copy.log = log.copy();
    copy.voter = voter;
    copy.state = state.copy();
    copy.staged = new ArrayList<>(staged);
    copy.writes = writes;
    copy.visiblyLost = visiblyLost;
    return copy;
  }
}
