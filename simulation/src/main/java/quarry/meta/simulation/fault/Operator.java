package quarry.meta.simulation.fault;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.meta.consensus.VoterReplica;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** Adds and removes voters, one at a time, asking again until the change is committed. */
public final class Operator {
  private static final long RETRY_NANOS = 120 * World.MILLIS;

  private final Cluster cluster;
  private final World world;
  private final DiskFaults disks;
  private boolean busy;

  Operator(Cluster cluster, DiskFaults disks) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.disks = disks;
  }

  public boolean isBusy() {
    return busy;
  }

  void changeMembership() {
    List<Machine> outside =
        cluster.machines().stream().filter(m -> m.isVoter() && !cluster.isMember(m)).toList();
    if (busy) {
      return;
    }
    if (!outside.isEmpty() && world.dice().chance(0.5)) {
      add(world.dice().pick(outside));
    } else if (cluster.voters().size() > 1 && disks.beginRemoval()) {
      remove(world.dice().pick(cluster.voters()));
    }
  }

  /** Asks every node that thinks it leads for several changes at once, and forgets about them. */
  void changeRecklessly() {
    List<Machine> voters = cluster.machines().stream().filter(Machine::isVoter).toList();
    askLeaders(
        voter -> {
          for (int changes = world.dice().between(1, 3); changes > 0; changes--) {
            Machine machine = world.dice().pick(voters);
            if (world.dice().chance(0.5)) {
              voter.removeVoter(machine.id());
            } else {
              machine.start();
              voter.addVoter(machine.peer());
            }
          }
        });
  }

  void transferLeadership() {
    String target = world.dice().chance(0.3) ? null : world.dice().pick(cluster.voters()).id();
    askLeaders(voter -> voter.transferLeadership(target));
  }

  /**
   * Starts what is down. Restarts, with a current configuration, an unverified voter that waits for
   * one that was removed, and a listener that was cut off while every voter that it knows was
   * replaced.
   */
  public void repair() {
    for (Machine machine : cluster.inService()) {
      Node node = machine.node();
      if (node != null && (machine.isVoter() ? awaitsRemovedVoter(node) : knowsNoMember(node))) {
        machine.kill();
      }
      machine.start();
    }
  }

  private boolean awaitsRemovedVoter(Node node) {
    return !node.isVerified()
        && !cluster.voters().stream()
            .map(Machine::peer)
            .toList()
            .containsAll(node.configuredVoters());
  }

  private boolean knowsNoMember(Node node) {
    return !node.replica().gate().isServing()
        && Stream.concat(
                node.configuredVoters().stream(), node.replica().status().voters().stream())
            .noneMatch(peer -> cluster.isMember(cluster.machine(peer.id())));
  }

  private void add(Machine machine) {
    world.trace("operator adds " + machine.id());
    persist(
        voter -> {
          machine.start();
          voter.addVoter(machine.peer());
        },
        () -> cluster.voters().contains(machine),
        () -> world.hit(Probe.VOTER_ADDED, machine.id()));
  }

  /** The removed node is often left running, to do what harm it can. */
  private void remove(Machine machine) {
    world.trace("operator removes " + machine.id());
    Node node = machine.node();
    Probe probe = node != null && node.isLeading() ? Probe.LEADER_REMOVED : Probe.VOTER_REMOVED;
    persist(
        voter -> voter.removeVoter(machine.id()),
        () -> !cluster.isMember(machine),
        () -> {
          world.hit(probe, machine.id());
          disks.endRemoval();
          if (world.dice().chance(0.5)) {
            machine.kill();
          }
        });
  }

  private void persist(Consumer<VoterReplica> request, BooleanSupplier isDone, Runnable then) {
    busy = !isDone.getAsBoolean();
    if (busy) {
      askLeaders(request);
      world.after(RETRY_NANOS, () -> persist(request, isDone, then));
    } else {
      then.run();
    }
  }

  private void askLeaders(Consumer<VoterReplica> request) {
    for (Node leader : cluster.leaders()) {
      if (leader.process().isRunning()) {
        // Configurations follow what is committed, which the history must know before the next
        // change.
        leader.reportCommitted(leader.replica().status().commitIndex());
        leader.process().run(() -> request.accept(leader.voter()));
      }
    }
  }
}
