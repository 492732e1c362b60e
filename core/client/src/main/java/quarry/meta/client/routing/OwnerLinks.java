package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.OwnerGroup;

/**
 * The one listener that this client uses in each group of owners, and whether it is well. Another
 * listener would need its disk for the read, so an owner is passed over only if it is clearly
 * worse, and only while the others have the time. When several owners are late, each keeps its
 * ranges, and the {@link Balancer} finds room for what it cannot take.
 */
final class OwnerLinks {
  /** Reads that arrive together stay on one of a node's connections, to share a packet. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

  /** After about this long it draws another member of a group, so that new listeners get work. */
  private static final long MEMBER_NANOS = SECONDS.toNanos(60);

  private static final long COMPARE_GAP_NANOS = MILLISECONDS.toNanos(10);

  /** An owner may take twice as long as the quicker owners, and this much for a disk's reads. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(2);

  /** An owner may owe twice as many reads as the mean, and this many more. */
  private static final int SLACK_READS = 256;

  /** A slow owner is tried with too few of its reads to set the p99. */
  private static final int READS_PER_TRIAL = 256;

  /** The fleet is crowded if several owners are late, and more than one in this many. */
  private static final int LATE_ONE_IN = 8;

  /** Owners that have been relieved are prompt only for that reason at first. */
  private static final long CROWDED_NANOS = SECONDS.toNanos(2);

  private static final class Member {
    final long groupSeed;
    final String address;
    final long keptUntil;
    @Nullable Link burstLink;
    long burstAt;
    int passedOver;

    Member(long groupSeed, String address, long keptUntil) {
      this.groupSeed = groupSeed;
      this.address = address;
      this.keptUntil = keptUntil;
    }
  }

  private final int connectionsPerNode;
  private final Remotes remotes;
  private final Hedging hedging;
  private final RandomGenerator random;
  private List<Member> members = List.of();
  private long comparedAt;
  private long slowNanos;
  private int maxOwedReads;
  private boolean isCrowded;
  private long crowdedAt;

  OwnerLinks(int connectionsPerNode, Remotes remotes, Hedging hedging, RandomGenerator random) {
    this.connectionsPerNode = connectionsPerNode;
    this.remotes = remotes;
    this.hedging = hedging;
    this.random = random;
  }

  /** Takes a directory's groups. */
  void choose(List<OwnerGroup> groups, long now) {
    Map<Long, Member> earlier = new HashMap<>();
    members.forEach(member -> earlier.put(member.groupSeed, member));
    members = groups.stream().map(each -> choose(each, earlier.get(each.getSeed()), now)).toList();
    comparedAt = now - COMPARE_GAP_NANOS;
  }

  private Member choose(OwnerGroup group, @Nullable Member earlier, long now) {
    List<String> offered = group.getAddressesList();
    if (earlier != null
        && now - earlier.keptUntil < 0
        && (offered.size() < group.getSize() || offered.contains(earlier.address))
        && !hasFailed(earlier.address, now)) {
      return earlier;
    }
    List<String> fit = offered.stream().filter(address -> !hasFailed(address, now)).toList();
    List<String> choices = fit.isEmpty() ? offered : fit;
    return new Member(
        group.getSeed(),
        choices.get(random.nextInt(choices.size())),
        now + MEMBER_NANOS / 2 + random.nextLong(MEMBER_NANOS));
  }

  /**
   * Goes through the groups in an order, from a position in it. Returns null if none is well, or
   * the first that may be has no connection yet. In a crowded fleet, an owner that only has too
   * much to do counts as well, except for a hedge.
   */
  @Nullable Link firstWell(int[] order, int from, @Nullable Remote avoid, long now) {
    if (now - comparedAt >= COMPARE_GAP_NANOS) {
      compare(now);
    }
    for (int i = 0; i < order.length; i++) {
      Member member = members.get(order[(from + i) % order.length]);
      Remote node = remotes.get(member.address, now);
      node.connect(connectionsPerNode, now);
      if (node.isStarting()) {
        return null;
      } else if (isCrowded && avoid == null && isOnlyLoaded(node, now)) {
        return linkTo(member, node, now);
      }
      Link link =
          node.equals(avoid) || !isWell(member, node, now) ? null : linkTo(member, node, now);
      if (link != null && !link.isFull()) {
        return link;
      }
    }
    return null;
  }

  private boolean hasFailed(String address, long now) {
    Remote node = remotes.find(address);
    return node != null && node.isUnfit(now);
  }

  private static boolean isOnlyLoaded(Remote node, long now) {
    return !node.isGone() && !node.isHung(now) && (node.isBusy(now) || !node.isBackingOff(now));
  }

  private boolean isWell(Member member, Remote node, long now) {
    return !node.isUnfit(now)
        && !hedging.isStalled(node, now)
        && node.owedReads() < maxOwedReads
        && !node.isBehind(now)
        && (!node.latency.isStillAbove(slowNanos) || isDueForTrial(member, node, now));
  }

  private static boolean isDueForTrial(Member member, Remote node, long now) {
    return node.load() == 0
        && (++member.passedOver % READS_PER_TRIAL == 0 || node.latency.isStale(now));
  }

  private static @Nullable Link linkTo(Member member, Remote node, long now) {
    Link link = member.burstLink;
    long burstNanos = Math.max(BURST_NANOS, node.routedReadWaitNanos());
    if (link == null || now - member.burstAt > burstNanos || !link.isOpen() || link.isFull()) {
      member.burstLink = node.nextLink();
      member.burstAt = now;
    }
    return member.burstLink;
  }

  /** Goes by the quickest quarter, since most owners may be at far sites. */
  private void compare(long now) {
    comparedAt = now;
    long[] latencies = new long[members.size()];
    int timed = 0;
    int owed = 0;
    int late = 0;
    for (Member member : members) {
      Remote node = remotes.find(member.address);
      if (node != null) {
        owed += node.owedReads();
        if (!node.latency.isStale(now)) {
          latencies[timed++] = node.latency.meanNanosOr(0);
          late += node.window.isLate() ? 1 : 0;
        }
      }
    }
    Arrays.sort(latencies, 0, timed);
    long usual = timed == 0 ? hedging.meanNanos() : latencies[(timed - 1) / 4];
    slowNanos = Math.min(2 * usual + SLACK_NANOS, hedging.slowNodeNanos());
    maxOwedReads = 2 * owed / members.size() + SLACK_READS;
    boolean areManyLate = late > Math.max(1, members.size() / LATE_ONE_IN);
    crowdedAt = areManyLate ? now : crowdedAt;
    isCrowded = areManyLate || (isCrowded && now - crowdedAt < CROWDED_NANOS);
  }
}
