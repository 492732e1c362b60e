package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Looks in the directory for a better place than a working parent gives: one that gets entries
 * clearly sooner, or else one in this node's zone, or else one that is shallower, or else a voter
 * with fewer children. For the last two a node tries by chance, so that the tries are about as many
 * as the vacancies. A shallower place that a narrower listener holds is always worth a try.
 */
final class Rebalancer {
  /** The mean. It is longer than the directory takes to show a move. */
  private static final long INTERVAL_NANOS = SECONDS.toNanos(3);

  /** A slow parent soon has vacancies, which must not draw its old children back. */
  private static final long SHUN_NANOS = SECONDS.toNanos(60);

  /** The pause doubles with each try for a nearer parent, as the delay may be this node's own. */
  private static final long LEAST_PAUSE_NANOS = MILLISECONDS.toNanos(250);

  private static final long MOST_PAUSE_NANOS = SECONDS.toNanos(60);

  /**
   * What to look for.
   *
   * @param belowDepth the depth that this node must be above afterwards
   * @param nearer whether a candidate must also prove to be clearly nearer
   */
  record Wish(Predicate<NodeInfo> suits, int belowDepth, boolean nearer) {}

  private final TreeNode node;
  private final RandomGenerator random;
  private final Supplier<List<NodeInfo>> directory;
  private final Map<String, Long> shunnedUntilNanos = new HashMap<>();
  private long nextLookNanos;
  private long nextNearerNanos;
  private long triedNanos;
  private long pauseNanos = LEAST_PAUSE_NANOS;

  Rebalancer(TreeNode node, Supplier<List<NodeInfo>> directory) {
    this.node = node;
    this.random = node.host().random();
    this.directory = directory;
    this.nextNearerNanos = node.now();
    this.triedNanos = nextNearerNanos;
    this.nextLookNanos = nextNearerNanos + INTERVAL_NANOS;
  }

  void shun(Peer slowParent, long now) {
    shunnedUntilNanos.put(slowParent.id(), now + SHUN_NANOS);
  }

  @Nullable Wish look(ParentLink parent, int depth, long now) {
    // A busy machine's delay is mostly its own, and each try would cost it new connections.
    Wish wish = now >= nextNearerNanos && !node.pace().isBusy() ? nearer(parent, now) : null;
    if (wish != null || now < nextLookNanos) {
      return wish;
    }
    nextLookNanos = now + random.nextLong(INTERVAL_NANOS / 2, INTERVAL_NANOS * 3 / 2);
    shunnedUntilNanos.values().removeIf(until -> now >= until);
    Map<String, NodeInfo> zone = new HashMap<>();
    directory.get().stream()
        .filter(node::sharesZoneWith)
        .forEach(info -> zone.put(info.getId(), info));
    boolean isFedInZone = zone.containsKey(parent.peer().id());
    Predicate<NodeInfo> inReach = info -> !isFedInZone || node.sharesZoneWith(info);
    Predicate<NodeInfo> sound =
        info ->
            !shunnedUntilNanos.containsKey(info.getId())
                && inReach.test(info)
                && !node.isClearlyLater(info.getDelayNanos(), parent.delayNanos());
    Predicate<NodeInfo> local = sound.and(info -> savesACopy(info, zone));
    if (!isFedInZone && zone.values().stream().anyMatch(local)) {
      return new Wish(local, Integer.MAX_VALUE, false);
    }
    return depth > 1 ? shallower(sound, inReach, depth) : emptier(sound, parent.peer().id());
  }

  /**
   * Whether a node of this zone could feed this one, from a voter there or from a listener that
   * should go on bringing the log into the zone. Of two such listeners, that is the lower id.
   */
  private boolean savesACopy(NodeInfo candidate, Map<String, NodeInfo> zone) {
    if (!node.sharesZoneWith(candidate)
        || candidate.getVacancies() == 0
        || !candidate.getServing()
        || (candidate.getRole() == NodeInfo.Role.LEADER && node.voters().peers().size() > 1)) {
      return false;
    }
    NodeInfo top = candidate;
    // Stale news may contain a loop.
    for (int steps = zone.size(); steps > 0 && !top.getId().equals(node.id()); steps--) {
      NodeInfo above = zone.get(top.getParentId());
      if (above == null) {
        return top.getRole() != NodeInfo.Role.LISTENER || top.getId().compareTo(node.id()) < 0;
      }
      top = above;
    }
    return false;
  }

  private @Nullable Wish nearer(ParentLink parent, long now) {
    long own = parent.delayNanos();
    Predicate<NodeInfo> suits =
        info ->
            info.getVacancies() > 0
                && info.getServing()
                && !info.getId().equals(parent.peer().id())
                && node.isClearlyLater(own, info.getDelayNanos());
    boolean late = node.isClearlyLater(own, 0);
    boolean worthTrying = late && directory.get().stream().anyMatch(suits);
    nextNearerNanos = now + (worthTrying ? pauseNanos : late ? SECONDS.toNanos(1) : 0);
    if (worthTrying) {
      pauseNanos = Math.min(2 * pauseNanos, MOST_PAUSE_NANOS);
      triedNanos = now;
    } else if (now - triedNanos > INTERVAL_NANOS + pauseNanos) {
      pauseNanos = LEAST_PAUSE_NANOS;
    }
    return worthTrying ? new Wish(suits, Integer.MAX_VALUE, true) : null;
  }

  private @Nullable Wish shallower(
      Predicate<NodeInfo> sound, Predicate<NodeInfo> inReach, int depth) {
    long vacancies = 0;
    long rivals = 1;
    boolean isServing = false;
    boolean seesNarrower = false;
    for (NodeInfo info : directory.get()) {
      if (info.getDepth() + 1 < depth && sound.test(info)) {
        vacancies += info.getVacancies();
        seesNarrower |= Claim.weakestAt(info).isNarrowerThan(node.settings().maxChildren());
      }
      isServing |= info.getId().equals(node.id()) && info.getServing();
      rivals += info.getDepth() == depth && inReach.test(info) ? 1 : 0;
    }
    return random.nextLong(rivals) < vacancies || (isServing && seesNarrower)
        ? new Wish(sound, depth, false)
        : null;
  }

  /** A follower's link carries one stream for each child, and the fullest fills first. */
  private @Nullable Wish emptier(Predicate<NodeInfo> sound, String parentId) {
    List<NodeInfo> all = directory.get();
    int here =
        all.stream()
            .filter(info -> info.getId().equals(parentId))
            .mapToInt(NodeInfo::getVacancies)
            .findAny()
            .orElse(node.settings().maxChildren());
    Predicate<NodeInfo> suits =
        sound.and(
            info -> info.getRole() == NodeInfo.Role.FOLLOWER && info.getVacancies() > here + 1);
    long siblings = all.stream().filter(info -> info.getParentId().equals(parentId)).count();
    return all.stream().anyMatch(suits) && random.nextLong(Math.max(1, siblings)) == 0
        ? new Wish(suits, 2, false)
        : null;
  }
}
