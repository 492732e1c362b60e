package quarry.meta.simulation.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Configuration;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.disk.DiskImage;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;

/** Wipes, damages, rolls back, moves and mistakes disks, as far as {@link Assumptions} allows. */
final class DiskFaults {
  private static final int KEPT_COPIES = 5;

  private record Copy(DiskImage image, Configuration configuration) {}

  /** The other machine of the one voter that has been moved. */
  private record Move(Machine voter, Disk.LeftBehind folder, Configuration configuration) {}

  private final Cluster cluster;
  private final Dice dice;
  private final Assumptions assumptions;
  private final Map<String, List<Copy>> copies = new HashMap<>();

  /** The real folders of voters that run on wrong ones. */
  private final Map<String, DiskImage> realFolders = new HashMap<>();

  private @Nullable Move move;

  /** Most voters are on wrong folders, so the cluster stands still and nothing more is harmed. */
  private boolean mistakenTogether;

  DiskFaults(Cluster cluster, Assumptions assumptions) {
    this.cluster = cluster;
    this.dice = cluster.world().dice();
    this.assumptions = assumptions;
  }

  void copyAll() {
    for (Machine machine : mistakenTogether ? List.<Machine>of() : cluster.machines()) {
      List<Copy> kept = copies.computeIfAbsent(machine.id(), _ -> new ArrayList<>());
      if (kept.size() == KEPT_COPIES) {
        // The first is kept, since it knows the least of the voters that were added.
        kept.remove(dice.between(1, KEPT_COPIES - 1));
      }
      kept.add(new Copy(machine.disk().copy(), machine.configuration()));
    }
  }

  /** Harms the disk of a machine that is down, if the assumptions allow. */
  void harm(Machine machine, Probe kind) {
    boolean withConfiguration = kind == Probe.CONFIGURATION_ROLLED_BACK;
    boolean visibly = kind == Probe.DISK_WIPED || kind == Probe.LOG_DAMAGED;
    if (machine.isVoter() && !mayHarm(machine, withConfiguration, visibly)) {
      return;
    }
    Disk disk = machine.disk();
    boolean forgot = false;
    switch (kind) {
      case DISK_WIPED -> disk.wipe();
      case LOG_DAMAGED -> disk.damageLog();
      case OLD_LOG_DELETED -> disk.deleteOldLog();
      case STATE_DAMAGED -> disk.damageState();
      case WRONG_FOLDER -> forgot = mistakeOrReturn(machine);
      case FIRST_DISK_RESTORED -> forgot = disk.restore(copiesOf(machine).getFirst().image());
      case LOG_SWAPPED -> forgot = disk.restore(withAnotherLog(machine));
      case TORN_COPY ->
          forgot =
              disk.restore(
                  DiskImage.mix(anyVersion(machine), anyVersion(machine), anyVersion(machine)));
      default -> {
        Copy copy = anyCopy(machine);
        forgot = disk.restore(copy.image());
        if (withConfiguration) {
          restoreConfiguration(machine, copy.configuration());
        }
      }
    }
    cluster.world().hit(kind, machine.id());
    if (machine.isVoter()) {
      assumptions.onHarm(machine, forgot, !forgot);
      if (forgot && !machine.isPowered()) {
        if (dice.chance(0.7)) {
          disk.loseWatermarkFile();
        }
        cluster.world().hit(Probe.OLD_DISK_UNNOTICED, machine.id());
      }
    }
  }

  /** The one voter that goes to and fro between two machines: this one, if it is the first. */
  Machine mover(Machine candidate) {
    return move == null ? candidate : move.voter();
  }

  /** Moves a voter that is down to another machine, or back to the folder that it left there. */
  void move(Machine machine) {
    Move earlier = move;
    boolean allowed =
        earlier == null
            ? machine.isVoter() && cluster.voters().size() > 1 && !mistakenTogether
            : mayHarm(machine, true, false);
    if (!allowed || realFolders.containsKey(machine.id())) {
      return;
    }
    Disk.LeftBehind left = machine.disk().moveTo(earlier == null ? null : earlier.folder());
    move = new Move(machine, left, machine.configuration());
    cluster
        .world()
        .hit(earlier == null ? Probe.FOLDER_MOVED : Probe.FOLDER_RETURNED_TO, machine.id());
    if (earlier != null) {
      restoreConfiguration(machine, earlier.configuration());
      assumptions.onHarm(machine, true, false);
    }
  }

