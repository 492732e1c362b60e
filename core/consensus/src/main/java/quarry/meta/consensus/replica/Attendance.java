package quarry.meta.consensus.replica;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.raft.Raft;
import quarry.meta.consensus.raft.RaftOptions;
import quarry.meta.consensus.relay.RelayTree;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.consensus.wire.VoterState;

/**
 * Lets a voter answer a roll call while it copies a checkpoint, since the cluster would otherwise
 * wait for the whole copy. Votes and acknowledgements need only the log, so Raft takes that back
 * from the spool for a while. The voter stays unverified, and so counts toward no majority.
 */
final class Attendance {
  /** From the winner's verification, this leaves the others time for theirs. */
  private static final long STAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Host host;
  private final VoterStore store;
  private final RaftOptions options;
  private final Applier applier;
  private final RelayTree tree;
  private @Nullable Raft attending;
  private long leaveAt;

  Attendance(Host host, VoterStore store, RaftOptions options, Applier applier, RelayTree tree) {
    this.host = host;
    this.store = store;
    this.options = options;
    this.applier = applier;
    this.tree = tree;
  }

  /**
   * Whether a message should begin an attendance.
   *
   * @param suspended null if this process has yet to judge its disk
   */
  boolean isCalledBy(RaftMessage message, @Nullable Raft suspended) {
    return attending == null
        && applier.needsCheckpoint()
        && message.hasVoteRequest()
        && !message.getSender().getVerified()
        && (suspended == null ? startsUnverified() : !suspended.isVerified());
  }

  /** Stands in for the state at the log's base. Its members may be out of date. */
  StateMetadata stateAtBase() {
    return StateMetadata.newBuilder()
        .setPosition(host.log().base())
        .setMembership(knownMembership())
        .build();
  }

  void begin(Raft raft) {
    tree.leaveParent();
    tree.onLogRestarted();
    raft.attend(stateAtBase());
    attending = raft;
    leaveAt = host.clock().nanos() + STAY_NANOS;
  }

  boolean isOn() {
    return attending != null;
  }

  /** The attending Raft, if any, brought in line with what the copy has done to the log. */
  @Nullable Raft raft() {
    if (attending == null) {
      return null;
    }
    if (!applier.needsCheckpoint()
        || attending.checkpointNeeded() != null
        || host.clock().nanos() >= leaveAt) {
      attending.suspend();
      attending = null;
      tree.onLogRestarted();
    } else {
      Position base = host.log().base();
      attending.learnCommitted(base.getIndex(), base.getHash());
    }
    return attending;
  }

  void onMessage(Peer from, RaftMessage message) {
    Raft raft = raft();
    if (raft != null) {
      raft.onMessage(from, message);
      if (!message.getSender().getVerified()) {
        leaveAt = host.clock().nanos() + STAY_NANOS;
      }
    }
  }

  /** Returns when to poll again. */
  long poll() {
    Raft raft = raft();
    return raft == null ? Long.MAX_VALUE : Math.min(raft.poll(), leaveAt);
  }

  /** Watermarks are judged by the history, unless the disk is known to be lost anyway. */
  private boolean startsUnverified() {
    VoterState saved = store.initial();
    return !options.trustDisk()
        && !(store.disk() == VoterStore.Disk.CURRENT && saved.getVerified())
        && !saved.getStartId().isEmpty()
        && (saved.getLost() || knownMembership().hasHistory());
  }

  private Membership knownMembership() {
    Membership applied = applier.applied().getMembership();
    return applied.hasHistory() || !store.initial().hasHistory()
        ? applied
        : options.startupMembership().toBuilder().setHistory(store.initial().getHistory()).build();
  }
}
