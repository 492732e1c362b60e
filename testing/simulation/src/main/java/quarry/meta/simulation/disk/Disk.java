package quarry.meta.simulation.disk;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Recovery;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** A machine's disk, its start mark, and the harm that can be done to both while no node runs. */
public final class Disk {
  private static final long USUAL_PLACE = 1;
  private static final long MISTYPED_PLACE = 2;

  /** A folder and its mark, on a machine that no longer runs the voter. */
  public static final class LeftBehind {
    private final DiskImage image;
    private final Recovery.@Nullable Stamp mark;

    private LeftBehind(DiskImage image, Recovery.@Nullable Stamp mark) {
      this.image = image;
      this.mark = mark;
    }
  }

  private final World world;
  private final String owner;
  private DiskImage image = new DiskImage();
  private long place = USUAL_PLACE;
  private Recovery.@Nullable Stamp mark;

  /** Whether the mark may follow writes, which it must not for a start id that is in doubt. */
  private boolean marking;

  /** A freshly formatted disk. */
  public Disk(World world, String owner) {
    this.world = world;
    this.owner = owner;
    this.mark = stamp();
  }

  public VoterState voterState() {
    return image.voter;
  }

  public long lastIndex() {
    return image.log.lastIndex();
  }

  /** Whether it holds a committed entry, given by index and hash, or has trimmed it away. */
  public boolean holds(long index, long hash) {
    return index < image.log.base().getIndex()
        || (index <= lastIndex() && image.log.positionAt(index).getHash() == hash);
  }

  /** Takes a copy, as a volume snapshot would. */
  public DiskImage copy() {
    return image.copy();
  }

  /** Puts back a copy at the usual path, and returns whether that lost any write. */
  public boolean restore(DiskImage copy) {
    Recovery.Stamp before = stamp();
    image = copy.copy();
    place = USUAL_PLACE;
    return !before.equals(stamp());
  }

  /** Starts on an empty folder: another path, or the usual one with its volume not mounted. */
  public void mistakeFolder(boolean samePath) {
    wipe();
    place = samePath ? USUAL_PLACE : MISTYPED_PLACE;
  }

  /** Moves the folder to a machine that has no mark, or returns to one that was left. */
  public LeftBehind moveTo(@Nullable LeftBehind other) {
    LeftBehind left = new LeftBehind(image.copy(), mark);
    image = other == null ? image : other.image;
    mark = other == null ? null : other.mark;
    return left;
  }

  public void wipe() {
    image = new DiskImage();
    image.lossRecorded = true;
  }

  /** Ruins an entry, for which the node discards its whole log, and perhaps the term and vote. */
  public void damageLog() {
    if (world.dice().chance(0.3)) {
      image.voter = VoterState.getDefaultInstance();
    }
    discardLog();
  }

  /** Deletes the oldest files of the log, as someone short of space might. */
  public void deleteOldLog() {
    Dice dice = world.dice();
    image.log.dropUpTo(image.log.base().getIndex() + dice.between(0, image.log.entries().size()));
  }

  /** Ruins the namespace, which the node then discards. */
  public void damageState() {
    image.state = new MemoryStore();
    image.runs = null;
    image.converting = null;
  }

  /** The mark is in memory, which a power cut clears. */
  public void loseMark() {
    mark = null;
  }

  /** Judges the disk as a starting node does. */
  VoterStore.Disk open() {
    long storeIndex = image.storeIndex();
    if (!image.log.isKeptBeside(storeIndex)) {
      world.hit(Probe.LOG_DISCARDED, owner);
      discardLog();
    }
    VoterStore.Disk verdict = Recovery.judge(stamp(), mark);
    if (verdict == VoterStore.Disk.LOST && !image.lossRecorded) {
      world.hit(Probe.DISK_BEHIND_ITS_MARK, owner);
      image.lossRecorded = true;
    }
    marking = verdict == VoterStore.Disk.CURRENT && !image.lossRecorded;
    if (marking) {
      // Writes that survived a crash unsynced can now be acknowledged.
      synced();
    } else {
      image.voter = image.voter.toBuilder().setVerified(false).build();
    }
    return image.lossRecorded ? VoterStore.Disk.LOST : verdict;
  }

  DiskImage image() {
    return image;
  }

  void write(VoterState state) {
    image.voter = state;
    image.lossRecorded = false;
    image.stateCounter++;
  }

  void voterStateSynced() {
    marking = true;
    mark = stamp();
  }

  void synced() {
    image.logCounter++;
    if (marking) {
      mark = stamp();
    }
  }

  private void discardLog() {
    image.log = new LogContents();
    image.logCounter = 0;
    image.lossRecorded = true;
  }

  private Recovery.Stamp stamp() {
    return new Recovery.Stamp(
        place, image.voter.getStartId(), image.stateCounter, image.logCounter);
  }
}
