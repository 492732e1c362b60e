package quarry.meta.client.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for a read: of a few from a bounded subset of the listeners, the one likely to
 * answer soonest, in the client's own zone if it can. The subset is in a random order, and only as
 * much of it is dialled as {@link ReadSpread} says. Followers serve only while no listener can, and
 * the leader only while no follower can. A node that is overloaded still counts as one that can, so
 * an overload stays where it is. The exception is a {@link ListenerShortage}, in which followers
 * take the reads that listeners would keep waiting.
 */
final class Balancer {
  /** Reads that arrive together stay on one connection, to share a system call, up to this many. */
  private static final int BURST = 128;

  /** About the time between a listener's checks, so that the replies share a packet too. */
  static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * A voter that stands in for listeners owes no more, since commits need it, unless it is a
   * follower and answers more promptly.
   */
  private static final int MAX_OWED_BY_STAND_IN = 64;

  /**
   * Comparing all would crowd reads onto so few nodes that each one's hiccups showed in the p99.
   */
  private static final int MAX_COMPARED = 4;

  /** A node that owes this many reads is taken to be twice as slow as it has been. */
  private static final int OWED_TO_DOUBLE = 256;

  /** A full subset swaps one member in one refresh out of this many, so new listeners get work. */
  private static final int SWAP_ONE_IN = 8;

  /** While the whole subset is failing, other listeners are tried this often. */
  private static final long REPLACE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Where it can, one member in this many is from another zone, in case the client's own fails. */
  private static final int ELSEWHERE_ONE_IN = 4;

  /** A voter's connections are closed once reads have gone elsewhere for this long. */
  private static final long VOTER_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RoutingOptions options;
  private final Remotes remotes;
  private final Discovery discovery;
  private final Hedging hedging;
  private final RandomGenerator random;
  private final ReadSpread spread;
  private final ListenerShortage shortage;
  private final List<Remote> subset = new ArrayList<>();

  /** The members of the subset that are in this client's zone. */
  private final List<Remote> nearby = new ArrayList<>();

  private long answersSeen;
  private long updatedAt;
  private long readAt;
  private @Nullable Link burstLink;
  private int burstLeft;
  private long burstAt;

  Balancer(
      RoutingOptions options,
      Remotes remotes,
      Discovery discovery,
      Hedging hedging,
      RandomGenerator random,
      long now) {
    this.options = options;
    this.remotes = remotes;
    this.discovery = discovery;
    this.hedging = hedging;
    this.random = random;
    this.spread = new ReadSpread(hedging.budget, now);
    this.shortage = new ListenerShortage(now);
    this.updatedAt = now;
    this.readAt = now;
    options.readNodes().forEach(address -> subset.add(remotes.get(address, now)));
  }

  boolean uses(Remote remote) {
    return subset.contains(remote);
  }

  void onStarted(Call call, long now) {
    if (call.isRead() && call.node == null) {
      spread.onRead(now);
      readAt = now;
    }
  }

  void poll(List<Remote> nodes, long now) {
    // Voters have few places, and a crowd that turned to them in an overload would keep them all.
    for (Remote node : nodes) {
      if (node.isUnusedSince(readAt - VOTER_IDLE_NANOS, now)
          && node.servedWrites() == 0
          && !subset.isEmpty()
          && discovery.voters().contains(node.address)) {
        node.closeIdle();
      }
    }
    if (answersSeen > 0) {
      shortage.count(subset, now);
    }
  }

  /** The listeners that reads go to. */
  List<Remote> serving(long now) {
    List<Remote> near = serving(nearby, now);
    return near.isEmpty() ? serving(subset, now) : near;
  }

  private List<Remote> serving(List<Remote> nodes, long now) {
    return needed(
        nodes.stream().filter(node -> node.isForCalls() && canServe(node, now)).toList(), now);
  }

  /** Whether reads may only be waiting for a new connection, or for a node that is overloaded. */
  boolean mayBeAnsweredSoon(long now) {
    return remotes.all().stream()
        .anyMatch(node -> node.isForCalls() && (node.isSilent() || isOpeningUp(node, now)));
  }

