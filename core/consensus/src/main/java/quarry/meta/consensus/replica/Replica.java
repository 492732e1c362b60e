package quarry.meta.consensus.replica;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.consensus.DiskNeed;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.ServiceTimes;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.RangeInfo;

/** A voter or a listener, as its host drives it. Everything is called on the core thread. */
public interface Replica {
  /**
   * Takes a message.
   *
   * @param fromVoter whether the sender has a voter's credentials
   */
  void onMessage(Peer from, boolean fromVoter, PeerMessage message);

  /**
   * So much has come of a message on the stream lane, and more is to follow. Only a hint, which
   * tells a slow link from a dead one.
   */
  void onArriving(Peer from, long bytes);

  /** A connection to a peer closed or was refused. Only a hint: the peer may be well. */
  void onDisconnected(Peer peer);

  /** Asks for a check to start as soon as pacing allows, because a read is waiting. */
  void requestCheck();

  /** Takes, once a second, how busy this machine was. It paces this node and its children. */
  void onLoad(double load);

  /** Takes how long this node's work has taken. That paces the checkpoints that it sends. */
  void onServiceTimes(ServiceTimes times);

  /** Takes what the disk allows. The directory tells other nodes whether it is short. */
  void onSpace(DiskAllowance space);

  /**
   * Drops the checkpoints that keep so many bytes in files that the store no longer has, unless a
   * receiver's copy is worth more than the room.
   */
  void takeBackCheckpoints(Set<String> storeFiles, long leastBytes, DiskNeed need);

  /** Takes what the directory should say of this listener's key ranges. */
  void onRanges(RangeInfo ranges);

  /** Has the directory stop offering this node, which goes on answering until it is stopped. */
  void leave();

  boolean isLeaving();

  /**
   * Runs timers, and sends, syncs and applies what the inputs since the last call made ready. The
   * host calls it after every batch of inputs and callbacks.
   *
   * @return the {@link quarry.meta.consensus.Clock#nanos} at which to call again if nothing else
   *     happens
   */
  long poll();

  /** The gate for this replica's reads. It never changes, and any thread may use it. */
  ReadGate gate();

  /** The cluster's format level, as of the last entry applied. Safe on any thread. */
  int formatLevel();

  /** Whether this replica has found that the voters have another history than its own. */
  boolean holdsOtherHistory();

  /** The id of its history, even if a crash has kept that from its store; 0 if it has none. */
  long historyId();

  /** The number of the newest promotion of a voter that it holds. Safe on any thread. */
  int votersAdded();

  /** That of the newest that it has applied, and which is therefore committed. */
  int appliedVotersAdded();

  ReplicaStatus status();

  /** The leader, as far as this node has heard. Cheap enough to ask after every poll. */
  @Nullable Peer leader();

  /** Every node that this one has heard of lately, itself included. Costs no message. */
  List<NodeInfo> directory();
}
