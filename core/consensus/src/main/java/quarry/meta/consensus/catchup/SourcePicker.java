package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.CopyInfo;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Chooses whom to ask for a checkpoint: a node where an earlier transfer can resume, or the member
 * ahead in one of the {@link Chains}, or any node that offers one, listeners before voters, or the
 * parent. The leader is asked only after all else has failed. A voter asks only voters. A node that
 * has hung, crawled or kept breaking off comes after all others, and before those one that has not
 * answered, until it does. Listeners often fail together, so once a few have, followers come first.
 * A node that is merely slow is passed over while another offers, and then comes just before the
 * leader.
 */
final class SourcePicker {
  /** The directory takes about this long to show that a node has stopped offering. */
  private static final long AVOID_NANOS = SECONDS.toNanos(2);

  /** How long the directory must show no other node with data before the leader is asked. */
  private static final long LAST_RESORT_NANOS = SECONDS.toNanos(2);

  /** In a crowd that is starting, directories and new connections take seconds. */
  private static final long LISTENERS_LAST_RESORT_NANOS = SECONDS.toNanos(8);

  /** A chain mends itself in this time. A listener that is still left out then looks elsewhere. */
  private static final long MENDING_NANOS = SECONDS.toNanos(6);

  /** For this long a listener asks only nodes that have the checkpoint which it has begun. */
  private static final long RESUMING_NANOS = SECONDS.toNanos(12);

  /** One may have died, or be slow to greet. So many silent listeners suggest a common cause. */
  private static final int SILENT_LISTENERS = 3;

  /** Each makes a checkpoint for nothing, and if so many are slow, all may be. */
  private static final int MAX_PASSED_OVER = 3;

  /**
   * A node to ask.
   *
   * @param isAhead whether it is ahead of this node in the order of the chains
   * @param asHead whether this node saw no member of its chain that it could have asked instead
   */
  record Choice(Peer source, boolean lastResort, boolean isAhead, boolean asHead) {
    Choice(Peer source, boolean lastResort) {
      this(source, lastResort, false, true);
    }
  }

  private final String selfId;
  private final LocalProgress progress;
  private final KnownVoters voters;
  private final RandomGenerator random;
  private final Map<String, Long> failedNanos = new HashMap<>();

  private record BreakOff(long checkpointId, long missingBytes) {}

  /** Where each source's latest copy broke off. */
  private final Map<String, BreakOff> breakOffs = new HashMap<>();

  /** How often each source has hung, or broken off with nothing gained. */
  private final Map<String, Integer> faults = new HashMap<>();

  /** How often each source has been asked since it last answered. */
  private final Map<String, Integer> silences = new HashMap<>();

  private final Set<String> passedOver = new HashSet<>();
  private final Set<String> leftForListeners = new HashSet<>();

  private boolean hasLeftCrawl;
  private boolean hasListenerHung;
  private long promisingNanos;
  private @Nullable Peer referral;

  SourcePicker(
      String selfId, LocalProgress progress, KnownVoters voters, RandomGenerator random, long now) {
    this.selfId = selfId;
    this.progress = progress;
    this.voters = voters;
    this.random = random;
    this.promisingNanos = now;
  }

  void failed(Peer source, long now) {
    failedNanos.put(source.id(), now);
  }

  /** A source has the data and no free place, though an old directory may not show that. */
  void onFull(long now) {
    promisingNanos = now;
  }

  void onSilent(Peer source) {
    silences.merge(source.id(), 1, Integer::sum);
  }

  void onAnswered(Peer source) {
    silences.remove(source.id());
  }

  void onHung(Peer source) {
    distrust(source);
    hasListenerHung |= !isVoter(source.id());
  }

  /** Returns whether to leave a source that is slow to make a checkpoint. */
  boolean passOverSlowStart(Peer source, List<NodeInfo> directory) {
    boolean passes = passOver(source, directory);
    hasListenerHung |= passes && !isVoter(source.id());
    return passes;
  }

  /** A source that was passed over has made its checkpoint before any other. */
  void onReadyFirst(Peer source) {
    passedOver.remove(source.id());
  }

  /** Returns whether to leave a source that crawls. If a second does, the cause is likely here. */
  boolean passOverCrawl(Peer source, List<NodeInfo> directory) {
    boolean passes = !hasLeftCrawl && passOver(source, directory);
    hasLeftCrawl |= passes;
    return passes;
  }

