package quarry.meta.consensus.catchup;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.CatchUpMessage;
import quarry.meta.consensus.wire.CheckpointFinished;
import quarry.meta.consensus.wire.CheckpointRequest;

/**
 * The sources that a receiver has passed over while they made a checkpoint. They may only be slow,
 * so it keeps its place at each, and copies from whichever source is ready first.
 */
final class SlowStarters {
  private record Awaited(SourcePicker.Choice choice, long sinceNanos) {}

  private final BulkLane lane;
  private final Map<String, Awaited> byId = new LinkedHashMap<>();

  SlowStarters(BulkLane lane) {
    this.lane = lane;
  }

  void add(SourcePicker.Choice choice, long now) {
    byId.put(choice.source().id(), new Awaited(choice, now));
  }

  /** Returns how the source was chosen, if it was still awaited. Its place is kept. */
  SourcePicker.@Nullable Choice take(Peer source) {
    Awaited awaited = byId.remove(source.id());
    return awaited == null ? null : awaited.choice();
  }

  /** Lets the place at a hung source lapse, since others wait for a source that looks busy. */
  void askAgain(CheckpointRequest request, long now) {
    byId.values().removeIf(each -> now - each.sinceNanos() > SourceTimeouts.PREPARING_NANOS);
    for (Awaited each : byId.values()) {
      lane.send(each.choice().source(), CatchUpMessage.newBuilder().setRequest(request));
    }
  }

  void leaveAll() {
    for (Awaited each : byId.values()) {
      lane.send(
          each.choice().source(),
          CatchUpMessage.newBuilder().setFinished(CheckpointFinished.getDefaultInstance()));
    }
    byId.clear();
  }
}
