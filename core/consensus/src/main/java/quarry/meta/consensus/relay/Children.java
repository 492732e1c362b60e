package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.relay.RelayLimits.CHILD_EXPIRY_NANOS;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.Feeding;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.RelayMessage;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * The parent's side of the tree: admits children, feeds them and answers their pings. A full parent
 * still takes a subtree much larger than its smallest, which then moves, so that a subtree cut
 * loose by a failure does not end up hanging from a leaf. It also takes a wider listener: see
 * {@link Claim}.
 */
final class Children {
  /**
   * A voter's children save a round trip by asking the voters themselves. If they would have to
   * wait longer than this for their turn, the voter had better ask for all of them.
   */
  private static final long MAX_PROBE_GAP_MICROS = 4000;

  /** Merging the checks of so few would spare even a busy leader little. */
  private static final int FEW_CHILDREN = 3;

  private final TreeNode node;
  private final Supplier<NodeInfo> self;
  private final Supplier<StateMetadata> applied;
  private final BooleanSupplier leaderBusy;
  private final RestartPoint restartPoint;
  private final Width width;
  private final HeavyFeeds<ChildFeed> heavyFeeds;
  private final Map<String, Child> children = new LinkedHashMap<>();

  /** From a voter down to this node, or empty while this node is cut off. */
  private List<String> path = List.of();

  private long rank;
  private long delayNanos;
  private boolean handingOver;
  private boolean holdsBack;
  private long relayedBytes;

  Children(
      TreeNode node,
      Supplier<NodeInfo> self,
      Supplier<StateMetadata> applied,
      BooleanSupplier leaderBusy) {
    this.applied = applied;
    this.leaderBusy = leaderBusy;
    this.node = node;
    this.self = self;
    this.restartPoint = new RestartPoint(node);
    this.width = new Width(node.settings().maxChildren(), node.progress(), node.now());
    this.heavyFeeds = new HeavyFeeds<>(node.settings().heavyFeeds());
  }

  List<Peer> peers() {
    return children.values().stream().filter(Child::isAccepted).map(child -> child.peer).toList();
  }

  boolean isEmpty() {
    return children.isEmpty();
  }

  long relayedBytes() {
    return relayedBytes;
  }

  /** The lowest rank that is above every child's. */
  long neededRank() {
    long needed = 0;
    for (Child child : children.values()) {
      needed = Math.max(needed, child.lastFollow.getRank() + 1);
    }
    return needed;
  }

  /** Every listener below this node. */
  Stream<NodeInfo> descendants() {
    return listeners().flatMap(child -> child.subtree.stream());
  }

  int descendantCount() {
    return listeners().mapToInt(Child::subtreeSize).sum();
  }

  int vacancies() {
    return isOpen() ? freePlaces() : 0;
  }

  Claim weakestClaim() {
    return isOpen() ? weakest().map(Child::claim).orElse(Claim.NONE) : Claim.NONE;
  }

  /** Returns whether the sender has just become a child. */
  boolean onFollow(Peer from, boolean fromVoter, long subscription, Follow follow) {
    Child child = children.get(from.id());
    boolean newcomer = child == null;
    if (child == null || child.feed.subscription() != subscription) {
      FeedRefusal.Reason obstacle = obstacle(from, fromVoter, follow, newcomer);
      if (obstacle != null) {
        children.remove(from.id());
        refuse(from, subscription, obstacle);
        return false;
      }
      ChildFeed feed =
          new ChildFeed(node, from, subscription, follow, heavyFeeds, n -> relayedBytes += n);
      child = child == null ? admit(from, fromVoter, feed, follow) : child;
      child.feed = feed;
    }
    child.lastFollow = follow;
    child.heardNanos = node.now();
    child.feed.acknowledge(follow.getReceivedBytes());
    sendFeeding(child);
    return newcomer;
  }

  void onUnfollow(Peer from, long subscription) {
    Child child = children.get(from.id());
    if (child != null && child.feed.subscription() == subscription) {
      children.remove(from.id());
    }
  }

  void onSubtree(Peer from, List<NodeInfo> nodes) {
    Child child = children.get(from.id());
    if (child != null && !nodes.isEmpty()) {
      child.subtree = nodes;
    }
  }

  void onTick(Peer peer, long tickNanos) {
    Child child = children.get(peer.id());
    if (child != null && !child.isPaced()) {
      child.feed.onTick(tickNanos);
    }
  }

  void onAnswering(Peer peer, long index) {
    Child child = children.get(peer.id());
    if (child != null) {
      child.feed.need(index);
    }
  }

  void holdBackFromFilling(boolean holds) {
    holdsBack = holds;
  }

