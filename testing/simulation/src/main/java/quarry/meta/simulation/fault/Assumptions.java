package quarry.meta.simulation.fault;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.check.History;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Probe;

/**
 * The assumptions about disks in docs/concepts/guarantees.md, and no stricter ones. Any harm that
 * keeps to them is allowed, even if a change of voters that is under way may then take the run
 * outside.
 */
public final class Assumptions {
  /**
   * Harm that lasts until the voter is verified under some other start id than these.
   *
   * @param visible whether the node can tell by itself
   */
  private record Harm(Set<ByteString> forgetfulStarts, boolean visible) {}

  /**
   * A committed promotion.
   *
   * @param witnessedIndex of the entry that its witnesses stored
   */
  private record Promotion(List<Machine> earlierVoters, long witnessedIndex, int votersAdded) {}

  private final Cluster cluster;
  private final Map<String, Harm> harmed = new TreeMap<>();
  private final Set<String> oldConfigurations = new HashSet<>();
  private final List<Promotion> promotions = new ArrayList<>();
  private List<Machine> voters;
  private Membership membership;
  private long barrierIndex;

  /** Level 1 announces no removal, so from then on even empty disks need their configurations. */
  private boolean shrankAtFirstLevel;

  private boolean left;

  public Assumptions(Cluster cluster) {
    this.cluster = cluster;
    this.voters = cluster.voters();
    this.membership = history().membership();
    cluster.checkers().watchCommits(this::onCommitted);
  }

  /**
   * Whether this voter's disk may be harmed now, perhaps along with its configuration.
   *
   * @param visibly whether the node is sure to notice
   */
  boolean allow(Machine victim, boolean withConfiguration, boolean visibly) {
    Set<String> oldCopies = oldCopies();
    if (!visibly) {
      oldCopies.add(victim.id());
    }
    Set<String> disks = new HashSet<>(harmed());
    Set<String> configurations = new HashSet<>(oldConfigurations);
    disks.add(victim.id());
    if (withConfiguration) {
      configurations.add(victim.id());
    }
    return hold(voters, disks, oldCopies, configurations);
  }

  /** Whether a careful operator would ask for this removal now. */
  boolean allowRemoval(Machine leaving) {
    List<Machine> rest = voters.stream().filter(voter -> !voter.equals(leaving)).toList();
    return hold(rest, harmed(), oldCopies(), oldConfigurations);
  }

  /**
   * Whether a committed change of voters has left too many disks harmed. It may stop the cluster.
   */
  public boolean wereLeft() {
    return left;
  }

  boolean isAnyHarmed() {
    return !harmed().isEmpty();
  }

  /**
   * Notes harm that has just been done.
   *
   * @param forgot whether the start id on the disk has forgotten something that it promised
   */
  void onHarm(Machine victim, boolean forgot, boolean visible) {
    Harm before = harmed.getOrDefault(victim.id(), new Harm(Set.of(), true));
    Set<ByteString> starts = new HashSet<>(before.forgetfulStarts());
    if (forgot) {
      starts.add(victim.disk().voterState().getStartId());
    }
    harmed.put(victim.id(), new Harm(starts, visible && before.visible()));
  }

  void onOldConfiguration(Machine victim) {
    oldConfigurations.add(victim.id());
  }

  /** Whether an honest operator could pass --trust-disk: it is no old copy, or visibly so. */
  boolean isTrustworthy(Machine machine) {
    Harm harm = harmed.get(machine.id());
    return harm == null || harm.visible();
  }

  private void onCommitted(Entry entry) {
    if (entry.getKind() == Entry.Kind.BARRIER) {
      barrierIndex = entry.getIndex();
    } else if (entry.getKind() == Entry.Kind.MEMBERSHIP) {
      Membership next = HashChain.membershipOf(entry);
      if (next.getVotersAdded() > membership.getVotersAdded()) {
        long witnessed = Math.max(barrierIndex, membership.getIndex());
        promotions.add(new Promotion(voters, witnessed, next.getVotersAdded()));
      }
      boolean fewer = cluster.voters().size() < voters.size();
      boolean changed = cluster.voters().size() != voters.size();
      shrankAtFirstLevel |= fewer && FormatLevel.of(next.getFormatLevel()) == FormatLevel.FIRST;
      membership = next;
      voters = cluster.voters();
      if (changed && !hold(voters, harmed(), oldCopies(), oldConfigurations)) {
        cluster.world().hit(Probe.ASSUMPTIONS_LEFT, "cluster");
        left = true;
      }
    }
  }

  private boolean hold(
      List<Machine> present, Set<String> disks, Set<String> oldCopies, Set<String> configurations) {
    return isMinority(disks, present)
        && promotions.stream()
            .filter(
                each ->
                    shrankAtFirstLevel
                        || each.earlierVoters().stream()
                            .anyMatch(voter -> oldCopies.contains(voter.id())))
            .allMatch(each -> isKnown(each, present, disks, configurations));
  }

  private static boolean isMinority(Set<String> ids, List<Machine> present) {
    return 2 * present.stream().filter(voter -> ids.contains(voter.id())).count() < present.size();
  }

  /** The leader sees to this, unless a removed voter or a configuration is harmed. */
  private boolean isKnown(
      Promotion promotion, List<Machine> present, Set<String> disks, Set<String> configurations) {
    long index = promotion.witnessedIndex();
    boolean guarded = true;
    for (Machine voter : promotion.earlierVoters()) {
      boolean whole = !disks.contains(voter.id());
      boolean current = !configurations.contains(voter.id());
      if ((whole && voter.disk().holds(index, history().hashAt(index)))
          || (current && voter.configuration().votersAdded() >= promotion.votersAdded())) {
        return true;
      }
      guarded &= whole || (current && present.contains(voter));
    }
    return guarded;
  }

  private Set<String> harmed() {
    harmed.entrySet().removeIf(entry -> hasRecovered(entry.getKey(), entry.getValue()));
    return harmed.keySet();
  }

  private Set<String> oldCopies() {
    Set<String> ids = new HashSet<>(harmed());
    ids.removeIf(id -> isTrustworthy(cluster.machine(id)));
    return ids;
  }

  private boolean hasRecovered(String id, Harm harm) {
    Machine machine = cluster.machine(id);
    Node node = machine.node();
    return node != null
        && node.isVerified()
        && !harm.forgetfulStarts().contains(machine.disk().voterState().getStartId());
  }

  private History history() {
    return cluster.checkers().history();
  }
}