  /**
   * Returns whether to leave a voter that sends nothing, before a patience of minutes runs out. No
   * listener offered when it was chosen, and one may since have begun to. Each is left so once.
   */
  boolean leaveForListener(Peer source, List<NodeInfo> directory) {
    boolean leaves =
        isVoter(source.id())
            && !areListenersFailing()
            && trusted(directory).stream()
                .anyMatch(node -> !isVoter(node.getId()) && couldReplace(source, node))
            && leftForListeners.add(source.id());
    if (leaves) {
      distrust(source);
    }
    return leaves;
  }

  private boolean passOver(Peer source, List<NodeInfo> directory) {
    return passedOver.size() < MAX_PASSED_OVER
        && trusted(directory).stream().anyMatch(node -> couldReplace(source, node))
        && passedOver.add(source.id());
  }

  private boolean couldReplace(Peer source, NodeInfo node) {
    return !node.getId().equals(source.id())
        && !silences.containsKey(node.getId())
        && node.getServing()
        && isOffering(node)
        && (node.getRole() == NodeInfo.Role.FOLLOWER
            || (node.getRole() == NodeInfo.Role.LISTENER && !progress.isVoter()));
  }

  private boolean isVoter(String id) {
    return voters.peers().stream().anyMatch(voter -> voter.id().equals(id));
  }

  private boolean areListenersFailing() {
    return hasListenerHung
        || silences.keySet().stream().filter(id -> !isVoter(id)).count() >= SILENT_LISTENERS;
  }

  void distrust(Peer source) {
    faults.merge(source.id(), 1, Integer::sum);
  }

  /**
   * A copy has ended unfinished. Returns whether it added nothing to an earlier one from there, as
   * when the source fails at the same place each time. Copies of two checkpoints never add up.
   */
  boolean brokeOff(Peer source, long checkpointId, long missingBytes) {
    BreakOff last = breakOffs.put(source.id(), new BreakOff(checkpointId, missingBytes));
    boolean fruitless =
        last != null
            && (last.checkpointId() != checkpointId || missingBytes >= last.missingBytes());
    if (fruitless) {
      distrust(source);
    }
    return fruitless;
  }

  /** Takes the receivers of a source that had no place. Returns whether one is worth asking. */
  boolean refer(List<Member> receivers) {
    List<Member> fresh =
        receivers.stream()
            .filter(m -> !m.getId().equals(selfId) && !failedNanos.containsKey(m.getId()))
            .filter(m -> !faults.containsKey(m.getId()))
            .toList();
    if (fresh.isEmpty() || progress.isVoter()) {
      return false;
    }
    Member chosen = fresh.get(random.nextInt(fresh.size()));
    referral = new Peer(chosen.getId(), chosen.getAddress());
    return true;
  }

  /**
   * Returns whom to ask next, if anybody.
   *
   * @param refusedNanos how long this node has had no place anywhere
   */
  @Nullable Choice pick(
      List<NodeInfo> directory,
      @Nullable Peer parent,
      CopyInfo own,
      long atLeastIndex,
      long refusedNanos,
      long now) {
    failedNanos.values().removeIf(nanos -> now - nanos > AVOID_NANOS);
    Peer referred = referral;
    referral = null;
    List<NodeInfo> ahead = ahead(directory, own, atLeastIndex);
    List<NodeInfo> holders =
        trusted(directory).stream()
            .filter(node -> !progress.isVoter() && Chains.hasSameCheckpoint(node, own))
            .filter(node -> node.getCopy().getHeldBytes() > own.getHeldBytes())
            .filter(node -> !node.getCatchingUp() || isOffering(node))
            .toList();
    List<NodeInfo> free = holders.stream().filter(SourcePicker::isOffering).toList();
    boolean insists =
        (!ahead.isEmpty() && refusedNanos < MENDING_NANOS)
            || (!holders.isEmpty() && refusedNanos < RESUMING_NANOS);
    // Later these get only half of the tries, since they may all be out of reach.
    if (insists || ((!ahead.isEmpty() || !holders.isEmpty()) && random.nextBoolean())) {
      NodeInfo chosen = anyOf(free.stream().filter(node -> !node.getCatchingUp()).toList());
      if (chosen == null) {
        chosen =
            ahead.stream()
                .filter(node -> holders.isEmpty() || Chains.hasSameCheckpoint(node, own))
                .filter(this::mayAsk)
                .findFirst()
                .orElse(null);
      }
      if (chosen == null && (ahead.isEmpty() || refusedNanos >= MENDING_NANOS)) {
        chosen = anyOf(holders);
      }
      if (chosen != null || insists) {
        return chosen == null
            ? null
            : choose(chosen, own, holders.contains(chosen), ahead.isEmpty());
      }
    }
    return referred != null
        ? new Choice(referred, false, false, ahead.isEmpty())
        : pickAny(directory, parent, own, atLeastIndex, ahead.isEmpty(), now);
  }

