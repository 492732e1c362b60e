package quarry.meta.simulation.disk;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.raft.Recovery;
import quarry.meta.consensus.raft.Recovery.Evidence;
import quarry.meta.consensus.raft.Recovery.LogPoint;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.OrderedStore;

/** Everything that is durable on one disk. */
public final class DiskImage {
  /** The leading bytes of a checkpoint's file, as far as they have been received. */
  record StagedFile(CheckpointFile file, ByteString bytes) {}

  LogContents log = new LogContents();
  VoterState voter = VoterState.getDefaultInstance();
  MemoryStore state = new MemoryStore();

  /** A listener's store, which takes the place of {@link #state} once it has been made. */
  @Nullable MemoryFolder runs;

  /** A listener's: rows in RocksDB, which will replace its store once they are converted. */
  @Nullable MemoryStore converting;

  /** A listener's store has been found to be of another log than the voters'. */
  boolean diverged;

  /** Where each store stood that a listener has set aside. */
  final Set<Position> setAside = new LinkedHashSet<>();

  List<StagedFile> staged = new ArrayList<>();

  /** Where each of the log's segments ends. As on a real disk, each opening begins one. */
  List<LogPoint> segments = new ArrayList<>();

  long stateCounter;

  /** The voter's state says that something is missing. */
  boolean lossRecorded;

  /** The log's own note of the state counter at which it took the place of a lost one, or 0. */
  long logReplacedAt;

  /** What a tool that copies file by file may make of a node that is running. */
  public static DiskImage mix(DiskImage ofLog, DiskImage ofVoter, DiskImage ofState) {
    DiskImage mixed = ofVoter.copy();
    mixed.log = ofLog.log.copy();
    mixed.logReplacedAt = ofLog.logReplacedAt;
    mixed.segments = new ArrayList<>(ofLog.segments);
    mixed.copyStateOf(ofState);
    return mixed;
  }

  public List<Position> storesSetAside() {
    return List.copyOf(setAside);
  }

  public boolean wasVerified() {
    return voter.getVerified();
  }

  LogPoint logEnd() {
    return segments.isEmpty() ? new LogPoint(0, Recovery.UNKNOWN_SALT) : segments.getLast();
  }

  void beginSegment(long salt) {
    segments.add(new LogPoint((segments.size() + 1L) << Integer.SIZE, salt));
  }

  /** A disk that is never judged, as in the scale study, has begun none. */
  void extendSegment() {
    if (!segments.isEmpty()) {
      LogPoint end = segments.removeLast();
      segments.add(new LogPoint(end.counter() + 1, end.salt()));
    }
  }

  Evidence evidenceOf(LogPoint point) {
    return segments.stream()
            .anyMatch(end -> end.salt() == point.salt() && end.counter() >= point.counter())
        ? Evidence.HOLDS
        : Evidence.LACKS;
  }

  /** The index at which its store would open. */
  long storeIndex() {
    if (converting != null) {
      return SimState.stateMetadataOf(converting).getPosition().getIndex();
    }
    try (OrderedStore store = runs == null ? state : RunStore.openReadOnly(runs)) {
      return SimState.stateMetadataOf(store).getPosition().getIndex();
    }
  }

  private void copyStateOf(DiskImage other) {
    state = other.state.copy();
    converting = other.converting;
    diverged = other.diverged;
    runs = other.runs == null ? null : other.runs.copy();
  }

  DiskImage copy() {
    DiskImage copy = new DiskImage();
    copy.log = log.copy();
    copy.voter = voter;
    copy.setAside.addAll(setAside);
    copy.copyStateOf(this);
    copy.staged = new ArrayList<>(staged);
    copy.segments = new ArrayList<>(segments);
    copy.stateCounter = stateCounter;
    copy.logReplacedAt = logReplacedAt;
    copy.lossRecorded = lossRecorded;
    return copy;
  }
}
