package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.meta.protocol.wire.Change;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * A counted blob is announced free exactly once, by the entry that takes its last record, or for a
 * part in the end. A reader that knows nothing of shared blobs never sees a record go whose blob is
 * still held.
 */
final class FreedBlobs {
  private static final String NAME = "freed blobs";

  private final World world;
  private final Set<ByteString> counted = new HashSet<>();
  private final Set<ByteString> freed = new HashSet<>();

  FreedBlobs(World world) {
    this.world = world;
  }

  void onCommitted(History.Step step) {
    Set<ByteString> dropped = new HashSet<>();
    for (int i = 0; i < step.changes().size(); i++) {
      Change change = step.changes().get(i);
      History.Contents after = step.stages().get(i + 1);
      Violation.unless(
          !freed.contains(change.getAfter().getLocation()),
          NAME,
          () -> change + " names a free blob");
      if (after.config(change.getBucket()).getCountBlobs()) {
        dropped.add(change.getBefore().getLocation());
        after.blobsIn(change.getBucket()).forEach(counted::add);
      }
      if (change.getKind() == Change.Kind.OBJECT
          && change.getAfter().getPartCount() > 0
          && change.getKey().toStringUtf8().startsWith("copy")) {
        world.hit(Probe.PARTS_SHARED, "history");
      }
      for (ByteString blob : change.getFreesList()) {
        world.hit(
            switch (change.getKind()) {
              case OBJECT -> Probe.BLOB_FREED;
              case OLD_VERSION -> Probe.OLD_VERSIONS_BLOB_FREED;
              default -> Probe.PART_FREED;
            },
            "history");
        Violation.unless(
            counted.contains(blob) && !after.holds(blob) && freed.add(blob),
            NAME,
            () -> change + " frees a blob that is held, uncounted or already free");
      }
    }
    for (ByteString blob : dropped) {
      Violation.unless(
          blob.isEmpty() || freed.contains(blob) || step.stages().getLast().holds(blob),
          NAME,
          () -> blob + " has leaked");
    }
  }

  boolean hasFreedAllBut(History.Contents held) {
    return counted.stream().allMatch(blob -> freed.contains(blob) || held.holds(blob));
  }

  /** Takes an entry's changes as a reader without the object model got them. */
  static void checkOldReader(List<Change> seen, History.Step step) {
    for (Change change : seen) {
      ByteString blob = change.getBefore().getLocation();
      boolean isKept = seen.stream().anyMatch(other -> other.getAfter().getLocation().equals(blob));
      Violation.unless(
          blob.isEmpty()
              || isKept
              || !change.getMovedTo().isEmpty()
              || !step.stages().getLast().holds(blob),
          NAME,
          () -> "an old collector would free a live blob after " + change);
    }
  }
}
