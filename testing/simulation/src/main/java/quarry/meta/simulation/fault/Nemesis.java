package quarry.meta.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Network;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/**
 * Injects faults until it is told to heal. Each run uses its own few kinds, often, which goes
 * deeper than a little of everything. Some faults wait for a delicate moment to strike.
 */
public final class Nemesis {
  private static final List<Probe> DELICATE_MOMENTS =
      List.of(
          Probe.VOTE_SAVED,
          Probe.ELECTED,
          Probe.UNVERIFIED_LEADER,
          Probe.VERIFIED,
          Probe.LOST_DISK_VERIFIED,
          Probe.WRITE_COMMITTED,
          Probe.MEMBERSHIP_APPENDED,
          Probe.LOG_TRUNCATED,
          Probe.LOG_RESET,
          Probe.CHUNK_STAGED,
          Probe.CHECKPOINT_INSTALLED,
          Probe.HANDOVER);

  private static final List<Probe> DISK_HARMS =
      List.of(
          Probe.DISK_ROLLED_BACK,
          Probe.DISK_ROLLED_BACK,
          Probe.DISK_ROLLED_BACK,
          Probe.DISK_WIPED,
          Probe.LOG_DAMAGED,
          Probe.OLD_LOG_DELETED,
          Probe.STATE_DAMAGED,
          Probe.TORN_COPY,
          Probe.LOG_SWAPPED,
          Probe.CONFIGURATION_ROLLED_BACK,
          Probe.WRONG_FOLDER);

  /** Leaves most of the time that a run has to recover in. */
  private static final long MAX_ABSENCE_NANOS = 12 * World.SECONDS;

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final NetworkFaults network;
  private final MachineFaults machines;
  private final Assumptions assumptions;
  private final DiskFaults disks;
  private final Operator operator;
  private final List<Consumer<Machine>> faults = new ArrayList<>();
  private final long meanGapNanos;
  private final long longestNanos;
  private final long runNanos;

  /** Whether changes of voters are asked for at random, and forgotten. */
  private final boolean reckless;

  private boolean healed;

  public Nemesis(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    dice = world.dice();
    network = new NetworkFaults(cluster);
    assumptions = new Assumptions(cluster);
    disks = new DiskFaults(cluster, assumptions);
    operator = new Operator(cluster, assumptions);
    meanGapNanos = dice.scale(40 * World.MILLIS, 600 * World.MILLIS);
    longestNanos = dice.scale(300 * World.MILLIS, 3 * World.SECONDS);
    // A few runs outlast every timer, the longest being the 30 s for which a spool is held.
    runNanos = dice.scale(World.SECONDS, (dice.chance(0.05) ? 60 : 8) * World.SECONDS);
    machines = new MachineFaults(cluster);
    reckless = dice.chance(0.15);
  }

  public Assumptions assumptions() {
    return assumptions;
  }

  public Operator operator() {
    return operator;
  }

  /** How long the faults should go on. */
  public long runNanos() {
    return runNanos;
  }

  /** Adds a fault outside the nodes to those that this run may use. */
  public void offer(Runnable fault) {
    faults.add(_ -> fault.run());
  }

  /** Has voters come and go far more often than usual, among disks that are harmed. */
  public void favourChangesOfVoters() {
    for (int weight = dice.between(2, 8); weight > 0; weight--) {
      faults.add(_ -> operator.changeMembership());
      faults.add(machine -> takeDown(machine, dice.chance(0.5), dice.pick(DISK_HARMS)));
    }
    faults.add(this::abandonRemoval);
    faults.add(_ -> takeDown(dice.pick(cluster.machines()), false, Probe.DISK_WIPED));
  }