  private static boolean awaitsFirstAnswers(Remote node) {
    return node.window.isEasingIn() && node.owedReads() >= node.window.size();
  }

  private boolean isOpeningUp(Remote node, long now) {
    return node.isStarting(now) || (awaitsFirstAnswers(node) && canServe(node, now));
  }

  /** Returns null if the read must wait. */
  @Nullable Link pick(long now) {
    Link link = burstLink;
    if (link == null
        || burstLeft-- <= 0
        || now - burstAt > BURST_NANOS
        || !link.isOpen()
        || link.isFull()
        || link.remote.isRefusing(now)) {
      Remote remote = choose(null, now);
      link = remote == null ? null : remote.nextLink();
      burstLink = link;
      burstAt = now;
      // A node that has been slow is tried with one read, or trials alone would set the p99.
      burstLeft = remote != null && isSlow(remote) ? 0 : BURST - 1;
    }
    return link;
  }

  /** For a read that these nodes can never answer: another listener, a follower, or the leader. */
  @Nullable Link pickBeyond(List<String> addresses, long now) {
    List<Remote> nodes = new ArrayList<>(subset);
    nodes.removeIf(node -> addresses.contains(node.address));
    Remote best = bestOf(nodes, null, options.connectionsPerNode(), now);
    if (best == null && options.readNodes().isEmpty() && !isWorthWaitingFor(nodes, now)) {
      best = bestVoter(addresses, null, now);
    }
    return best == null ? null : best.nextLink();
  }

  /**
   * For a read that some node has failed, so that it tries every node before it repeats one: sound
   * listeners, then followers, the leader, and last the listeners that have failed other reads.
   * Returns null if the next in that order cannot take it yet, or if all have been tried.
   */
  @Nullable Link pickUntried(Call call, long now) {
    List<Remote> untried = new ArrayList<>(subset);
    untried.removeIf(node -> call.failedAt.contains(node.address));
    // Listeners may hang together, and there is no time to wait for each.
    List<Remote> sound =
        call.overdueAttempts > 1
            ? List.of()
            : untried.stream().filter(node -> !node.hasFailed(now)).toList();
    List<Remote> near = sound.stream().filter(nearby::contains).toList();
    Remote best = bestOf(needed(near, now), null, options.connectionsPerNode(), now);
    if (best == null) {
      best = bestOf(needed(sound, now), null, options.connectionsPerNode(), now);
    }
    if (best != null || isWorthWaitingFor(sound, now)) {
      return linkUnlessOwing(best, Integer.MAX_VALUE);
    }
    if (options.readNodes().isEmpty() && !mayBeOverload(call, now)) {
      best = bestVoter(call.failedAt, null, now);
      if (best != null || isWorthWaitingFor(voters(call.failedAt, now), now)) {
        return linkUnlessOwing(best, mostOwedBy(best));
      }
    }
    best = bestOf(needed(untried, now), null, options.connectionsPerNode(), now);
    if (best == null && call.liveAttempts == 0 && !isWorthWaitingFor(untried, now)) {
      call.failedAt = List.of();
    }
    return linkUnlessOwing(best, Integer.MAX_VALUE);
  }

  /** An overload stays with the listeners, even if it shows only as a backlog without answers. */
  private boolean mayBeOverload(Call call, long now) {
    return subset.stream()
        .anyMatch(
            node -> node.isBusy(now) || (call.overdueAttempts > 0 && node.hasHungWithBacklog(now)));
  }

  private static @Nullable Link linkUnlessOwing(@Nullable Remote node, int reads) {
    Remote free = unlessOwing(node, reads);
    return free == null ? null : free.nextLink();
  }

  /** Returns a node other than the slow one that is making progress, if there is one. */
  @Nullable Link pickInsteadOf(Remote slow, long now) {
    Remote remote = choose(slow, now);
    return remote == null || hedging.isStalled(remote, now) ? null : remote.nextLink();
  }

