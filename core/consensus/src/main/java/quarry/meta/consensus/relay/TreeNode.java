package quarry.meta.consensus.relay;

import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.latency.BackgroundSendRate;
import quarry.meta.consensus.latency.VoterLatency;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.RelayMessage;

/** What every part of the tree knows about the local node, and its way of sending. */
record TreeNode(
    ReplicaSettings settings,
    Host host,
    LocalProgress progress,
    KnownVoters voters,
    CheckSpacing pace,
    BackgroundSendRate backgroundRate) {
  String id() {
    return settings.self().id();
  }

  Log log() {
    return host.log();
  }

  long now() {
    return host.clock().nanos();
  }

  /** What a paced node adds to its time limits. */
  long slackNanos() {
    return settings.slackNanos();
  }

  boolean isSmallAndBusy() {
    return settings.pace().isPositive() && pace.isBusy();
  }

  /** Compares two delays of entries. A paced node's vary by about twice its pace. */
  boolean isClearlyLater(long delayNanos, long otherNanos) {
    return VoterLatency.isClearlyLonger(delayNanos, otherNanos + settings.pace().toNanos());
  }

  /** Whether this node names a zone, and the other names the same. */
  boolean sharesZoneWith(NodeInfo other) {
    return !settings.zone().isEmpty() && settings.zone().equals(other.getZone());
  }

  /** A leader feeds others only when no follower can. */
  boolean isSparedLeader() {
    return progress.role() == NodeInfo.Role.LEADER && voters.peers().size() > 1;
  }

  /** Sends in order with the entries. */
  void send(Peer to, long subscription, RelayMessage.Builder message) {
    message.setSubscription(subscription);
    host.transport().send(to, Lane.STREAM, PeerMessage.newBuilder().setRelay(message).build());
  }

  /** Sends a list of nodes, which may be long, where it delays no check. */
  void gossip(Peer to, RelayMessage.Builder message) {
    host.transport().send(to, Lane.BULK, PeerMessage.newBuilder().setRelay(message).build());
  }
}
