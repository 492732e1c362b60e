package quarry.meta.consensus.relay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.relay.RelayLimits.MAX_SILENCE_NANOS;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.ApplyBacklog;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Feed;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.Feeding;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.RelayMessage;
import quarry.meta.consensus.wire.Unfollow;

/**
 * The child's side of the tree. It keeps a parent that is slow, or that has asked it to move, until
 * another has accepted it.
 *
 * <p>It takes and keeps only a parent of a higher {@link Rank}, so no moves can close a loop.
 */
final class Uplink {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

  /** How long a parent that is cut off has to find a new place for its whole subtree. */
  private static final long CUT_OFF_NANOS = MILLISECONDS.toNanos(600);

  /** For each level of depth, so that the highest node moves first. Longer than an election. */
  private static final long UNANSWERED_NANOS = SECONDS.toNanos(1);

  /** At the peak rate, a listener with so many to apply is past its lag limit. */
  private static final int REPLAYING_ENTRIES = 1000;

  /** Why another parent is wanted. */
  private enum Motive {
    NONE("an earlier request was granted"),
    CUT_OFF("it had no parent with a way to the voters"),
    ASKED_TO_MOVE("its parent asked it to move"),
    SLOW("its parent was slow"),
    /** Checks go unanswered, as they do below a voter that has been removed. */
    UNANSWERED("its checks went unanswered"),
    /** The {@link Rebalancer} has seen a better place. */
    BETTER("this is a better place");

    final String reason;

    Motive(String reason) {
      this.reason = reason;
    }
  }

  private final TreeNode node;
  private final RelayTree.Owner owner;
  private final IntSupplier subtreeSize;
  private final RelayAppender appender;
  private final ParentJudge judge;
  private final ParentSearch search;
  private final Rebalancer rebalancer;
  private final ApplyBacklog unapplied;
  private final Rank rank = new Rank();
  private @Nullable ParentLink parent;
  private Motive motive = Motive.NONE;
  private Rebalancer.@Nullable Wish wish;
  private long lastPollNanos;
  private long parentChanges;

  Uplink(
      TreeNode node,
      RelayTree.Owner owner,
      Supplier<List<NodeInfo>> directory,
      IntSupplier subtreeSize) {
    this.node = node;
    this.owner = owner;
    this.judge = new ParentJudge(node.slackNanos());
    this.subtreeSize = subtreeSize;
    this.lastPollNanos = node.now();
    this.appender = new RelayAppender(node);
    this.unapplied = new ApplyBacklog(node.settings(), node.log(), node.progress());
    this.rebalancer = new Rebalancer(node, directory);
    this.search = new ParentSearch(node, directory, this::suits, owner::restartLogAt);
  }

  @Nullable ParentLink parent() {
    return parent;
  }

  RelayAppender appender() {
    return appender;
  }

  long parentChanges() {
    return parentChanges;
  }

  /** Returns this node's rank. If that is less than is needed, the parent is asked for room. */
  long raiseRank(long needed) {
    long asked = rank.wanted();
    ParentLink link = parent;
    rank.raise(needed, link == null ? 0 : link.rank());
    if (link != null && rank.wanted() > Math.max(asked, rank.own())) {
      link.pingAtOnce();
    }
    return rank.own();
  }

  /** The log has been restarted at another position. */
  void onLogRestarted() {
    appender.forget();
    if (parent != null) {
      parent.resubscribe();
    }
  }

  /** For a voter that goes back to being fed by the leader. */
  void stop() {
    leaveParent();
    search.stop();
    appender.forget();
    motive = Motive.NONE;
  }

  void onFeeding(Peer from, boolean fromVoter, long subscription, Feeding feeding) {
    boolean outranks = feeding.getRank() > rank.own();
    if (search.isTrial(subscription) && outranks && keepsPromise(feeding)) {
      adopt(new ParentLink(node, from, fromVoter, subscription));
    }
    ParentLink link = parent;
    if (link == null || !link.peer().id().equals(from.id())) {
      unfollow(from, subscription);
    } else if (!outranks) {
      // The parent has restarted, and its new rank was enough only for an older ping.
      leaveParent();
    } else if (link.subscription() == subscription) {
      node.voters().learn(feeding.getVoters());
      link.onFeeding(feeding);
    }
  }

