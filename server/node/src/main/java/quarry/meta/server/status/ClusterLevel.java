package quarry.meta.server.status;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Replica;
import quarry.meta.consensus.VoterReplica;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.raft.Verdict;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.NewFields;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.net.PeerNetwork;

/** The cluster's format level: keeps requests within it, and raises it when an operator asks. */
public final class ClusterLevel {
  private static final Reply RAISING =
      Replies.unavailable("this node has yet to apply the cluster's new format level");

  private final Replica replica;
  private final PeerNetwork peers;

  public ClusterLevel(Replica replica, PeerNetwork peers) {
    this.replica = replica;
    this.peers = peers;
  }

  /** Returns the refusal of a request that needs a higher level, or null. Safe on any thread. */
  public @Nullable Reply refusalOf(Request request) {
    if (replica.formatLevel() == FormatLevel.NEWEST) {
      return null;
    }
    Reply refusal = NewFields.refusalOf(request, "the cluster is at 1; run 'quarry-meta upgrade'");
    return refusal != null && peers.requiredLevel() == FormatLevel.NEWEST ? RAISING : refusal;
  }

  /**
   * Begins the raise, which the leader then logs. The look at the other nodes only spares them an
   * outage: one that it misses is refused by the rest until it is upgraded. Core thread only.
   */
  Verdict raise(VoterReplica voter, int level) {
    RaftStatus raft = voter.raftStatus();
    if (raft == null || !raft.role().equals("leader")) {
      return new Verdict(Verdict.Outcome.NOT_LEADER, "this voter is not the leader");
    }
    if (level > peers.requiredLevel()) {
      List<NodeInfo> nodes = replica.directory();
      List<String> old =
          nodes.stream()
              .filter(node -> FormatLevel.of(node.getNewestLevel()) < level)
              .map(NodeInfo::getId)
              .sorted()
              .toList();
      if (!old.isEmpty()) {
        return new Verdict(
            Verdict.Outcome.REFUSED, "upgrade these nodes first: " + String.join(", ", old));
      }
      Set<String> heard = nodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
      for (Member member : raft.membership().getMembersList()) {
        if (!heard.contains(member.getId())) {
          return new Verdict(
              Verdict.Outcome.BUSY, member.getId() + " is not answering; start or remove it");
        }
      }
      peers.requireLevel(level);
    }
    return new Verdict(Verdict.Outcome.ACCEPTED, "raising the format level to " + level);
  }
}