  void onDisconnected(Peer peer) {
    children.remove(peer.id());
  }

  /**
   * Feeds every child, and tells them at once when the way to the voters or the role changes.
   * Returns when entries that are being held back are due.
   */
  long poll(
      long now,
      List<String> currentPath,
      long currentRank,
      long currentDelayNanos,
      boolean isDigesting) {
    heavyFeeds.poll(now, isDigesting, this::awaitsTurn, ChildFeed::mayCarryHeavy);
    long deadline = Long.MAX_VALUE;
    boolean changed = !currentPath.equals(path) || handingOver != node.isSparedLeader();
    restartPoint.poll(now);
    path = currentPath;
    rank = currentRank;
    delayNanos = currentDelayNanos;
    handingOver = node.isSparedLeader();
    if (width.look(node.isSmallAndBusy(), now)) {
      while (isOverfull()) {
        displaceWeakest();
      }
    }
    for (Iterator<Child> all = children.values().iterator(); all.hasNext(); ) {
      Child child = all.next();
      if (child.awaits(rank)) {
        sendFeeding(child);
      }
      FeedRefusal.Reason obstacle = feed(child, now);
      if (obstacle != null) {
        all.remove();
        refuse(child.peer, child.feed.subscription(), obstacle);
      } else if (now - child.heardNanos > CHILD_EXPIRY_NANOS) {
        all.remove();
      } else if (changed) {
        sendFeeding(child);
      }
      if (obstacle == null && isFed(child)) {
        deadline = Math.min(deadline, child.feed.deadline());
      }
    }
    return Math.min(deadline, heavyFeeds.deadline());
  }

  private boolean awaitsTurn(ChildFeed feed) {
    return feed.awaitsTurn()
        && children.values().stream().anyMatch(child -> child.feed.equals(feed) && isFed(child));
  }

  /** Returns why the child cannot be kept, or null. */
  private FeedRefusal.@Nullable Reason feed(Child child, long now) {
    if (!canFeed()) {
      return FeedRefusal.Reason.UNSUITABLE;
    }
    return isFed(child) ? child.feed.pump(now) : null;
  }

  private boolean isFed(Child child) {
    return child.isAccepted() && !(holdsBack && child.isOnlyFilling());
  }

  /** A spooling listener's log is all committed, but a spooling voter's may not be. */
  private boolean canFeed() {
    return !(node.progress().isVoter() && node.progress().needsCheckpoint());
  }

  private boolean isOpen() {
    return !path.isEmpty() && !node.isSparedLeader();
  }

  private Stream<Child> listeners() {
    return children.values().stream().filter(child -> !child.voter);
  }

  private Optional<Child> weakest() {
    return children.values().stream()
        .filter(Child::holdsPlace)
        .min(Comparator.comparing(Child::claim, Claim.WEAKEST_FIRST));
  }

  private FeedRefusal.@Nullable Reason obstacle(
      Peer from, boolean fromVoter, Follow follow, boolean newcomer) {
    boolean suits =
        canFeed()
            && !path.contains(from.id())
            && !path.contains(follow.getLeavingId())
            && node.progress().commitIndex() >= follow.getMinCommitIndex()
            && (!follow.getOnlyIfServing() || self.get().getServing())
            && (follow.getBelowDepth() == 0 || path.size() < follow.getBelowDepth())
            && (!newcomer || hasPlace(fromVoter, follow));
    if (!suits) {
      return FeedRefusal.Reason.UNSUITABLE;
    }
    FeedRefusal.Reason obstacle = ChildFeed.obstacle(node, follow.getLast());
    return obstacle == null
            && follow.getMayCopy()
            && restartPoint.beatsReplayAfter(follow.getLast().getIndex())
        ? FeedRefusal.Reason.BEHIND
        : obstacle;
  }

  private boolean hasPlace(boolean forVoter, Follow follow) {
    if (path.isEmpty() || (node.isSparedLeader() && !follow.getLastResort())) {
      return false;
    }
    if (forVoter) {
      return node.progress().isVoter();
    }
    long displaced = listeners().filter(child -> child.displaced).count();
    return !isFull()
        || (displaced < width.get() && (weakestClaim().yieldsTo(follow) || isStranded(follow)));
  }

  /**
   * Whether the asker has data, and every place below this voter is at a listener that needs a
   * checkpoint. Their logs start too late for it, and an empty one, which names no history, cannot
   * even tell it so. A listener that has fallen behind, as when its disk hangs, is no better. The
   * voter feeds it until one of them can.
   */
  private boolean isStranded(Follow follow) {
    if (!node.progress().isVoter() || !follow.getLastResort() || follow.getLast().getIndex() == 0) {
      return false;
    }
    List<NodeInfo> places = descendants().filter(info -> info.getVacancies() > 0).toList();
    return !places.isEmpty()
        && places.stream().allMatch(info -> info.getCatchingUp() || hasFallenBehind(info));
  }

