package quarry.meta.simulation.fault;

import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** What can befall a machine while its process lives on. */
final class MachineFaults {
  private final Cluster cluster;
  private final World world;
  private final Dice dice;

  /** A clock that both misses a suspension and steps back can hide any amount of time. */
  private final boolean suspends;

  MachineFaults(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = world.dice();
    this.suspends = dice.chance(0.5);
  }

  void disconnectFalsely(Machine machine) {
    world.hit(Probe.FALSE_DISCONNECT, machine.id());
    cluster.machines().stream().filter(_ -> dice.chance(0.7)).forEach(machine::closeConnectionTo);
  }

  void pause(Machine machine, long nanos) {
    Node node = machine.node();
    if (node != null) {
      world.hit(suspends ? Probe.SUSPEND : Probe.PAUSE, machine.id());
      node.process().pause(nanos, suspends);
    }
  }

  void stepClock(Machine machine) {
    world.hit(Probe.CLOCK_STEP, machine.id());
    long step = dice.scale(10 * World.MILLIS, 100 * World.SECONDS);
    machine.clock().stepWall(suspends || dice.chance(0.3) ? step : -step);
  }

  void stall(Machine machine, long nanos) {
    Node node = machine.node();
    if (node != null && dice.chance(0.6)) {
      world.hit(Probe.DISK_STALL, machine.id());
      node.stallDisk(2 * nanos);
    } else if (node != null) {
      world.hit(Probe.APPLY_STALL, machine.id());
      node.stallApply(nanos);
    }
  }
}
