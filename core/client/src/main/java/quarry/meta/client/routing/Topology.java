package quarry.meta.client.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.RangeOwners;

/**
 * The leader, voters and listeners of one history, by address, as its nodes have described them.
 * Terms start again in each history, so they order only the directories of one.
 */
final class Topology {
  private final BiConsumer<String, List<String>> hint;
  private final Map<String, String> nodeIds = new HashMap<>();
  private final Map<String, String> zones = new HashMap<>();
  private List<String> voters = List.of();
  private List<String> listeners = List.of();
  private @Nullable String leader;
  private long term;
  private int votersAdded;

  /** Who was said to lead that term. A redirect changes only {@link #leader}. */
  private String termLeader = "";

  private RangeOwners owners = RangeOwners.getDefaultInstance();

  /** The address that last named itself as the leader, until it says otherwise or fails. */
  private @Nullable String claimant;

  /** The voters that last named the leader of a lower term than {@link #term}, with that term. */
  private final Map<String, Long> lowerTerms = new HashMap<>();

  /**
   * The terms that most voters have contradicted, with their leaders. Listeners may repeat them.
   */
  private final Map<Long, String> lostLeaders = new HashMap<>();

  /**
   * @param hint takes the IP addresses that a node has found for a name
   */
  Topology(BiConsumer<String, List<String>> hint) {
    this.hint = hint;
  }

  @Nullable String leader() {
    return leader;
  }

  List<String> voters() {
    return voters;
  }

  int votersAdded() {
    return votersAdded;
  }

  List<String> listeners() {
    return listeners;
  }

  /** Has no groups unless reads should be routed by key range. */
  RangeOwners owners() {
    return owners;
  }

  /** Null for an address that is not among {@link #listeners}. */
  @Nullable String zoneOf(String address) {
    return zones.get(address);
  }

  @Nullable String nodeAt(String address) {
    return nodeIds.get(address);
  }

  /** Whether the leader itself says that it leads. Other nodes may name a dead one for ever. */
  boolean hasLiveLeader() {
    return leader != null && leader.equals(claimant);
  }

  void learn(String from, Directory directory) {
    onSilent(from);
    if (directory.hasVotersAdded() && directory.getVotersAdded() < votersAdded) {
      return; // It lags, or is an image of a smaller cluster, whose terms mean nothing here.
    }
    if (directory.getVotersAdded() > votersAdded) {
      votersAdded = directory.getVotersAdded();
      leader = null;
      term = 0;
    }
    if (directory.getListenersCount() > 0) {
      listeners = addresses(directory.getListenersList());
      owners = directory.getOwners();
      zones.clear();
      directory.getListenersList().forEach(node -> zones.put(node.getAddress(), node.getZone()));
    }
    if (isOutvoted(from, directory)) {
      lostLeaders.put(term, termLeader);
      term = directory.getTerm();
      lowerTerms.clear();
    }
    boolean current = directory.getTerm() >= term && (voters.contains(from) || !isLost(directory));
    if (directory.getVotersCount() > 0 && (current || voters.isEmpty())) {
      voters = addresses(directory.getVotersList());
    }
    // A deposed leader that is cut off still names itself, but under an older term.
    if (current && !directory.getLeader().getAddress().isEmpty()) {
      if (directory.getTerm() > term) {
        lowerTerms.clear();
      }
      term = directory.getTerm();
      termLeader = directory.getLeader().getAddress();
      follow(directory.getLeader());
      claimant = from.equals(leader) ? from : claimant;
    }
    nodeIds
        .keySet()
        .removeIf(
            each -> !each.equals(leader) && !voters.contains(each) && !listeners.contains(each));
  }

  /**
   * Terms fall when all voters go back to old disks. Late answers look the same, but then cost only
   * a refusal, since any voter can raise the term again. No check of a read depends on this.
   */
  private boolean isOutvoted(String from, Directory directory) {
    long named = directory.getTerm();
    if (named >= term || directory.getLeader().getAddress().isEmpty() || !voters.contains(from)) {
      return false;
    }
    lowerTerms.put(from, named);
    long agreeing =
        voters.stream().filter(each -> lowerTerms.getOrDefault(each, -1L) == named).count();
    return !hasLiveLeader() && agreeing > voters.size() / 2;
  }

  private boolean isLost(Directory directory) {
    return directory.getLeader().getAddress().equals(lostLeaders.get(directory.getTerm()));
  }

  void follow(NodeAddress named) {
    leader = place(named);
  }

  void onSilent(String address) {
    lowerTerms.remove(address);
    if (address.equals(claimant)) {
      claimant = null;
    }
  }

  /** A revoked leader's term may have been made up, and no real leader would ever outrank it. */
  void onRevoked(String address) {
    votersAdded = 0;
    if (address.equals(leader)) {
      leader = null;
      term = 0;
    }
  }

  private List<String> addresses(List<NodeAddress> nodes) {
    return nodes.stream().map(this::place).filter(each -> !each.isEmpty()).toList();
  }

  /** Notes who is at an address, and returns the address. */
  private String place(NodeAddress node) {
    if (!node.getId().isEmpty()) {
      nodeIds.put(node.getAddress(), node.getId());
    }
    if (node.getIpsCount() > 0) {
      hint.accept(node.getAddress(), node.getIpsList());
    }
    return node.getAddress();
  }
}
