package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.check.CheckRoute;
import quarry.meta.consensus.latency.BackgroundSendRate;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.CheckRequest;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RelayMessage;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * A node's place in the tree. Every node may have children. A listener has a parent, and so does a
 * voter while it spools the log during catch-up. Used on the core thread.
 */
public final class RelayTree {
  /** The replica that the tree belongs to. */
  public interface Owner {
    /** What the directory says of the replica, less its place in the tree. */
    NodeInfo.Builder describe();

    /** Where the state machine stands. */
    StateMetadata applied();

    /** From the newest check, which may know more than the parent does. */
    long newestKnownCommitIndex();

    /** How long it is since a check was answered. */
    long unansweredNanos(long now);

    /** Whether the leader's machine is short of processor time. */
    boolean isLeaderBusy();

    /** No node can continue this log, so it must go on from a committed entry further ahead. */
    void restartLogAt(Position committed);

    /** A node that is current has committed another entry than this listener's last. */
    void onDiverged();
  }

  private final TreeNode node;
  private final Owner owner;
  private final Children children;
  private final Directory directory;
  private final Uplink uplink;
  private final List<String> rootPath;
  private final Tick tick = new Tick();

  public RelayTree(
      ReplicaSettings settings,
      Host host,
      LocalProgress progress,
      KnownVoters voters,
      BackgroundSendRate backgroundRate,
      Owner owner) {
    RelayLimits.check();
    this.node =
        new TreeNode(
            settings,
            host,
            progress,
            voters,
            new CheckSpacing(settings.pace().toNanos()),
            backgroundRate);
    this.owner = owner;
    this.rootPath = List.of(node.id());
    this.children = new Children(node, this::self, owner::applied, owner::isLeaderBusy);
    this.directory = new Directory(node, children, this::self);
    Children below = children;
    this.uplink = new Uplink(node, owner, directory::all, () -> 1 + below.descendantCount());
  }

  public @Nullable Peer parent() {
    ParentLink link = uplink.parent();
    return link == null ? null : link.peer();
  }

  public CheckRoute checkRoute(boolean ticking) {
    ParentLink link = uplink.parent();
    if (link == null || !link.isVoter() || node.settings().pace().isPositive()) {
      return CheckRoute.PARENT;
    }
    return link.mergesChecks() || (ticking && tick.prefersParentAt(link.tripNanos()))
        ? CheckRoute.PARENT_THEN_VOTERS
        : CheckRoute.VOTERS;
  }

  /** How far apart to keep busy checks, to spare the leader, or this machine and its parent. */
  public long checkGapNanos(CheckRoute route) {
    ParentLink link = uplink.parent();
    if (node.settings().pace().isPositive()) {
      return node.pace().nanosBelow(link == null ? 0 : link.paceTenths());
    }
    return link != null && route == CheckRoute.VOTERS ? link.probeGapNanos() : 0;
  }

  /** Zero while this machine has time to spare, and on a node that has a pace instead. */
  public long tickNanos() {
    return node.settings().pace().isPositive() ? 0 : tick.nanos();
  }

  /** Takes the share of the last second for which this machine was busy. */
  public void onLoad(double load) {
    node.pace().onLoad(load);
    tick.onLoad(load);
  }

  /** Whether this is a small listener whose machine has little time to spare. */
  public boolean isSmallAndBusy() {
    return node.isSmallAndBusy();
  }

  public List<Peer> children() {
    return children.peers();
  }

  public List<NodeInfo> directory() {
    return directory.all();
  }

  public long parentChanges() {
    return uplink.parentChanges();
  }

  public long relayedBytes() {
    return children.relayedBytes();
  }

  /** The newest entry in the log that a parent or a check has named as committed. */
  public long spooledIndex() {
    return uplink.appender().committedIndex();
  }

  public NodeInfo self() {
    Peer parent = parent();
    NodeInfo.Builder info = owner.describe();
    if (parent != null && !node.progress().isVoter()) {
      info.setParentId(parent.id()).setDepth(Math.max(1, path().size() - 1));
    }
    Claim weakest = children.weakestClaim();
    return info.setVacancies(children.vacancies())
        .setDelayNanos(delayNanos())
        .setSmallestSubtree(weakest.subtreeSize())
        .setNarrowestChild(weakest.width())
        .build();
  }