  void onFeed(Peer from, long subscription, Feed feed) {
    ParentLink link = linkFor(from, subscription);
    if (link != null && link.onFeed(feed)) {
      if (!appender.hold(feed)) {
        link.resubscribe();
      }
      appender.commit(feed.getCommit());
    }
  }

  void onRefusal(Peer from, long subscription, FeedRefusal refusal) {
    boolean fromParent = linkFor(from, subscription) != null;
    if (fromParent) {
      leaveParent();
    }
    if (fromParent || search.isTrial(subscription)) {
      if (showsAnotherHistory(refusal)) {
        owner.onDiverged();
      }
      node.voters().learn(refusal.getVoters());
      search.onRefusal(subscription, refusal);
    }
  }

  void onArriving(Peer from, long bytes) {
    if (parent != null && parent.peer().id().equals(from.id())) {
      parent.onArriving();
      judge.onArriving(node.now(), bytes > node.settings().batchBytes());
    }
  }

  void onDisconnected(Peer peer) {
    if (parent != null && parent.peer().address().equals(peer.address())) {
      search.avoid(parent.peer());
      parent = null;
    }
    search.onDisconnected(peer);
  }

  long poll(long now) {
    // Every ping takes a poll, so a longer gap between two means that this node was paused.
    if (parent != null && now - lastPollNanos > 2 * parent.pingIntervalNanos()) {
      parent.forgivePings();
      judge.startAfresh(now);
    }
    lastPollNanos = now;
    if (parent != null && parent.stalledNanos(now) > MAX_SILENCE_NANOS) {
      search.avoid(parent.peer());
      leaveParent();
    }
    Motive current = motive(now);
    if (current != motive) {
      motive = current;
      search.stop();
    }
    ParentLink link = parent;
    // While the disk or applying is behind, the parent's window closes, and no other is opened.
    boolean backedUp = unapplied.isFull() || node.log().isBackedUp() || appender.isDigesting();
    boolean wantsMore =
        !backedUp && link != null && !appender.awaitsHeavyCommit(link.commitIndex(), now);
    long pingAt = link == null ? Long.MAX_VALUE : link.poll(now, wantsMore, this::follow);
    boolean unfed = motive != Motive.ASKED_TO_MOVE && motive != Motive.BETTER;
    return motive == Motive.NONE || backedUp
        ? pingAt
        : Math.min(pingAt, search.poll(now, this::demand, link, unfed));
  }

  /** See {@link RelayAppender#isDigesting}. */
  boolean isDigesting() {
    return appender.isDigesting();
  }

  /** Only a voter can have logged an entry that was never committed. */
  private boolean showsAnotherHistory(FeedRefusal refusal) {
    return refusal.getReason() == FeedRefusal.Reason.DIVERGED
        && !node.progress().isVoter()
        && refusal.getNodesCount() > 0
        && refusal.getNodes(0).getServing();
  }

  private Motive motive(long now) {
    ParentLink link = parent;
    if (link == null || link.cutOffNanos(now) > CUT_OFF_NANOS + node.slackNanos()) {
      return Motive.CUT_OFF;
    }
    long known = Math.max(link.commitIndex(), owner.newestKnownCommitIndex());
    if (judge.isSlow(link, now, known, node.log().last().getIndex())) {
      return Motive.SLOW;
    }
    int depth = Math.max(1, link.ownPath().size() - 1);
    if (Math.min(owner.unansweredNanos(now), link.ageNanos(now)) > depth * UNANSWERED_NANOS) {
      return Motive.UNANSWERED;
    }
    if (link.isAskedToMove()) {
      return Motive.ASKED_TO_MOVE;
    }
    if (motive == Motive.BETTER) {
      return search.failedRounds() == 0 ? Motive.BETTER : Motive.NONE;
    }
    wish = isReplaying() ? null : rebalancer.look(link, depth, now);
    return wish == null ? Motive.NONE : Motive.BETTER;
  }