  public void start() {
    for (Consumer<Machine> fault : repertoire()) {
      for (int weight = dice.between(-2, 2); weight > 0; weight--) {
        faults.add(fault);
      }
    }
    faults.add(this::crash);
    for (int grudges = dice.between(-2, 3); grudges > 0; grudges--) {
      holdGrudge(dice.pick(DELICATE_MOMENTS), dice.pick(faults));
    }
    if (dice.chance(0.2)) {
      // No leader lasts, so logs fork again and again.
      holdGrudge(Probe.ELECTED, machine -> network.partition(machine, false));
      holdGrudge(Probe.UNVERIFIED_LEADER, dice.pick(faults));
    }
    if (reckless) {
      faults.add(_ -> operator.changeRecklessly());
      holdGrudge(Probe.ELECTED, _ -> operator.changeRecklessly());
    }
    if (dice.chance(0.15)) {
      // The cluster grows as far as it can, and then old disks bring back how it began.
      if (dice.chance(0.5)) {
        // A founder that misses it all remembers nothing against them.
        machines.pause(cluster.machines().get(cluster.setup().voters() - 1), MAX_ABSENCE_NANOS / 4);
      }
      operator.grow();
      holdGrudge(Probe.VOTER_ADDED, _ -> operator.grow());
      holdGrudge(Probe.VOTER_ADDED, _ -> reviveFounders());
    }
    if (dice.chance(0.1)) {
      world.after(meanGapNanos, this::rollOutWrongFolder);
    }
    if (dice.chance(0.8)) {
      world.after(dice.around(runNanos / 2), operator::upgrade);
    }
    if (dice.chance(0.6)) {
      network.changeWeather();
    }
    cluster.setChunkCorruption(dice.chance(0.2) ? 0.03 : 0);
    scheduleNext();
  }

  /** Mends the network, and injects nothing more. Pauses and stalls run their course. */
  public void heal() {
    world.trace("healing");
    healed = true;
    cluster.network().heal();
    cluster.network().setWeather(Network.Weather.CALM);
    cluster.setChunkCorruption(0);
  }

  private List<Consumer<Machine>> repertoire() {
    return List.of(
        machine -> forAWhile(() -> network.partition(machine, false)),
        machine -> forAWhile(() -> network.partition(machine, true)),
        _ -> forAWhile(network::cutSomeLinks),
        machine -> forAWhile(() -> network.slowDown(machine)),
        this::harmStreams,
        _ -> network.changeWeather(),
        machines::disconnectFalsely,
        machine -> machines.pause(machine, absence(dice.scale(longestNanos / 8, longestNanos))),
        this::stutter,
        this::move,
        _ -> mistakeFolders(),
        machines::stepClock,
        machine -> machines.stall(machine, duration()),
        this::crash,
        machine -> takeDown(machine, true, null),
        _ -> cutSitePower(),
        machine -> takeDown(machine, dice.chance(0.6), Probe.DISK_ROLLED_BACK),
        machine -> takeDown(machine, dice.chance(0.5), dice.pick(DISK_HARMS)),
        reckless ? _ -> operator.changeRecklessly() : _ -> operator.changeMembership(),
        this::abandonRemoval,
        _ -> operator.transferLeadership());
  }

  private void scheduleNext() {
    if (healed) {
      return;
    }
    disks.copyAll();
    Consumer<Machine> fault = dice.pick(faults);
    if (dice.chance(0.4)) {
      world.afterNext(dice.pick(DELICATE_MOMENTS), id -> strike(fault, cluster.machine(id)));
    } else {
      world.after(dice.around(meanGapNanos / 2), () -> strike(fault, victim()));
    }
    world.after(dice.around(meanGapNanos), this::scheduleNext);
  }

  /** Strikes at most occurrences of the moment, from now on. */
  private void holdGrudge(Probe moment, Consumer<Machine> fault) {
    world.afterNext(
        moment,
        id -> {
          if (dice.chance(0.7)) {
            strike(fault, cluster.machine(id));
          }
          if (!healed) {
            world.after(meanGapNanos / 4, () -> holdGrudge(moment, fault));
          }
        });
  }

  private void strike(Consumer<Machine> fault, Machine machine) {
    if (!healed) {
      fault.accept(machine);
    }
  }

  private Machine victim() {
    List<Node> leaders = cluster.leaders();
    return !leaders.isEmpty() && dice.chance(0.4)
        ? dice.pick(leaders).machine()
        : dice.pick(dice.chance(0.9) ? cluster.inService() : cluster.machines());
  }

