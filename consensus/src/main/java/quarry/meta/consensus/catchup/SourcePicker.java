package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.KnownVoters;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Progress;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Chooses whom to ask for a checkpoint: first a node where an earlier transfer can resume, then any
 * that offers one, listeners before voters, and the leader only after all else has failed. A voter
 * asks only voters.
 */
final class SourcePicker {
  /** The directory takes about this long to show that a node has stopped offering. */
  private static final long AVOID_NANOS = SECONDS.toNanos(2);

  /** How long the directory must show no other node with data before the leader is asked. */
  private static final long LAST_RESORT_NANOS = SECONDS.toNanos(2);

  /** A node to ask. */
  record Choice(Peer source, boolean lastResort) {}

  private final String selfId;
  private final Progress progress;
  private final KnownVoters voters;
  private final RandomGenerator random;
  private final Map<String, Long> failedNanos = new HashMap<>();
  private long promisingNanos;

  SourcePicker(
      String selfId, Progress progress, KnownVoters voters, RandomGenerator random, long now) {
    this.selfId = selfId;
    this.progress = progress;
    this.voters = voters;
    this.random = random;
    this.promisingNanos = now;
  }

  void failed(Peer source, long now) {
    failedNanos.put(source.id(), now);
  }

  @Nullable Choice pick(List<NodeInfo> directory, long atLeastIndex, long now) {
    failedNanos.values().removeIf(nanos -> now - nanos > AVOID_NANOS);
    List<NodeInfo> filled =
        directory.stream()
            .filter(node -> !node.getId().equals(selfId) && !node.getCatchingUp())
            .filter(node -> !progress.isVoter() || node.getRole() != NodeInfo.Role.LISTENER)
            .toList();
    if (filled.stream().anyMatch(node -> isMerelyBusy(node, atLeastIndex))) {
      promisingNanos = now;
    }
    boolean lastResort = now - promisingNanos > LAST_RESORT_NANOS;
    List<NodeInfo> usable =
        filled.stream()
            .filter(node -> !failedNanos.containsKey(node.getId()))
            .filter(
                node ->
                    lastResort || progress.isVoter() || canResume(node) || node.getOffersSnapshot())
            .toList();
    int bestRank = usable.stream().mapToInt(this::rank).min().orElse(0);
    List<NodeInfo> best = usable.stream().filter(node -> rank(node) == bestRank).toList();
    if (best.isEmpty()) {
      return lastResort ? anyVoter() : null;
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
        && !node.getOffersSnapshot()
        && node.getAppliedIndex() >= atLeastIndex;
  }

  private boolean canResume(NodeInfo node) {
    return node.getSnapshotReceiversList().contains(selfId);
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
