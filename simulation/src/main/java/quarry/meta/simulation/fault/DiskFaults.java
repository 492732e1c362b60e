package quarry.meta.simulation.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.disk.DiskImage;
import quarry.meta.simulation.world.Probe;

/**
 * Wipes, damages and rolls back disks, within the assumption behind P6: at any time only a minority
 * of the voters have lost something and not yet recovered.
 */
final class DiskFaults {
  private static final int KEPT_COPIES = 4;

  /**
   * Harm that lasts until the machine has applied the index and is verified.
   *
   * @param visible whether the node can tell by itself
   */
  private record Harm(long recoveredAtIndex, boolean visible) {}

  private final Cluster cluster;
  private final Map<String, Harm> harmed = new TreeMap<>();
  private final Map<String, List<DiskImage>> copies = new HashMap<>();
  private int leavingVoters;

  DiskFaults(Cluster cluster) {
    this.cluster = cluster;
  }

  void copyAll() {
    for (Machine machine : cluster.machines()) {
      List<DiskImage> kept = copies.computeIfAbsent(machine.id(), _ -> new ArrayList<>());
      if (kept.size() == KEPT_COPIES) {
        kept.remove(cluster.world().dice().between(0, KEPT_COPIES - 1));
      }
      kept.add(machine.disk().copy());
    }
  }

  /** Harms the disk of a machine that is down, if the assumption allows. */
  void harm(Machine machine, Probe kind) {
    if (machine.isVoter() && !mayHarm(machine)) {
      return;
    }
    Disk disk = machine.disk();
    boolean visible = isTrustworthy(machine);
    switch (kind) {
      case DISK_WIPED -> disk.wipe();
      case LOG_DAMAGED -> disk.damageLog();
      case STATE_DAMAGED -> disk.damageState();
      default -> {
        disk.restore(cluster.world().dice().pick(Objects.requireNonNull(copies.get(machine.id()))));
        visible = false;
        if (machine.isVoter() && !machine.isPowered()) {
          cluster.world().hit(Probe.OLD_DISK_UNNOTICED, machine.id());
        }
      }
    }
    cluster.world().hit(kind, machine.id());
    harmed.put(machine.id(), new Harm(cluster.checkers().history().lastIndex(), visible));
  }

  /** Whether an honest operator could pass --trust-disk: it is no old copy, or visibly so. */
  boolean isTrustworthy(Machine machine) {
    Harm harm = harmed.get(machine.id());
    return harm == null || harm.visible();
  }

  /** Counts one voter as gone from now on, if the harmed are still a minority of the rest. */
  boolean beginRemoval() {
    leavingVoters = 1;
    if (harmedMembers() > tolerated()) {
      leavingVoters = 0;
    }
    return leavingVoters > 0;
  }

  void endRemoval() {
    leavingVoters = 0;
  }

  private boolean mayHarm(Machine machine) {
    long others = harmedMembers() - (harmed.containsKey(machine.id()) ? 1 : 0);
    return cluster.isMember(machine) && others < tolerated();
  }

  private int tolerated() {
    return (cluster.voters().size() - leavingVoters - 1) / 2;
  }

  private long harmedMembers() {
    harmed.entrySet().removeIf(entry -> hasRecovered(entry.getKey(), entry.getValue()));
    return harmed.keySet().stream().map(cluster::machine).filter(cluster::isMember).count();
  }

  private boolean hasRecovered(String id, Harm harm) {
    Node node = cluster.machine(id).node();
    return node != null
        && node.isVerified()
        && node.namespace().flushedIndex() >= harm.recoveredAtIndex();
  }
}