  /**
   * Whether reads wait because their nodes have too much to do, and not because those have failed.
   */
  boolean isOverloaded(long now) {
    List<Remote> serving = subset.isEmpty() ? remotes.all() : subset;
    return !shortage.areReturning(now) && serving.stream().anyMatch(node -> node.isBusy(now));
  }

  /** Why a read may have found no node. */
  String problem() {
    return subset.isEmpty() ? discovery.problem() : subset.get(0).problem();
  }

  private @Nullable Remote choose(@Nullable Remote avoid, long now) {
    if (options.readNodes().isEmpty() && answersSeen != discovery.answers()) {
      answersSeen = discovery.answers();
      updateSubset(now);
    }
    Remote near = bestOf(needed(nearby, now), avoid, options.connectionsPerNode(), now);
    if (near == null ? isConnectingNearby(now) : hasRoom(near, now)) {
      return near;
    }
    Remote best = bestOf(needed(subset, now), avoid, options.connectionsPerNode(), now);
    if (best != null || !options.readNodes().isEmpty() || isWorthWaitingFor(subset, now)) {
      Remote follower = shortage.isShort(now) ? followerInsteadOf(best, avoid, now) : null;
      return follower != null ? follower : unlessOwing(best, Integer.MAX_VALUE);
    }
    if (now - updatedAt > REPLACE_GAP_NANOS) {
      updateSubset(now);
    }
    best = bestVoter(List.of(), avoid, now);
    return unlessOwing(best, mostOwedBy(best));
  }

  private int mostOwedBy(@Nullable Remote voter) {
    if (subset.isEmpty()) {
      return Integer.MAX_VALUE;
    }
    return voter == null || voter.address.equals(discovery.leader())
        ? MAX_OWED_BY_STAND_IN
        : Math.max(MAX_OWED_BY_STAND_IN, voter.window.promptSize());
  }

  /** Returns null if the listener would answer promptly, or no follower has room. */
  private @Nullable Remote followerInsteadOf(
      @Nullable Remote listener, @Nullable Remote avoid, long now) {
    if (listener != null && listener.owedReads() < listener.window.promptSize()) {
      return null;
    }
    List<Remote> followers = neededFollowers(List.of(), now);
    Remote best = bestOf(followers, avoid, options.connectionsPerNode(), now);
    return unlessOwing(best, mostOwedBy(best));
  }

  private boolean isConnectingNearby(long now) {
    List<Remote> near = needed(nearby, now);
    return !near.isEmpty() && near.stream().allMatch(node -> node.isStarting(now));
  }

  private List<Remote> needed(List<Remote> nodes, long now) {
    return options.readNodes().isEmpty() ? spread.needed(nodes, subset, now) : nodes;
  }

  private List<Remote> neededFollowers(List<String> unfit, long now) {
    List<Remote> followers = followers(unfit, now);
    return spread.needed(followers, followers, now);
  }

  private boolean hasRoom(Remote node, long now) {
    return !hedging.isStalled(node, now) && node.owedReads() < node.window.size();
  }

  private List<Remote> followers(List<String> unfit, long now) {
    return remotesOf(discovery.followers(), unfit, now);
  }

  private List<Remote> voters(List<String> unfit, long now) {
    return remotesOf(discovery.voters(), unfit, now);
  }

  private List<Remote> remotesOf(List<String> addresses, List<String> unfit, long now) {
    return addresses.stream()
        .filter(each -> !unfit.contains(each))
        .map(each -> remotes.get(each, now))
        .toList();
  }

  private @Nullable Remote bestVoter(List<String> unfit, @Nullable Remote avoid, long now) {
    List<Remote> followers = followers(unfit, now);
    String leader = discovery.leader();
    Remote best = bestOf(neededFollowers(unfit, now), avoid, options.connectionsPerNode(), now);
    // Silent listeners may be overloaded by a crowd, for which the leader has no places.
    boolean isSpared = !followers.isEmpty() && subset.stream().anyMatch(Remote::isSilent);
    if (best == null
        && !isSpared
        && leader != null
        && !unfit.contains(leader)
        && !isWorthWaitingFor(followers, now)) {
      best = bestOf(List.of(remotes.get(leader, now)), avoid, options.connectionsPerNode(), now);
    }
    return best;
  }

