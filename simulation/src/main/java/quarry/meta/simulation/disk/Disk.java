package quarry.meta.simulation.disk;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** A machine's disk, its start mark, and the harm that can be done to both while no node runs. */
public final class Disk {
  private record Mark(ByteString startId, long writes) {}

  private final World world;
  private final String owner;
  private DiskImage image = new DiskImage();
  private @Nullable Mark mark;

  /** Whether the mark may follow writes, which it must not for a start id that is in doubt. */
  private boolean marking;

  /** A freshly formatted disk. */
  public Disk(World world, String owner) {
    this.world = world;
    this.owner = owner;
  }

  public VoterState voterState() {
    return image.voter;
  }

  public long lastIndex() {
    return image.log.lastIndex();
  }

  /** Takes a copy, as a backup tool or a volume snapshot would. */
  public DiskImage copy() {
    return image.copy();
  }

  /** Puts back a copy, and returns whether that lost any write. */
  public boolean restore(DiskImage copy) {
    boolean older = copy.writes != image.writes || !copy.voter.equals(image.voter);
    image = copy.copy();
    return older;
  }

  public void wipe() {
    image = new DiskImage();
    image.visiblyLost = true;
  }

  /** Ruins the log from some entry on, and perhaps the term and vote. */
  public void damageLog() {
    long base = image.log.base().getIndex();
    image.log.truncateAfter(base + world.dice().between(0, image.log.entries().size()));
    if (world.dice().chance(0.3)) {
      image.voter = VoterState.getDefaultInstance();
    }
    image.visiblyLost = true;
  }

  /** Ruins the namespace, which the node then discards, keeping its log and its standing. */
  public void damageState() {
    image.state = new MemoryStore();
  }

  /** The mark is in memory, which a power cut clears. */
  public void loseMark() {
    mark = null;
  }

  /** Judges the disk by its mark, as a starting node does. */
  VoterStore.Disk open() {
    if (mark != null && image.writes < mark.writes() && !image.visiblyLost) {
      world.hit(Probe.DISK_BEHIND_ITS_MARK, owner);
      image.visiblyLost = true;
    }
    marking = !image.visiblyLost && mark != null && mark.startId().equals(image.voter.getStartId());
    if (marking) {
      // Writes that survived a crash unsynced can now be acknowledged.
      synced();
      return VoterStore.Disk.CURRENT;
    }
    return image.visiblyLost ? VoterStore.Disk.LOST : VoterStore.Disk.UNPROVEN;
  }

  DiskImage image() {
    return image;
  }

  void write(VoterState state) {
    image.voter = state;
    image.visiblyLost = false;
    image.writes++;
  }

  void voterStateSynced() {
    marking = true;
    synced();
  }

  void synced() {
    image.writes++;
    if (marking) {
      mark = new Mark(image.voter.getStartId(), image.writes);
    }
  }
}