  /** A better place is of no use to it yet, and each try costs both ends a handshake. */
  private boolean isReplaying() {
    LocalProgress progress = node.progress();
    return !progress.needsCheckpoint()
        && progress.commitIndex() - progress.appliedIndex() > REPLAYING_ENTRIES;
  }

  private Follow.Builder follow() {
    return Follow.newBuilder()
        .setLast(node.log().last())
        .setLeftBehind(node.progress().isLeftBehind())
        .setRank(rank.wanted())
        .setWidth(node.settings().maxChildren())
        .setSubtreeSize(subtreeSize.getAsInt())
        .setPaceMicros((int) MICROSECONDS.convert(node.settings().pace()));
  }

  /**
   * A node that has a parent moves only to one that is up to date, and cures what it complains of.
   */
  private Follow.Builder demand() {
    Follow.Builder follow = follow();
    LocalProgress progress = node.progress();
    // Or a crowd that is filling would push the listeners that serve below itself.
    if (progress.needsCheckpoint() || isReplaying()) {
      follow.setSubtreeSize(1);
    }
    ParentLink link = parent;
    if (link == null) {
      follow.setMayCopy(!progress.needsCheckpoint());
    } else {
      follow.setMinCommitIndex(judge.expectedIndex());
      if (motive == Motive.SLOW) {
        follow.setLeavingId(link.peer().id());
      } else if (motive == Motive.UNANSWERED) {
        follow.setOnlyIfServing(true);
      } else if (motive == Motive.BETTER) {
        follow.setBelowDepth(requireNonNull(wish).belowDepth());
      }
    }
    return follow;
  }

  /** A listener that is copying is no better a parent for one that could be answering reads. */
  private boolean suits(NodeInfo candidate) {
    boolean hasChoice = motive == Motive.BETTER || motive == Motive.SLOW;
    if (hasChoice && candidate.getCatchingUp() && !node.progress().needsCheckpoint()) {
      return false;
    }
    return motive != Motive.BETTER || requireNonNull(wish).suits().test(candidate);
  }

  /** The directory tells how late a candidate gets entries, and only its answer how far it is. */
  private boolean keepsPromise(Feeding offer) {
    long delay = offer.getDelayNanos() + node.now() - offer.getFollowSentNanos();
    return !wantsNearer() || parent == null || node.isClearlyLater(parent.delayNanos(), delay);
  }

  private boolean wantsNearer() {
    return motive == Motive.BETTER && requireNonNull(wish).nearer();
  }

  private @Nullable ParentLink linkFor(Peer from, long subscription) {
    ParentLink link = parent;
    return link != null && link.subscription() == subscription && link.peer().id().equals(from.id())
        ? link
        : null;
  }

  private void adopt(ParentLink link) {
    long now = node.now();
    if (parent != null && motive == Motive.SLOW) {
      judge.leftSlowParent(now);
    }
    if (parent != null && (motive == Motive.SLOW || wantsNearer())) {
      rebalancer.shun(parent.peer(), now);
    }
    LOG.info("{} is now fed by {}: {}", node.id(), link.peer().id(), motive.reason);
    leaveParent();
    parent = link;
    parentChanges++;
    motive = Motive.NONE;
    search.stop();
    judge.startAfresh(now);
  }

  private void leaveParent() {
    if (parent != null) {
      unfollow(parent.peer(), parent.subscription());
      parent = null;
    }
  }

  private void unfollow(Peer peer, long subscription) {
    node.send(
        peer, subscription, RelayMessage.newBuilder().setUnfollow(Unfollow.getDefaultInstance()));
  }
}
