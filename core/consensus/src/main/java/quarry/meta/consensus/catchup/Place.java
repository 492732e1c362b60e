package quarry.meta.consensus.catchup;

import static quarry.meta.consensus.catchup.CatchUpLimits.STALL_NANOS;

import java.util.ArrayDeque;
import java.util.Deque;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.CheckpointRequest;
import quarry.meta.consensus.wire.ChunkRequest;

/** One receiver, at its source. */
final class Place {
  /** A member that is further behind than this would hold up its chain for seconds. */
  private static final long MAX_OVERTAKEN_BYTES = 64 << 20;

  final Peer receiver;
  final boolean voter;
  final long firstNanos;
  final Deque<ChunkRequest> wanted = new ArrayDeque<>();
  CheckpointRequest request = CheckpointRequest.getDefaultInstance();
  boolean isAnswered;
  int reading;
  long heardNanos;
  long checkpointId;

  /** About how much of the checkpoint it has. */
  long heldBytes;

  /** When it last asked for a chunk, or was given another checkpoint. A hung disk stops both. */
  long advancedNanos;

  /**
   * Its checkpoint was taken back as it stood still. It gets no other until it asks for a chunk.
   */
  boolean isParked;

  Place(Peer receiver, boolean voter, long now) {
    this.firstNanos = now;
    this.receiver = receiver;
    this.voter = voter;
  }

  void onRequest(CheckpointRequest latest, long now) {
    request = latest;
    heldBytes = latest.getCopy().getHeldBytes();
    heardNanos = now;
    isAnswered = false;
  }

  boolean isStalled(long now) {
    return now - advancedNanos > STALL_NANOS;
  }

  /**
   * Whether it has a manifest and is owed nothing, yet asks for no more, as when its disk hangs.
   */
  boolean isIdle(long now) {
    return checkpointId != 0 && wanted.isEmpty() && reading == 0 && isStalled(now);
  }

  Chains.Turn turn() {
    return new Chains.Turn(request.getCopy().getTicket(), receiver.id());
  }

  /** Whether this receiver belongs between the source and another, which should copy from it. */
  boolean goesBefore(Place other) {
    return turn().isAheadOf(other.turn()) && other.heldBytes - heldBytes <= MAX_OVERTAKEN_BYTES;
  }
}
