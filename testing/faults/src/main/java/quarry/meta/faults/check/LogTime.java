package quarry.meta.faults.check;

import java.util.List;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;

/**
 * One voter's wrong clock never takes the log's time ahead, nor holds it back while the other
 * voters are up. It judges only a run that stepped clocks, whose nodes share the recorder's.
 */
final class LogTime extends Checker {
  /** The leader keeps its own clock within a second of the median, which it knows roughly. */
  private static final long SLACK_MS = 2000;

  private final List<Event.Fault> steps;
  private long epochMs;

  LogTime(Facts facts) {
    super("log's time", facts);
    steps = facts.faults.stream().filter(fault -> fault.kind().equals("step-clocks")).toList();
  }

  @Override
  boolean applies() {
    return !steps.isEmpty();
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.Start start) {
      epochMs = start.epochMs();
    } else if (event instanceof Event.Write write && write.call().answered()) {
      List<Change> entry = facts.log.entries().get(write.call().index());
      if (entry != null) {
        check(write, entry.getFirst().timeMs() - epochMs);
      }
    }
  }

  private void check(Event.Write write, long loggedMs) {
    Call call = write.call();
    long aheadMs = loggedMs - call.endUs() / 1000;
    require(aheadMs <= SLACK_MS, "its entry is %d ms ahead: %s", aheadMs, write);
    // A refusal may name an older entry.
    if (write.version() > 0 && steps.stream().anyMatch(step -> isAloneDuring(step, call))) {
      long behindMs = call.startUs() / 1000 - loggedMs;
      require(behindMs <= SLACK_MS, "its entry is %d ms behind: %s", behindMs, write);
    }
  }

  private static boolean isAloneDuring(Event.Fault step, Call call) {
    return step.servingUs() > 0 && call.startUs() > step.startUs() && call.endUs() < step.endUs();
  }
}
