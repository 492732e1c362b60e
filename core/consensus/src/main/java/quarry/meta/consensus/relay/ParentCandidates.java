package quarry.meta.consensus.relay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * The nodes still to be asked in one round of a search for a parent, best first: those that seem to
 * have a place, in this zone and shallowest first unless they get entries clearly later, then a few
 * others for their fresher news, then the seeds.
 */
final class ParentCandidates {
  /** After this many refusals at one depth, what is known of that depth is probably out of date. */
  private static final int TRIES_PER_DEPTH = 3;

  private static final int TRIES_WITHOUT_PLACE = 2;

  private final TreeNode node;
  private final Follow demand;
  private final Predicate<String> avoided;
  private final Predicate<NodeInfo> suits;

  /** When there is no leader every node is dissatisfied, and only the top few may ask the seeds. */
  private final boolean maySeed;

  private final Map<String, NodeInfo> known = new LinkedHashMap<>();
  private final Set<String> triedAddresses = new HashSet<>();
  private final Map<Integer, Integer> triesByDepth = new HashMap<>();
  private int triesWithoutPlace;
  private long leastDelayNanos;

  /**
   * Starts a round.
   *
   * @param demand what the asker will send to each candidate
   * @param avoided tells the addresses that are not to be asked
   */
  ParentCandidates(
      TreeNode node,
      Follow demand,
      Predicate<String> avoided,
      Predicate<NodeInfo> suits,
      @Nullable ParentLink parent) {
    this.suits = suits;
    this.node = node;
    this.demand = demand;
    this.avoided = avoided;
    this.maySeed = parent == null || parent.isVoter() || !demand.getOnlyIfServing();
    triedAddresses.add(node.settings().self().address());
    if (parent != null) {
      triedAddresses.add(parent.peer().address());
    }
  }

  /** Later news of a node replaces earlier. */
  void learn(Collection<NodeInfo> nodes) {
    nodes.forEach(info -> known.put(info.getId(), info));
  }

  @Nullable Peer next() {
    for (Peer voter : node.voters().peers()) {
      known.putIfAbsent(voter.id(), presumedFollower(voter));
    }
    boolean sparesServing = sparesServingListeners();
    List<NodeInfo> eligible =
        known.values().stream()
            .filter(info -> isEligible(info) && !(sparesServing && isServingListener(info)))
            .toList();
    leastDelayNanos =
        eligible.stream().filter(this::hasPlace).mapToLong(NodeInfo::getDelayNanos).min().orElse(0);
    int bestRank = eligible.stream().mapToInt(this::rank).min().orElse(0);
    List<NodeInfo> best = eligible.stream().filter(info -> rank(info) == bestRank).toList();
    if (best.isEmpty()) {
      return isOptional() || !maySeed ? null : nextSeed();
    }
    NodeInfo chosen = roomierOfTwo(best);
    triedAddresses.add(chosen.getAddress());
    triesByDepth.merge(chosen.getDepth(), 1, Integer::sum);
    triesWithoutPlace += hasPlace(chosen) ? 0 : 1;
    return new Peer(chosen.getId(), chosen.getAddress());
  }

  private static boolean isServingListener(NodeInfo info) {
    return info.getRole() == NodeInfo.Role.LISTENER && info.getServing();
  }

  /**
   * A crowd of empty listeners would all greet the few that serve, and the handshakes alone would
   * put those out of service. Each member that has a place brings more, so the larger the crowd,
   * the more seldom one asks. In the last resort, one with entries needs any log that has the next.
   */
  private boolean sparesServingListeners() {
    boolean hasEntries = node.log().last().getIndex() > node.log().base().getIndex();
    if (hasEntries && (!node.progress().needsCheckpoint() || demand.getLastResort())) {
      return false;
    }
    long crowd =
        known.values().stream()
            .filter(info -> info.getCatchingUp() && !info.getId().equals(node.id()))
            .count();
    return crowd > 1 && node.host().random().nextLong(crowd * crowd) > 0;
  }

