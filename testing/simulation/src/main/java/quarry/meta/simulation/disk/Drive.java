package quarry.meta.simulation.disk;

import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.WorkQueue;
import quarry.meta.simulation.world.World;

/**
 * One process's way to its disk.
 *
 * @param syncNanos the mean time of a durable write
 */
public record Drive(World world, String owner, SimProcess process, Disk disk, long syncNanos) {

  /** A queue whose jobs take about this share of a sync, and now and then ten times as long. */
  WorkQueue queue(double share) {
    long mean = (long) (syncNanos * share);
    Dice dice = world.dice();
    return new WorkQueue(
        world,
        process,
        () ->
            dice.around(dice.chance(0.02) ? 10 * mean : mean)
                + (long) (disk.extraSyncNanos() * share));
  }

  void hit(Probe probe) {
    world.hit(probe, owner);
  }
}
