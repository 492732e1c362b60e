package quarry.meta.faults.check;

import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;

/** P1: an answered write is in the log at its index, after all that was known when it began. */
final class DurableWrites extends Checker {
  private final Replay replay;

  DurableWrites(Facts facts, Replay replay) {
    super("P1 durable writes", facts);
    this.replay = replay;
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.Write write && write.call().answered()) {
      Call call = write.call();
      long known = facts.frontier.before(call.startUs());
      require(call.index() > known, "index %d was in use before this began: %s", known, write);
    }
  }

  @Override
  void finish() {
    replay.answersNotInLog.forEach(this::violated);
    require(
        facts.log.end() >= facts.highestAnswer,
        "clients were told of index %d, but the log could be read only to %d",
        facts.highestAnswer,
        facts.log.end());
  }
}