  /** Spreads children evenly, without sending a whole crowd to the one node that seems best. */
  private NodeInfo roomierOfTwo(List<NodeInfo> nodes) {
    RandomGenerator random = node.host().random();
    NodeInfo one = nodes.get(random.nextInt(nodes.size()));
    NodeInfo other = nodes.get(random.nextInt(nodes.size()));
    return other.getVacancies() > one.getVacancies() ? other : one;
  }

  /** In no fixed order, so that a crowd does not all greet one voter. */
  private @Nullable Peer nextSeed() {
    List<Peer> seeds = new ArrayList<>(node.settings().seeds());
    Collections.shuffle(seeds, node.host().random());
    for (Peer seed : seeds) {
      if (triedAddresses.add(seed.address())) {
        return seed;
      }
    }
    return null;
  }

  private boolean isOptional() {
    return demand.getBelowDepth() > 0;
  }

  private boolean isEligible(NodeInfo info) {
    boolean voter = info.getRole() != NodeInfo.Role.LISTENER;
    return !triedAddresses.contains(info.getAddress())
        && !avoided.test(info.getAddress())
        && suits.test(info)
        && (info.getServing() || !demand.getOnlyIfServing())
        && (voter || (!node.progress().isVoter() && !info.getParentId().isEmpty()))
        && (voter || triesByDepth.getOrDefault(info.getDepth(), 0) < TRIES_PER_DEPTH)
        && (!isSparedLeader(info) || demand.getLastResort())
        && (hasPlace(info) || (!isOptional() && triesWithoutPlace < TRIES_WITHOUT_PLACE))
        && (!isOptional() || info.getDepth() + 1 < demand.getBelowDepth())
        // Old news of an ancestor may be all that rules a node out, and it can refuse for itself.
        && (demand.getLastResort() || !isAtOrBelowUnwanted(info));
  }

  private boolean isSparedLeader(NodeInfo info) {
    return node.voters().peers().size() > 1
        && info.getId().equals(node.voters().view().getLeaderId());
  }

  private boolean hasPlace(NodeInfo info) {
    return info.getVacancies() > 0
        || node.progress().isVoter()
        || isSparedLeader(info)
        || Claim.weakestAt(info).yieldsTo(demand);
  }

  private int rank(NodeInfo info) {
    if (isSparedLeader(info)) {
      return Integer.MAX_VALUE;
    }
    int byDepth = 2 * info.getDepth() + (info.getVacancies() > 0 ? 0 : 1);
    if (!hasPlace(info)) {
      return Integer.MAX_VALUE / 2 + byDepth;
    }
    boolean late = node.isClearlyLater(info.getDelayNanos(), leastDelayNanos);
    int byZone = node.sharesZoneWith(info) ? 0 : Integer.MAX_VALUE / 8;
    return (late ? Integer.MAX_VALUE / 4 : byZone) + byDepth;
  }

  /** Walks up no further than the node's depth, since stale news may contain a loop. */
  private boolean isAtOrBelowUnwanted(NodeInfo info) {
    NodeInfo ancestor = info;
    for (int steps = Math.min(info.getDepth(), known.size());
        steps >= 0 && ancestor != null;
        steps--) {
      if (isUnwanted(ancestor.getId()) || isUnwanted(ancestor.getParentId())) {
        return true;
      }
      ancestor = known.get(ancestor.getParentId());
    }
    return false;
  }

  private boolean isUnwanted(String id) {
    return id.equals(node.id()) || (!id.isEmpty() && id.equals(demand.getLeavingId()));
  }

  private static NodeInfo presumedFollower(Peer voter) {
    return NodeInfo.newBuilder()
        .setId(voter.id())
        .setAddress(voter.address())
        .setRole(NodeInfo.Role.FOLLOWER)
        .setVacancies(1)
        .setServing(true)
        .build();
  }
}
