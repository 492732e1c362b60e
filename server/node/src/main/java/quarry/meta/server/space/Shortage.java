package quarry.meta.server.space;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * What a leader knows of the voters' room for new keys. A voter reports that it is short of space
 * whether it lacks disk or memory, and only of itself does the leader know which.
 */
record Shortage(
    List<NodeInfo> nodes,
    List<String> voterIds,
    String leaderId,
    boolean leaderLacksDisk,
    boolean leaderLacksMemory) {
  /**
   * Only the membership's voters count. A process that is not yet added, still joining or removed
   * is in no quorum, and no fault of a listener may block a write (P1).
   */
  Shortage {
    nodes = nodes.stream().filter(node -> voterIds.contains(node.getId())).toList();
  }

  /** Why new keys are refused, or empty. */
  String problem() {
    if (leaderLacksDisk) {
      return refusal("disk space", "enlarge the disks");
    } else if (leaderLacksMemory) {
      return refusal("memory for their filters", "give the voters more memory");
    }
    return costsQuorum()
        ? refusal("disk space or memory", "enlarge whichever those voters' logs warn of")
        : "";
  }

  /** Whether another leader could take new keys that this one cannot. */
  boolean isLeadersAlone() {
    return (leaderLacksDisk || leaderLacksMemory) && !costsQuorum();
  }

  List<String> successors() {
    return nodes.stream()
        .filter(node -> node.getServing() && !node.getShortOfSpace())
        .map(NodeInfo::getId)
        .toList();
  }

  /** Whether losing the voters that are short would cost the quorum. */
  private boolean costsQuorum() {
    long roomy = nodes.stream().filter(voter -> !voter.getShortOfSpace()).count();
    return nodes.stream().anyMatch(NodeInfo::getShortOfSpace) && roomy <= voterIds.size() / 2;
  }

  private String refusal(String lack, String remedy) {
    String ids =
        Stream.concat(
                nodes.stream().filter(NodeInfo::getShortOfSpace).map(NodeInfo::getId),
                leaderLacksDisk || leaderLacksMemory ? Stream.of(leaderId) : Stream.empty())
            .distinct()
            .sorted()
            .limit(5)
            .collect(Collectors.joining(", "));
    return ("New keys are refused, since the cluster is short of %s (on %s). Reads and deletes go"
            + " on. Delete keys, or %s.")
        .formatted(lack, ids, remedy);
  }
}
