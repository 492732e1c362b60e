package quarry.meta.simulation.fault;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Configuration;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** Adds and removes voters, one at a time, asking again until the change is committed. */
public final class Operator {
  private static final long RETRY_NANOS = 120 * World.MILLIS;

  /**
   * Longer than an election on trusted disks waits for the listeners, which a restart begins anew.
   */
  private static final long TRUST_PATIENCE_NANOS = 8 * World.SECONDS;

  private final Cluster cluster;
  private final World world;
  private final Assumptions assumptions;
  private boolean busy;
  private long nextTrustNanos;

  Operator(Cluster cluster, Assumptions assumptions) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.assumptions = assumptions;
  }

  public boolean isBusy() {
    return busy;
  }

  void changeMembership() {
    Machine leaving = world.dice().pick(cluster.voters());
    if (world.dice().chance(0.5)) {
      grow();
    }
    if (!busy && cluster.voters().size() > 1 && assumptions.allowRemoval(leaving)) {
      remove(leaving);
    }
  }

  void grow() {
    List<Machine> outside =
        cluster.machines().stream().filter(m -> m.isVoter() && !cluster.isMember(m)).toList();
    if (!busy && !outside.isEmpty()) {
      add(world.dice().pick(outside));
    }
  }

  /** As the runbook has it, the machine is told where the others are. */
  void changeAddress(Machine machine) {
    world.hit(Probe.ADDRESS_CHANGED, machine.id());
    machine.kill();
    machine.changeAddress();
    machine.configure(
        new Configuration(
            Configuration.of(membership()).voters(), machine.configuration().votersAdded()));
  }

  void removeOnce() {
    String id = world.dice().pick(cluster.voters()).id();
    askLeaders(voter -> voter.removeVoter(id));
  }

  void upgrade() {
    if (cluster.requiredLevel() < FormatLevel.NEWEST) {
      world.hit(Probe.LEVEL_RAISED, "cluster");
      cluster.upgrade();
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

  /** The upgrade from format level 1: everything stops, and some machines reboot meanwhile. */
  public void restartOnThisRelease() {
    cluster.stopForUpgrade();
    for (Machine machine : cluster.inService()) {
      if (world.dice().chance(0.6)) {
        machine.cutPower();
      }
      world.after(world.dice().around(300 * World.MILLIS), machine::start);
    }
  }

  /** Starts what is down, and follows the advice of a first election that a lost disk blocks. */
  public void repair() {
    if (!cluster.checkers().history().isAtSecondLevel()
        && world.now() >= nextTrustNanos
        && cluster.describe().contains("has lost data. Bring back its disk")) {
      nextTrustNanos = world.now() + TRUST_PATIENCE_NANOS;
      for (Machine voter : cluster.voters()) {
        voter.kill();
        voter.start(assumptions.isTrustworthy(voter));
      }
    }
    cluster.inService().forEach(Machine::start);
  }

  private void reconfigure(Machine machine) {
    machine.kill();
    machine.configure(Configuration.of(membership()));
    machine.start();
  }

  private Membership membership() {
    return cluster.checkers().history().membership();
  }

  private void add(Machine machine) {
    world.trace("operator adds " + machine.id());
    if (world.dice().chance(0.3)) {
      changeAddress(machine);
    }
    persist(
        voter -> {
          machine.start();
          AdminResult verdict = voter.addVoter(machine.peer());
          if (verdict.message().contains("votersAdded")) {
            world.hit(Probe.GROWTH_REFUSED, machine.id());
            world.after(0, () -> recordPromotions(machine));
          }
        },
        () -> cluster.voters().contains(machine),
        () -> world.hit(Probe.VOTER_ADDED, machine.id()));
  }

  /** Does by hand what a read-only configuration cannot. */
  private void recordPromotions(Machine newcomer) {
    for (Machine voter : Stream.concat(cluster.voters().stream(), Stream.of(newcomer)).toList()) {
      if (voter.configuration().votersAdded() < membership().getVotersAdded()) {
        reconfigure(voter);
      }
    }
  }

  /** The removed node is often left running, to do what harm it can. */
  private void remove(Machine machine) {
    world.trace("operator removes " + machine.id());
    Node node = machine.node();
    Probe probe = node != null && node.isLeading() ? Probe.LEADER_REMOVED : Probe.VOTER_REMOVED;
    persist(
        voter -> voter.removeVoter(machine.id()),
        () -> !cluster.isMember(machine) || cluster.voters().equals(List.of(machine)),
        () -> {
          world.hit(probe, machine.id());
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
        // The operator goes by the history, which must first know all that is committed.
        leader.reportCommitted(leader.replica().status().commitIndex());
        leader.process().run(() -> request.accept(leader.voter()));
      }
    }
  }
}
