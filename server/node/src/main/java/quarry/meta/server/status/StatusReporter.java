package quarry.meta.server.status;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.latency.VoterLatency;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.replica.ListenerReplica;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.CatchUpStatus;
import quarry.meta.protocol.wire.ListenerStatus;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;
import quarry.meta.requests.ForwardedWrites;

/** Describes this node, and says why it is not ready. Called on the core thread. */
public final class StatusReporter {
  private static final String OTHER_HISTORY =
      "It holds another history than the voters, which were created again, restored or started"
          + " from old disks. It keeps its data, which may be the last copy: save it with"
          + " 'backup --data-dir'. To join the voters' history, start it on an empty folder,"
          + " with no other history in its seeds or node.json.";

  /** One voter cannot tell which side is right. */
  private static final String SPLIT_HISTORY =
      "It and another voter hold different histories. It keeps its data, which may be the last"
          + " copy. Change no folder until every voter runs, and 'status' names the outvoted ones.";

  private final String clusterId;
  private final Replica replica;
  private final ForwardedWrites forwarded;

  public StatusReporter(String clusterId, Replica replica, ForwardedWrites forwarded) {
    this.forwarded = forwarded;
    this.clusterId = clusterId;
    this.replica = replica;
  }

  public long appliedIndex() {
    return replica.gate().appliedIndex();
  }

  public NodeStatus status(boolean withTree) {
    ReplicaStatus status = replica.status();
    NodeInfo self = status.self();
    NodeStatus.Builder node =
        NodeStatus.newBuilder()
            .setId(self.getId())
            .setRole(self.getRole().name().toLowerCase(Locale.ROOT))
            .setClusterId(clusterId)
            .setAddress(self.getAddress())
            .setTerm(status.term())
            .setFormatLevel(replica.formatLevel())
            .setNewestLevel(FormatLevel.NEWEST)
            .setJudgesRepeats(true)
            .setForwardingProblem(forwarded.problem())
            .setClockMs(System.currentTimeMillis())
            .setCommitIndex(status.commitIndex())
            .setAppliedIndex(self.getAppliedIndex())
            .setStalenessMs(TimeUnit.NANOSECONDS.toMillis(replica.gate().stalenessNanos()))
            .setParent(self.getParentId())
            .addAllChildren(status.children());
    if (replica.historyId() != 0) {
      node.setHistoryId(HexFormat.of().toHexDigits(replica.historyId()));
    }
    if (status.leader() != null) {
      node.setLeader(DiscoveryReplies.addressOf(status.leader()));
    }
    if (self.getCatchingUp()) {
      node.setCatchUp(catchUpStatus(status.transfer()));
    }
    String problem = readProblem(status);
    RaftStatus raft = replica instanceof VoterReplica voter ? voter.raftStatus() : null;
    if (raft != null) {
      node.setVerified(raft.verified());
      Map<String, VoterLatency> latencies = ((VoterReplica) replica).latencies();
      for (Member member : raft.membership().getMembersList()) {
        node.addVoters(
            voterStatus(member, raft, self, latencies)
                .addAllUnheard(((VoterReplica) replica).unheardBy(member.getId())));
      }
      if (self.getRole() == NodeInfo.Role.LEADER) {
        node.setSpareVoters(SpareVoters.among(node.getVotersList()));
      }
      problem = voterProblem(raft, self, problem);
    } else {
      status.voters().forEach(v -> node.addVotersBuilder().setId(v.id()).setAddress(v.address()));
    }
    if (replica.holdsOtherHistory()) {
      problem = replica instanceof VoterReplica ? SPLIT_HISTORY : OTHER_HISTORY;
    }
    if (replica instanceof ListenerReplica listener) {
      problem = Objects.requireNonNullElse(listener.historyDoubt(), problem);
    }
    if (replica.isLeaving()) {
      problem = "It is stopping.";
    }
    if (withTree) {
      replica.directory().stream()
          .filter(other -> other.getRole() == NodeInfo.Role.LISTENER)
          .forEach(listener -> node.addListeners(listenerStatus(listener)));
    }
    return node.setReady(problem.isEmpty()).setProblem(problem).build();
  }