  /** Now and then a node stays away for so long that the others go through several faults. */
  private long absence(long usualNanos) {
    return dice.chance(0.1) ? dice.scale(World.SECONDS, MAX_ABSENCE_NANOS) : usualNanos;
  }

  private long duration() {
    return dice.scale(longestNanos / 64, longestNanos);
  }

  private void forAWhile(Runnable networkFault) {
    networkFault.run();
    world.after(dice.scale(longestNanos / 4, longestNanos), cluster.network()::heal);
  }

  /** Often for longer than a leader may go on without delivering an entry. */
  private void harmStreams(Machine machine) {
    network.harmStreams(machine);
    world.after(dice.scale(longestNanos / 4, 4 * longestNanos), cluster.network()::heal);
  }

  /** A leader that wakes only for moments never learns that its quorum has gone. */
  private void stutter(Machine machine) {
    if (!healed && dice.chance(0.85)) {
      long nanos = dice.scale(longestNanos / 8, longestNanos);
      machines.pause(machine, nanos);
      world.after(nanos + dice.around(20 * World.MILLIS), () -> stutter(machine));
    }
  }

  /** The change may reach one disk or all of them, and nobody asks for it again. */
  private void abandonRemoval(Machine machine) {
    if (!operator.isBusy()) {
      forAWhile(() -> network.partition(machine, false));
      operator.removeOnce();
      world.after(dice.scale(World.MILLIS, 100 * World.MILLIS), () -> strike(this::crash, machine));
    }
  }

  /** As many as may get their first disks back, and together they are cut off from the rest. */
  private void reviveFounders() {
    List<Machine> founders = cluster.machines().subList(0, cluster.setup().voters());
    if (cluster.voters().size() > founders.size() + 1) {
      forAWhile(() -> network.isolate(founders));
      founders.forEach(founder -> takeDown(founder, true, Probe.FIRST_DISK_RESTORED));
    }
  }

  private void move(Machine candidate) {
    Machine machine = disks.mover(candidate);
    crash(machine);
    disks.move(machine);
  }

  /** One voter may be spared, unless a change of voters could make it half of them. */
  private void mistakeFolders() {
    List<Machine> victims =
        new ArrayList<>(cluster.machines().stream().filter(Machine::isVoter).toList());
    if (cluster.voters().size() > 3) {
      victims.remove(dice.pick(cluster.voters()));
    }
    if (dice.chance(0.3) && disks.mistakeTogether(victims)) {
      world.after(duration(), () -> disks.returnTogether(victims));
    }
  }

  /** Each voter waits until the one before is verified again, as in a careful deployment. */
  private void rollOutWrongFolder() {
    Machine next = disks.nextOnItsOwnFolder();
    if (healed || (next == null && disks.tryFormerFolders(dice.around(World.SECONDS)))) {
      return;
    }
    if (next != null && disks.mayHarm(next, false, false)) {
      takeDown(next, false, Probe.WRONG_FOLDER);
    }
    world.after(100 * World.MILLIS, this::rollOutWrongFolder);
  }

  private void crash(Machine machine) {
    takeDown(machine, false, null);
  }

  private void cutSitePower() {
    // Any more often, and nothing else would get the time to happen.
    if (dice.chance(0.3)) {
      world.hit(Probe.SITE_POWER_LOSS, "site");
      for (Machine machine : cluster.machines()) {
        takeDown(machine, true, dice.chance(0.5) ? dice.pick(DISK_HARMS) : null);
      }
    }
  }

  private void takeDown(Machine machine, boolean cutPower, @Nullable Probe harm) {
    boolean wasUp = machine.node() != null;
    if (cutPower) {
      machine.cutPower();
    } else {
      machine.kill();
    }
    if (harm != null) {
      disks.harm(machine, harm);
    }
    if (wasUp || harm != null) {
      world.after(absence(duration() / 2), () -> restart(machine));
    }
  }

  private void restart(Machine machine) {
    boolean trust = machine.isVoter() && disks.isTrustworthy(machine) && dice.chance(0.1);
    if (trust) {
      world.hit(Probe.DISK_TRUSTED, machine.id());
    }
    machine.start(trust);
  }
}
