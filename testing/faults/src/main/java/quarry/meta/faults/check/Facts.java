package quarry.meta.faults.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.History;

/** What a first pass gathers, so that a second can judge each read by itself. */
final class Facts {
  final Frontier frontier = new Frontier();
  final List<Event.Write> writes = new ArrayList<>();
  final List<Event.Resend> resends = new ArrayList<>();
  final List<Event.Fault> faults = new ArrayList<>();

  private final Set<Class<?>> kinds = new HashSet<>();
  Log log = new Log(0);
  long lagLimitUs;

  /** The log must be known this far, or some answer cannot be checked. */
  long highestAnswer;

  static Facts of(History history) throws IOException {
    Facts facts = new Facts();
    history.forEach(facts::add);
    if (facts.lagLimitUs == 0) {
      throw new IOException("the history does not begin in format " + Event.Start.FORMAT);
    }
    return facts;
  }

  boolean hasAny(Class<? extends Event> kind) {
    return kinds.contains(kind);
  }

  private void addResend(Event.Resend resend) {
    resends.add(resend);
    if (resend.call().answered()) {
      frontier.add(resend.call().endUs(), resend.call().index());
      highestAnswer = Math.max(highestAnswer, resend.call().index());
    }
  }

  private void add(Event event) {
    kinds.add(event.getClass());
    if (event instanceof Event.Operation operation && operation.call().answered()) {
      frontier.add(operation.call().endUs(), operation.call().index());
      if (!(operation instanceof Event.Changes)) {
        highestAnswer = Math.max(highestAnswer, operation.call().index());
      }
    }
    switch (event) {
      case Event.Start start when start.format() == Event.Start.FORMAT -> {
        log = new Log(start.index());
        lagLimitUs = start.lagLimitMs() * 1000;
      }
      case Event.Write write -> writes.add(write);
      case Event.Resend resend -> addResend(resend);
      case Event.Changes page when page.call().answered() -> log.extend(page);
      case Event.Fault fault -> faults.add(fault);
      default -> {}
    }
  }
}
