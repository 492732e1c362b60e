package quarry.meta.server.admin;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.FourthLevelFields;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.net.PeerNetwork;
import quarry.meta.server.status.DiscoveryReplies;

/** The cluster's format level: keeps requests within it, and raises it when an operator asks. */
public final class ClusterLevel {
  private static final Reply BEHIND =
      Replies.unavailable("this node has yet to apply the cluster's format level");

  private final Replica replica;
  private final PeerNetwork peers;
  private final DiscoveryReplies discovery;

  public ClusterLevel(Replica replica, PeerNetwork peers, DiscoveryReplies discovery) {
    this.discovery = discovery;
    this.replica = replica;
    this.peers = peers;
  }

  /** Returns the refusal of a request that needs a higher level, or null. Safe on any thread. */
  public @Nullable Reply refusalOf(Request request) {
    // An empty or old store may be below level 3, but the cluster that it answers for never is.
    int applied = Math.max(replica.formatLevel(), FormatLevel.OLDEST_SERVED);
    if (applied == FormatLevel.NEWEST) {
      return null;
    }
    Reply refusal = FourthLevelFields.refusalOf(request);
    return refusal == null || isCurrent(applied) ? refusal : BEHIND;
  }

  /** Whether no raise above this level has committed or begun, as far as this node can tell. */
  private boolean isCurrent(int applied) {
    return replica.gate().isServing() && peers.requiredLevel() <= applied;
  }

  /**
   * Begins the raise, which the leader then logs. The look at the other nodes only spares them an
   * outage: one that it misses is refused by the rest until it is upgraded. Core thread only.
   */
  AdminResult raise(VoterReplica voter, int level) {
    RaftStatus raft = voter.raftStatus();
    if (raft == null || !raft.role().equals("leader")) {
      return new AdminResult(AdminResult.Outcome.NOT_LEADER, "this voter is not the leader");
    }
    if (level > peers.requiredLevel()) {
      // First, so that any listener which a refusal names is also remembered.
      String doubt = discovery.doubtAbout(level);
      List<NodeInfo> nodes = replica.directory();
      AdminResult objection = objectionTo(level, nodes, doubt);
      if (objection != null) {
        return objection;
      }
      Set<String> heard = nodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
      // The directory keeps a dead node's last report for some seconds.
      for (RaftStatus.FollowerStatus member : raft.followers()) {
        if (!member.reachable() || !heard.contains(member.id())) {
          String problem =
              member.stall().isEmpty()
                  ? " is not answering; start or remove it"
                  : " takes " + member.stall() + "; repair or remove it";
          return new AdminResult(AdminResult.Outcome.BUSY, member.id() + problem);
        }
      }
      if (!doubt.isEmpty()) {
        return new AdminResult(AdminResult.Outcome.BUSY, doubt);
      }
      peers.requireLevel(level);
    }
    return new AdminResult(AdminResult.Outcome.ACCEPTED, "raising the format level to " + level);
  }

  /**
   * A refusal is final only if it can name every old node. A listener that has just changed its
   * parent has no level until its next report, and {@code doubt} tells of any that are not listed.
   */
  static @Nullable AdminResult objectionTo(int level, List<NodeInfo> nodes, String doubt) {
    String old = idsWithLevel(nodes, newest -> newest != FormatLevel.UNKNOWN && newest < level);
    String silent = idsWithLevel(nodes, newest -> newest == FormatLevel.UNKNOWN);
    String awaited = silent.isEmpty() ? doubt : "waiting for a report from " + silent;
    if (old.isEmpty()) {
      return silent.isEmpty() ? null : new AdminResult(AdminResult.Outcome.BUSY, awaited);
    }
    String refusal = "upgrade these nodes first: " + old;
    return awaited.isEmpty()
        ? new AdminResult(AdminResult.Outcome.REFUSED, refusal)
        : new AdminResult(AdminResult.Outcome.BUSY, refusal + "; " + awaited);
  }

  private static String idsWithLevel(List<NodeInfo> nodes, IntPredicate newest) {
    return nodes.stream()
        .filter(node -> newest.test(node.getNewestLevel()))
        .map(NodeInfo::getId)
        .sorted()
        .collect(Collectors.joining(", "));
  }
}
