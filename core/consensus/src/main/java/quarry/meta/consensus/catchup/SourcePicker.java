package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.KnownVoters;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Chooses whom to ask for a checkpoint: a receiver that a busy source has named, or a node where an
 * earlier transfer can resume, or any that offers one, listeners before voters, or the parent. The
 * leader is asked only after all else has failed. A voter asks only voters. A node that has hung,
 * or keeps breaking off, comes after all others.
 */
final class SourcePicker {
  /** The directory takes about this long to show that a node has stopped offering. */
  private static final long AVOID_NANOS = SECONDS.toNanos(2);

  /** How long the directory must show no other node with data before the leader is asked. */
  private static final long LAST_RESORT_NANOS = SECONDS.toNanos(2);

  /** A node to ask. */
  record Choice(Peer source, boolean lastResort) {}

  private final String selfId;
  private final LocalProgress progress;
  private final KnownVoters voters;
  private final RandomGenerator random;
  private final Map<String, Long> failedNanos = new HashMap<>();

  /** How near to its end each source's best copy was when it broke off. */
  private final Map<String, Long> leastMissingBytes = new HashMap<>();

  /** How often each source has hung, or broken off with nothing gained. */
  private final Map<String, Integer> faults = new HashMap<>();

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

  void distrust(Peer source) {
    faults.merge(source.id(), 1, Integer::sum);
  }

  /**
   * A copy has ended unfinished. Returns whether it came no nearer to its end than an earlier one
   * from there, as when the source fails at the same place each time.
   */
  boolean brokeOff(Peer source, long missingBytes) {
    boolean fruitless = missingBytes >= leastMissingBytes.getOrDefault(source.id(), Long.MAX_VALUE);
    if (fruitless) {
      distrust(source);
    } else {
      leastMissingBytes.put(source.id(), missingBytes);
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

  @Nullable Choice pick(
      List<NodeInfo> directory, @Nullable Peer parent, long atLeastIndex, long now) {
    if (referral != null) {
      Choice referred = new Choice(referral, false);
      referral = null;
      return referred;
    }
    failedNanos.values().removeIf(nanos -> now - nanos > AVOID_NANOS);
    List<NodeInfo> filled =
        directory.stream()
            .filter(
                node ->
                    !node.getId().equals(selfId)
                        && (!node.getCatchingUp() || isOffering(node) || canResume(node)))
            .filter(node -> !progress.isVoter() || node.getRole() != NodeInfo.Role.LISTENER)
            .toList();
    if (filled.stream()
        .anyMatch(node -> isMerelyBusy(node, atLeastIndex) && !faults.containsKey(node.getId()))) {
      promisingNanos = now;
    }
    boolean lastResort = now - promisingNanos > LAST_RESORT_NANOS;
    List<NodeInfo> usable =
        filled.stream()
            .filter(node -> !failedNanos.containsKey(node.getId()))
            .filter(node -> lastResort || progress.isVoter() || canResume(node) || isOffering(node))
            .toList();
    Comparator<NodeInfo> order =
        Comparator.comparingInt((NodeInfo node) -> faults.getOrDefault(node.getId(), 0))
            .thenComparingInt(this::rank);
    List<NodeInfo> best =
        usable.stream()
            .min(order)
            .map(first -> usable.stream().filter(node -> order.compare(node, first) == 0).toList())
            .orElse(List.of());
    if (best.isEmpty()) {
      Choice voter = lastResort ? anyVoter() : null;
      // Not before the directory has come, which may show a better source.
      boolean askParent = voter == null && parent != null && directory.size() > 1;
      return askParent ? new Choice(Objects.requireNonNull(parent), false) : voter;
    }
    NodeInfo chosen = best.get(random.nextInt(best.size()));
    return new Choice(
        new Peer(chosen.getId(), chosen.getAddress()), lastResort || canResume(chosen));
  }

  /** The directory comes from the parent, which may be out of touch itself. */
  private @Nullable Choice anyVoter() {
    return voters.peers().stream()
        .filter(voter -> !voter.id().equals(selfId) && !failedNanos.containsKey(voter.id()))
        .findFirst()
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
  private static boolean isOffering(NodeInfo node) {
    return node.getOffersCheckpoint() || node.getOffersRuns();
  }

  private boolean canResume(NodeInfo node) {
    return node.getCheckpointReceiversList().contains(selfId);
  }

  private int rank(NodeInfo node) {
    if (canResume(node)) {
      return 0;
    }
    return switch (node.getRole()) {
      case LISTENER -> node.getServing() ? 1 : 3;
      case LEADER -> 4;
      default -> 2;
    };
  }
}