  /**
   * Restarts most voters on empty folders, and returns whether it did. They can commit nothing
   * there, so the real folders miss nothing, and must all be accepted again.
   */
  boolean mistakeTogether(List<Machine> victims) {
    if (mistakenTogether || !realFolders.isEmpty() || assumptions.isAnyHarmed()) {
      return false;
    }
    mistakenTogether = true;
    cluster.world().hit(Probe.MAJORITY_ON_WRONG_FOLDERS, "site");
    switchFolders(victims);
    return true;
  }

  void returnTogether(List<Machine> victims) {
    switchFolders(victims);
    mistakenTogether = false;
  }

  /**
   * The next voter for a wrong folder that is rolled out to each in turn, or null after the last.
   */
  @Nullable Machine nextOnItsOwnFolder() {
    return cluster.voters().stream()
        .filter(voter -> !realFolders.containsKey(voter.id()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Once every voter is verified on a wrong folder, starts all of them on the folders that they
   * left, twice, and then goes back. That is past what is promised, and the cluster must stop.
   * Returns whether it began.
   */
  boolean tryFormerFolders(long nanos) {
    List<Machine> voters = cluster.voters();
    if (mistakenTogether
        || assumptions.isAnyHarmed()
        || !voters.stream().allMatch(this::knowsItsFormerFolderIsOld)) {
      return false;
    }
    mistakenTogether = true;
    Map<Machine, DiskImage> wrong = new HashMap<>();
    Consumer<Machine> putBack =
        voter -> voter.disk().restore(Objects.requireNonNull(realFolders.get(voter.id())));
    Consumer<Machine> keepWrong = voter -> wrong.put(voter, voter.disk().copy());
    whileStopped(voters, keepWrong.andThen(putBack));
    cluster.world().after(nanos, () -> whileStopped(voters, putBack));
    cluster
        .world()
        .after(
            2 * nanos,
            () -> {
              whileStopped(
                  voters, voter -> voter.disk().restore(Objects.requireNonNull(wrong.get(voter))));
              mistakenTogether = false;
              cluster.world().hit(Probe.FORMER_FOLDERS_TRIED_TWICE, "site");
            });
    return true;
  }

  private boolean knowsItsFormerFolderIsOld(Machine voter) {
    DiskImage former = realFolders.get(voter.id());
    return former != null && former.wasVerified() && voter.disk().hasWatermarkFile();
  }

  /** Its own earlier log, or that of any other voter, and perhaps the store that goes with it. */
  private DiskImage withAnotherLog(Machine machine) {
    List<Machine> owners = cluster.machines().stream().filter(Machine::isVoter).toList();
    Machine owner = machine.isVoter() && dice.chance(0.6) ? dice.pick(owners) : machine;
    DiskImage other = anyVersion(owner);
    DiskImage own = machine.disk().copy();
    return DiskImage.mix(other, own, dice.chance(0.5) ? other : own);
  }

  /** Whether an honest operator could pass --trust-disk. */
  boolean isTrustworthy(Machine machine) {
    return assumptions.isTrustworthy(machine) && (move == null || !move.voter().equals(machine));
  }

  private void switchFolders(List<Machine> victims) {
    whileStopped(victims, this::mistakeOrReturn);
  }

  private static void whileStopped(List<Machine> victims, Consumer<Machine> change) {
    List<Machine> running = victims.stream().filter(victim -> victim.node() != null).toList();
    running.forEach(Machine::kill);
    victims.forEach(change);
    running.forEach(Machine::start);
  }

  /** Returns true on going back, since the real folder then misses what the wrong one did. */
  private boolean mistakeOrReturn(Machine machine) {
    DiskImage real = realFolders.remove(machine.id());
    if (real != null) {
      return machine.disk().restore(real);
    }
    realFolders.put(machine.id(), machine.disk().copy());
    machine.disk().mistakeFolder(dice.chance(0.5));
    return false;
  }

  private void restoreConfiguration(Machine machine, Configuration old) {
    if (old.votersAdded() < machine.configuration().votersAdded()) {
      assumptions.onOldConfiguration(machine);
    }
    machine.configure(old);
  }

  boolean mayHarm(Machine voter, boolean withConfiguration, boolean visibly) {
    return !mistakenTogether && assumptions.allow(voter, withConfiguration, visibly);
  }

  private DiskImage anyVersion(Machine machine) {
    return dice.chance(0.4) ? machine.disk().copy() : anyCopy(machine).image();
  }

  private Copy anyCopy(Machine machine) {
    return dice.pick(copiesOf(machine));
  }

  private List<Copy> copiesOf(Machine machine) {
    return Objects.requireNonNull(copies.get(machine.id()));
  }
}