  /** Whether a trusted node, other than the one named, shows some of this node's checkpoint. */
  boolean hasOtherHolder(List<NodeInfo> directory, CopyInfo own, @Nullable Peer besides) {
    return trusted(directory).stream()
        .filter(node -> besides == null || !node.getId().equals(besides.id()))
        .anyMatch(node -> Chains.hasSameCheckpoint(node, own));
  }

  /**
   * Returns whom to ask for the rest of this node's checkpoint, if anybody. Some node that has it
   * always has a place, since each member brings one.
   */
  @Nullable Choice pickHolder(List<NodeInfo> directory, CopyInfo own, long now) {
    failedNanos.values().removeIf(nanos -> now - nanos > AVOID_NANOS);
    Chains.Turn turn = new Chains.Turn(own.getTicket(), selfId);
    List<NodeInfo> holders =
        trusted(directory).stream().filter(node -> Chains.hasSameCheckpoint(node, own)).toList();
    List<NodeInfo> whole = holders.stream().filter(node -> !node.getCatchingUp()).toList();
    NodeInfo chosen = anyOf(whole.stream().filter(SourcePicker::isOffering).toList());
    if (chosen == null) {
      chosen = Chains.nearest(holders, turn).stream().filter(this::mayAsk).findFirst().orElse(null);
    }
    if (chosen == null) {
      chosen =
          anyOf(
              holders.stream()
                  .filter(SourcePicker::isOffering)
                  .filter(
                      node ->
                          node.getCopy().getHeldBytes() > own.getHeldBytes()
                              || Chains.Turn.of(node).isAheadOf(turn))
                  .toList());
    }
    chosen = chosen == null ? anyOf(whole) : chosen;
    return chosen == null ? null : choose(chosen, own, true, false);
  }

  /** The members of this node's chain that it would ask. */
  List<NodeInfo> ahead(List<NodeInfo> directory, CopyInfo own, long atLeastIndex) {
    return Chains.ahead(trusted(directory), selfId, own, atLeastIndex);
  }

  List<NodeInfo> trusted(List<NodeInfo> directory) {
    return directory.stream()
        .filter(node -> !node.getId().equals(selfId) && !faults.containsKey(node.getId()))
        .filter(node -> !passedOver.contains(node.getId()))
        .toList();
  }

  private boolean mayAsk(NodeInfo node) {
    return !failedNanos.containsKey(node.getId());
  }

  private @Nullable NodeInfo anyOf(List<NodeInfo> nodes) {
    List<NodeInfo> fresh = nodes.stream().filter(this::mayAsk).toList();
    return fresh.isEmpty() ? null : fresh.get(random.nextInt(fresh.size()));
  }

  private Choice choose(NodeInfo node, CopyInfo own, boolean lastResort, boolean asHead) {
    return new Choice(
        new Peer(node.getId(), node.getAddress()),
        lastResort || canResume(node),
        Chains.Turn.of(node).isAheadOf(new Chains.Turn(own.getTicket(), selfId)),
        asHead);
  }

  /**
   * The followers that listeners leave alone, so that a majority does nothing but commit. Every
   * listener picks the same, so a crowd has few checkpoints made and converted.
   */
  private Set<String> sparedFollowers(List<NodeInfo> filled) {
    if (progress.isVoter()) {
      return Set.of();
    }
    return trusted(filled).stream()
        .filter(node -> node.getRole() == NodeInfo.Role.FOLLOWER && node.getServing())
        .map(NodeInfo::getId)
        .sorted()
        .skip(Math.max(1, (voters.peers().size() - 1) / 2))
        .collect(Collectors.toSet());
  }

