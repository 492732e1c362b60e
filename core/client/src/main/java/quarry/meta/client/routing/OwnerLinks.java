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
 * worse.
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
   * the first that may be has no connection yet.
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

  private boolean isWell(Member member, Remote node, long now) {
    return !node.isUnfit(now)
        && !hedging.isStalled(node, now)
        && node.owedReads() < Math.min(maxOwedReads, node.window.size())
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
    for (Member member : members) {
      Remote node = remotes.find(member.address);
      if (node != null) {
        owed += node.owedReads();
        if (!node.latency.isStale(now)) {
          latencies[timed++] = node.latency.meanNanosOr(0);
        }
      }
    }
    Arrays.sort(latencies, 0, timed);
    long usual = timed == 0 ? hedging.meanNanos() : latencies[(timed - 1) / 4];
    slowNanos = Math.min(2 * usual + SLACK_NANOS, hedging.slowNodeNanos());
    maxOwedReads = 2 * owed / members.size() + SLACK_READS;
  }
}