  private String readProblem(ReplicaStatus status) {
    NodeInfo self = status.self();
    if (replica.gate().isServing()) {
      return "";
    }
    if (replica.gate().isDiskHung()) {
      return "Its disk has not answered a read for 2 s. Check the disk.";
    }
    ReplicaStatus.Transfer transfer = status.transfer();
    if (transfer != null && transfer.lackingBytes() > 0) {
      return "It needs a checkpoint, and its disk lacks %d MiB for that. Free some space, or enlarge the disk."
          .formatted(Math.ceilDiv(transfer.lackingBytes(), 1 << 20));
    }
    if (replica instanceof ListenerReplica listener && listener.waitsForDisk()) {
      return "Its disk is not storing its log, so it takes no more entries. Check the disk.";
    }
    if (self.getCatchingUp() && transfer == null && replica instanceof VoterReplica) {
      return "It needs a checkpoint, and no node is sending one yet. If this lasts, start the"
          + " voters that are down. If none has a store, restore a backup on empty folders. If a"
          + " listener has one, first stop it and rescue its writes: 'quarry-meta backup FILE"
          + " --data-dir FOLDER' makes the backup to restore.";
    }
    if (self.getCatchingUp()) {
      return "It is copying a checkpoint from another node. No action is needed.";
    }
    if (self.getRole() == NodeInfo.Role.LISTENER && self.getParentId().isEmpty()) {
      return "No node feeds it. Check that it can reach its seeds, and that the voters are up.";
    }
    if (status.commitIndex() > self.getAppliedIndex()) {
      return "It is applying entries that it missed. If this lasts, check its disk and CPU.";
    }
    return "It cannot confirm that it is current. Check its network, and that there is a leader.";
  }

  private static String voterProblem(RaftStatus raft, NodeInfo self, String readProblem) {
    if (!raft.obstacle().isEmpty()) {
      return raft.obstacle();
    }
    return raft.verified() || self.getCatchingUp()
        ? readProblem
        : "It does not count toward a majority until it has caught up with a leader.";
  }

  private static CatchUpStatus catchUpStatus(ReplicaStatus.@Nullable Transfer transfer) {
    return transfer == null
        ? CatchUpStatus.getDefaultInstance()
        : CatchUpStatus.newBuilder()
            .setSource(transfer.sourceId())
            .setCopiedBytes(transfer.copiedBytes())
            .setTotalBytes(transfer.totalBytes())
            .build();
  }

  private static VoterStatus.Builder voterStatus(
      Member member, RaftStatus raft, NodeInfo self, Map<String, VoterLatency> latencies) {
    VoterStatus.Builder voter =
        VoterStatus.newBuilder()
            .setId(member.getId())
            .setAddress(member.getAddress())
            .setJoining(!Memberships.isVoter(member));
    addLatency(voter, latencies);
    if (member.getId().equals(self.getId())) {
      voter.setVerified(raft.verified()).setReachable(true).setMatchIndex(raft.lastIndex());
      if (!raft.stall().isEmpty()) {
        voter.setReachable(false).setSlow(raft.stall());
      }
    }
    for (RaftStatus.FollowerStatus follower : raft.followers()) {
      if (follower.id().equals(member.getId())) {
        voter
            .setVerified(follower.verified())
            .setReachable(follower.reachable())
            .setMatchIndex(follower.durableIndex());
        if (!follower.reachable()) {
          voter.setSlow(follower.stall());
        }
      }
    }
    return voter;
  }

  private static void addLatency(VoterStatus.Builder voter, Map<String, VoterLatency> all) {
    VoterLatency latency = all.get(voter.getId());
    if (latency != null) {
      voter
          .setNetworkMicros(TimeUnit.NANOSECONDS.toMicros(latency.network()))
          .setSyncMicros(TimeUnit.NANOSECONDS.toMicros(latency.sync()))
          .setApplyMicros(TimeUnit.NANOSECONDS.toMicros(latency.apply()))
          .setSlow(latency.slowParts(all.values()));
    }
  }

  private static ListenerStatus listenerStatus(NodeInfo listener) {
    return ListenerStatus.newBuilder()
        .setId(listener.getId())
        .setAddress(listener.getAddress())
        .setParent(listener.getParentId())
        .setAppliedIndex(listener.getAppliedIndex())
        .setReady(listener.getServing())
        .build();
  }
}