  private static @Nullable Remote unlessOwing(@Nullable Remote node, int reads) {
    return node == null || node.owedReads() >= Math.min(reads, node.window.size()) ? null : node;
  }

  /** Nodes are dialled a few at a time, so in a partition there would long be one more to await. */
  private static boolean isWorthWaitingFor(List<Remote> nodes, long now) {
    return nodes.stream().anyMatch(node -> node.isBusy(now) || canServe(node, now))
        || (nodes.stream().anyMatch(node -> node.isStarting(now))
            && nodes.stream().noneMatch(node -> node.isUnresponsive(now)));
  }

  private static boolean canServe(Remote node, long now) {
    return node.firstLink() != null && !node.isSilent() && !node.isRefusing(now);
  }

  /**
   * Compares the first few nodes that make progress and are not slow, drawn at random; else takes a
   * stalled one.
   */
  private @Nullable Remote bestOf(
      List<Remote> nodes, @Nullable Remote avoid, int connections, long now) {
    int count = nodes.size();
    List<Remote> drawn = new ArrayList<>(nodes);
    int toCompare = Math.max(2, Math.min(MAX_COMPARED, count / 2));
    Remote best = null;
    Remote stalled = null;
    for (int i = 0; i < count && toCompare > 0; i++) {
      Collections.swap(drawn, i, random.nextInt(i, count));
      Remote node = drawn.get(i);
      node.connect(connections, now);
      if (node.equals(avoid) || !canServe(node, now)) {
        continue;
      }
      if (hedging.isStalled(node, now)) {
        stalled = stalled == null || node.load() < stalled.load() ? node : stalled;
      } else {
        best = best == null || cost(node, now) < cost(best, now) ? node : best;
        toCompare -= isSlow(node) ? 0 : 1;
      }
    }
    return best != null ? best : stalled;
  }

  private boolean isSlow(Remote node) {
    return node.latency.meanNanosOr(0) > hedging.slowNodeNanos();
  }

  /** In proportion to how long a read would take. Nothing, for a node that is due to be tried. */
  private long cost(Remote node, long now) {
    return node.load() == 0 && node.latency.isStale(now)
        ? 0
        : node.latency.meanNanosOr(hedging.meanNanos()) * (OWED_TO_DOUBLE + node.load());
  }

  private void updateSubset(long now) {
    updatedAt = now;
    List<String> offered = new ArrayList<>(discovery.listeners());
    int max = options.maxListeners();
    boolean canReplace = offered.size() > max;
    subset.removeIf(
        node ->
            canReplace
                ? node.isDown() || node.isSilent() || node.isRefusing(now)
                : (node.isDown() || !node.isForCalls()) && !offered.contains(node.address));
    subset.forEach(node -> offered.remove(node.address));
    if (subset.size() >= max && !offered.isEmpty() && random.nextInt(SWAP_ONE_IN) == 0) {
      int leaving = random.nextInt(subset.size());
      if (!nearby.contains(subset.get(leaving)) || offered.stream().anyMatch(this::isNear)) {
        subset.remove(leaving);
      }
    }
    findNearby();
    while (subset.size() < max && !offered.isEmpty()) {
      boolean wantsNear = nearby.size() < max - max / ELSEWHERE_ONE_IN;
      List<String> wanted = offered.stream().filter(each -> isNear(each) == wantsNear).toList();
      List<String> choices = wanted.isEmpty() ? offered : wanted;
      String address = choices.get(random.nextInt(choices.size()));
      offered.remove(address);
      subset.add(random.nextInt(subset.size() + 1), remotes.get(address, now));
      findNearby();
    }
  }

  /** A member that the latest directory's sample leaves out stays in the zone where it was. */
  private void findNearby() {
    nearby.removeIf(node -> !subset.contains(node) || discovery.zoneOf(node.address) != null);
    subset.stream().filter(node -> isNear(node.address)).forEach(nearby::add);
  }

  private boolean isNear(String listener) {
    return !options.zone().isEmpty() && options.zone().equals(discovery.zoneOf(listener));
  }
}
