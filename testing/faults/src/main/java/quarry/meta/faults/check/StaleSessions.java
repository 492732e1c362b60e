package quarry.meta.faults.check;

import java.util.HashMap;
import java.util.Map;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;

/** P3: a stale read keeps to its bound, and never goes behind what its session has seen. */
final class StaleSessions extends Checker {
  private final Map<String, Long> seen = new HashMap<>();

  StaleSessions(Facts facts) {
    super("P3 stale sessions", facts);
  }

  @Override
  void see(Event event) {
    if (!(event instanceof Event.Operation operation) || !operation.call().answered()) {
      return;
    }
    Call call = operation.call();
    if (operation instanceof Event.Read read && read.freshness().mode() == Freshness.Mode.STALE) {
      long session = seen.getOrDefault(call.client(), 0L);
      long due = facts.frontier.before(call.startUs() - read.freshness().value() * 1000);
      require(call.index() >= session, "the session had seen index %d: %s", session, read);
      require(call.index() >= due, "index %d was older than the bound: %s", due, read);
    }
    seen.merge(call.client(), call.index(), Math::max);
  }
}