  private @Nullable Choice pickAny(
      List<NodeInfo> directory,
      @Nullable Peer parent,
      CopyInfo own,
      long atLeastIndex,
      boolean asHead,
      long now) {
    List<NodeInfo> filled =
        directory.stream()
            .filter(
                node ->
                    !node.getId().equals(selfId)
                        && (!node.getCatchingUp() || isOffering(node) || canResume(node)))
            .filter(node -> !progress.isVoter() || node.getRole() != NodeInfo.Role.LISTENER)
            .toList();
    if (filled.stream()
        .anyMatch(
            node ->
                isMerelyBusy(node, atLeastIndex)
                    && !faults.containsKey(node.getId())
                    && !silences.containsKey(node.getId()))) {
      promisingNanos = now;
    }
    boolean lastResort =
        now - promisingNanos
            > (progress.isVoter() ? LAST_RESORT_NANOS : LISTENERS_LAST_RESORT_NANOS);
    Set<String> spared = sparedFollowers(filled);
    List<NodeInfo> usable =
        filled.stream()
            .filter(this::mayAsk)
            .filter(
                node ->
                    lastResort
                        || progress.isVoter()
                        || canResume(node)
                        || (isOffering(node) && !spared.contains(node.getId())))
            .toList();
    boolean listenersLast = areListenersFailing();
    Comparator<NodeInfo> order =
        Comparator.comparingInt((NodeInfo node) -> faults.getOrDefault(node.getId(), 0))
            .thenComparingInt(node -> silences.getOrDefault(node.getId(), 0))
            .thenComparingInt(node -> rank(node, spared, listenersLast));
    List<NodeInfo> best =
        usable.stream()
            .min(order)
            .map(first -> usable.stream().filter(node -> order.compare(node, first) == 0).toList())
            .orElse(List.of());
    if (best.isEmpty()) {
      Choice voter = lastResort ? anyVoter() : null;
      // Not before the directory has come, which may show a better source.
      boolean askParent =
          voter == null && parent != null && directory.size() > 1 && !spared.contains(parent.id());
      return askParent ? new Choice(Objects.requireNonNull(parent), false) : voter;
    }
    return choose(best.get(random.nextInt(best.size())), own, lastResort, asHead);
  }

  /** The directory comes from the parent, which may be out of touch itself. */
  private @Nullable Choice anyVoter() {
    return voters.peers().stream()
        .filter(voter -> !voter.id().equals(selfId) && !failedNanos.containsKey(voter.id()))
        .min(
            Comparator.comparing((Peer voter) -> silences.getOrDefault(voter.id(), 0))
                .thenComparing(voter -> voter.equals(voters.leader()))
                .thenComparing(Peer::id))
        .map(voter -> new Choice(voter, true))
        .orElse(null);
  }

  /** Has the data and no free place, so a place there, or at one that it fills, will come. */
  private static boolean isMerelyBusy(NodeInfo node, long atLeastIndex) {
    return node.getRole() != NodeInfo.Role.LEADER
        && !isOffering(node)
        && node.getAppliedIndex() >= atLeastIndex;
  }

  /** Only listeners offer runs, and only listeners ask them. */
  static boolean isOffering(NodeInfo node) {
    return node.getOffersCheckpoint() || node.getOffersRuns();
  }

  private boolean canResume(NodeInfo node) {
    return node.getCheckpointReceiversList().contains(selfId);
  }

  private int rank(NodeInfo node, Set<String> spared, boolean listenersLast) {
    if (passedOver.contains(node.getId()) && node.getRole() != NodeInfo.Role.LEADER) {
      return 7;
    } else if (canResume(node) && !passedOver.contains(node.getId())) {
      return 0;
    } else if (listenersLast && node.getRole() == NodeInfo.Role.LISTENER) {
      return 6;
    }
    return switch (node.getRole()) {
      // The end of a chain that is well under way spares a voter another conversion.
      case LISTENER -> node.getServing() ? 1 : node.getCopy().getBytesPerSecond() > 0 ? 2 : 4;
      case LEADER -> voters.peers().size() > 1 ? 8 : 5;
      default -> spared.contains(node.getId()) ? 5 : 3;
    };
  }
}
