package quarry.meta.faults.check;

import quarry.meta.faults.history.Event;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * P7: every change is the one effect of a write that succeeded or whose outcome was unknown. A
 * write that is applied twice, or after its caller was told that it failed, leaves a change over.
 * So does one that got 504, and is applied after a write that began later.
 */
final class WritesOnce extends Checker {
  private final Replay replay;

  WritesOnce(Facts facts, Replay replay) {
    super("P7 writes once", facts);
    this.replay = replay;
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.Write write) {
      ErrorCode outcome = write.call().outcome();
      require(
          write.call().answered()
              || outcome == ErrorCode.UNAVAILABLE
              || outcome == ErrorCode.OUTCOME_UNKNOWN,
          "the caller was not told whether this happened: %s",
          write);
    }
  }

  @Override
  void finish() {
    replay.changesWithoutWrite.forEach(this::violated);
  }
}