  /** Logs the held entries up to one that a check has shown to be committed. */
  public void learnCommitted(Position commit) {
    uplink.appender().commit(commit);
  }

  /** A child's check says whether it wants entries only with the answers. */
  public void onAsked(Peer child, CheckRequest request) {
    children.onTick(child, MICROSECONDS.toNanos(Integer.toUnsignedLong(request.getTickMicros())));
  }

  /** A child is about to be told that its reads need an index. Call before the poll. */
  public void onAnswering(Peer child, long index) {
    children.onAnswering(child, index);
  }

  /** While it holds back, children with no node at or below them that has served get no entries. */
  public void holdBackFromFilling(boolean holds) {
    children.holdBackFromFilling(holds);
  }

  public void onLogRestarted() {
    uplink.onLogRestarted();
  }

  /** For a voter that has caught up. */
  public void leaveParent() {
    uplink.stop();
    directory.forgetParent();
  }

  /** Has the directory show a change in the replica's own state without the usual wait. */
  public void reportSoon() {
    directory.reportSoon();
  }

  public void onMessage(Peer from, boolean fromVoter, RelayMessage message) {
    long subscription = message.getSubscription();
    switch (message.getKindCase()) {
      case FOLLOW -> {
        if (children.onFollow(from, fromVoter, subscription, message.getFollow())) {
          directory.sendTo(from);
        }
      }
      case UNFOLLOW -> children.onUnfollow(from, subscription);
      case SUBTREE -> {
        if (!fromVoter) {
          children.onSubtree(from, message.getSubtree().getNodesList());
        } else if (node.progress().isVoter()) {
          directory.onVoterReport(from, message.getSubtree());
        }
      }
      default -> {
        if (fromVoter || !node.progress().isVoter()) {
          onMessageFromAbove(from, fromVoter, message);
        }
      }
    }
  }

  /** So much has come of a message that is still arriving. */
  public void onArriving(Peer from, long bytes) {
    uplink.onArriving(from, bytes);
  }

  public void onDisconnected(Peer peer) {
    children.onDisconnected(peer);
    uplink.onDisconnected(peer);
  }

  /** Returns when to poll again. */
  public long poll(long now) {
    long rank = node.progress().isVoter() ? Rank.OF_VOTER : uplink.raiseRank(children.neededRank());
    long uplinkAt = node.progress().needsParent() ? uplink.poll(now) : Long.MAX_VALUE;
    long childrenAt = children.poll(now, path(), rank, delayNanos(), uplink.isDigesting());
    return Math.min(Math.min(uplinkAt, childrenAt), directory.poll(now, parent()));
  }

  private void onMessageFromAbove(Peer from, boolean fromVoter, RelayMessage message) {
    long subscription = message.getSubscription();
    Peer parent = parent();
    switch (message.getKindCase()) {
      case FEED -> uplink.onFeed(from, subscription, message.getFeed());
      case REFUSAL -> uplink.onRefusal(from, subscription, message.getRefusal());
      case FEEDING -> {
        uplink.onFeeding(from, fromVoter, subscription, message.getFeeding());
        if (!Objects.equals(parent, parent())) {
          directory.reportSoon();
        }
      }
      case DIRECTORY -> {
        if (parent != null && parent.id().equals(from.id())) {
          directory.onParentDirectory(message.getDirectory());
        }
      }
      default -> {}
    }
  }

  private long delayNanos() {
    ParentLink link = uplink.parent();
    return link == null ? node.progress().distanceNanos() : link.delayNanos();
  }

  /** From a voter down to this node, or empty if nobody should join below it now. */
  private List<String> path() {
    if (node.progress().isVoter()) {
      return node.progress().needsCheckpoint() ? List.of() : rootPath;
    }
    ParentLink link = uplink.parent();
    return link == null ? List.of() : link.ownPath();
  }
}
