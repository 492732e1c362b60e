package quarry.meta.simulation.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.World;

/** A fault of a minority of the voters that never heals, and that a cluster must write through. */
public final class LastingFault {
  private LastingFault() {}

  /** Slows one disk of a whole cluster, and then forces an election that may need its vote. */
  public static void strike(Cluster cluster) {
    Dice dice = cluster.world().dice();
    List<Machine> voters = new ArrayList<>(cluster.voters());
    Collections.shuffle(voters, dice.fork());
    long heartbeat = cluster.setup().heartbeatNanos();
    long nanos = dice.scale(2 * heartbeat, 20 * heartbeat);
    cluster.world().trace(voters.getLast().id() + " syncs in " + nanos / World.MILLIS + " ms");
    voters.getLast().disk().slowSyncsBy(nanos);
    if (dice.chance(0.5)) {
      voters.subList(0, (voters.size() - 1) / 2).forEach(Machine::cutPower);
    } else {
      voters.forEach(Machine::cutPower);
      voters.forEach(Machine::start);
    }
  }
}
