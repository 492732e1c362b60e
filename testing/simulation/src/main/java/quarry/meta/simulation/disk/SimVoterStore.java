package quarry.meta.simulation.disk;

import java.util.ArrayDeque;
import java.util.Queue;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.WorkQueue;

/** A voter's term and vote. They reach the disk in no fixed order with the log. */
public final class SimVoterStore implements VoterStore {
  private final Drive drive;
  private final VoterStore.Disk found;
  private final VoterState initial;
  private final WorkQueue writer;
  private final Queue<VoterState> unsynced = new ArrayDeque<>();

  public SimVoterStore(Drive drive) {
    this.drive = drive;
    this.found = drive.disk().open();
    this.initial = drive.disk().voterState();
    this.writer = drive.queue(1.5);
  }

  /** The process has died, perhaps between a write and the mark that would have covered it. */
  public void crash() {
    if (!unsynced.isEmpty() && drive.world().dice().chance(0.5)) {
      drive.disk().write(unsynced.remove());
    }
  }

  public void stall(long nanos) {
    writer.stall(nanos);
  }

  @Override
  public VoterStore.Disk disk() {
    return found;
  }

  @Override
  public VoterState initial() {
    return initial;
  }

  @Override
  public void save(VoterState state, Runnable done) {
    unsynced.add(state);
    writer.submit(
        () -> {
          observe(drive.disk().voterState(), state);
          drive.disk().write(unsynced.remove());
          drive.disk().voterStateSynced();
          done.run();
        });
  }

  private void observe(VoterState before, VoterState after) {
    if (after.getTerm() > before.getTerm() && !after.getVotedFor().isEmpty()) {
      drive.hit(Probe.VOTE_SAVED);
    }
    if (after.getVerified() && !before.getVerified()) {
      drive.hit(before.getLost() ? Probe.LOST_DISK_VERIFIED : Probe.VERIFIED);
    }
  }
}