  /** A child that has yet to report has no index. */
  private boolean hasFallenBehind(NodeInfo listener) {
    long applied = listener.getAppliedIndex();
    return !listener.getServing() && applied > 0 && applied < node.progress().commitIndex();
  }

  private boolean isFull() {
    return freePlaces() == 0;
  }

  private int freePlaces() {
    return Math.max(0, width.get() - heldHalves() / 2);
  }

  private boolean isOverfull() {
    return heldHalves() > 2 * width.get();
  }

  /**
   * A paced child takes half a place at a voter, since it costs few packets there and none at the
   * leader. That keeps a thousand small listeners within three levels.
   */
  private int heldHalves() {
    boolean voter = node.progress().isVoter();
    int halves = 0;
    for (Child child : children.values()) {
      if (child.holdsPlace()) {
        halves += voter && child.isPaced() ? 1 : 2;
      }
    }
    return halves;
  }

  private Child admit(Peer from, boolean voter, ChildFeed feed, Follow follow) {
    boolean isExtra = !voter && isFull();
    boolean takesPlace = isExtra && weakestClaim().yieldsTo(follow);
    if (takesPlace) {
      displaceWeakest();
    }
    NodeInfo presumed =
        NodeInfo.newBuilder()
            .setId(from.id())
            .setAddress(from.address())
            .setParentId(node.id())
            .setDepth(path.size())
            .setVacancies(1)
            .build();
    Child child = new Child(from, voter, feed, follow, presumed);
    child.displaced = isExtra && !takesPlace;
    children.put(from.id(), child);
    // An unpaced child needs the room of two paced ones.
    if (takesPlace && isOverfull() && weakestClaim().yieldsTo(follow)) {
      displaceWeakest();
    }
    return child;
  }

  private void displaceWeakest() {
    Child displaced = weakest().orElseThrow();
    displaced.displaced = true;
    sendFeeding(displaced);
  }

  private void sendFeeding(Child child) {
    if (!child.isAccepted() && !child.awaits(rank)) {
      return;
    }
    child.toldRank = rank;
    long probeGapMicros = probeGapMicros();
    Feeding.Builder feeding =
        Feeding.newBuilder()
            .setFollowSentNanos(child.lastFollow.getSentNanos())
            .setSentBytes(child.feed.sentBytes())
            .addAllPath(path)
            .setRank(rank)
            .setDelayNanos(delayNanos)
            .setCommitIndex(node.progress().commitIndex())
            .setMergesChecks(mergesChecks(probeGapMicros))
            .setProbeGapMicros((int) Math.min(probeGapMicros, MAX_PROBE_GAP_MICROS))
            .setPaceTenths(node.pace().tenths())
            .setMove(child.displaced || handingOver)
            .setVoters(node.voters().view());
    node.send(child.peer, child.feed.subscription(), RelayMessage.newBuilder().setFeeding(feeding));
  }

  private boolean mergesChecks(long probeGapMicros) {
    return probeGapMicros > MAX_PROBE_GAP_MICROS
        || (children.size() > FEW_CHILDREN && leaderBusy.getAsBoolean());
  }

  /** Each follower divides an equal share of the leader's probes among its children. */
  private long probeGapMicros() {
    int followers = Math.max(1, node.voters().peers().size() - 1);
    return SECONDS.toMicros((long) children.size() * followers) / node.settings().probesPerSecond();
  }

  private void refuse(Peer asker, long subscription, FeedRefusal.Reason reason) {
    FeedRefusal.Builder refusal =
        FeedRefusal.newBuilder()
            .setReason(reason)
            .setVoters(node.voters().view())
            .addNodes(self.get());
    if (reason == FeedRefusal.Reason.BEHIND) {
      refusal.setRestartAt(restartPoint.position()).setApplied(applied.get());
    } else if (reason == FeedRefusal.Reason.DIVERGED) {
      refusal.setRestartAt(node.log().positionAt(node.progress().commitIndex()));
    }
    listeners().forEach(child -> refusal.addNodes(child.subtree.getFirst()));
    descendants()
        .filter(info -> info.getVacancies() > 0)
        .min(Comparator.comparingInt(NodeInfo::getDepth))
        .ifPresent(refusal::addNodes);
    node.send(asker, subscription, RelayMessage.newBuilder().setRefusal(refusal));
  }
}
