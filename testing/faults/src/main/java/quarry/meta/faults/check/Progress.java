package quarry.meta.faults.check;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Writes and default reads go on during a fault that spares a majority, which includes the loss of
 * every listener, and every process serves again after healing. While only listeners are harmed, no
 * write of the patient writer fails.
 */
final class Progress extends Checker {
  /** By the time from which each had to serve. They do not overlap. */
  private final TreeMap<Long, Event.Fault> mustServe = new TreeMap<>();

  private final Set<Event.Fault> wrote = new HashSet<>();
  private final Set<Event.Fault> read = new HashSet<>();

  /** For each way in, such as {@code json}, whether any of its calls was answered. */
  private final Map<String, Boolean> interfaces = new TreeMap<>();

  private boolean recovered;

  Progress(Facts facts) {
    super("progress", facts);
    facts.faults.stream()
        .filter(fault -> fault.servingUs() > 0)
        .forEach(fault -> mustServe.put(fault.servingUs(), fault));
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.Operation operation) {
      Call call = operation.call();
      interfaces.merge(call.way(), call.answered(), Boolean::logicalOr);
    }
    switch (event) {
      case Event.Recovery recovery -> {
        require(recovery.problem().isEmpty(), "%s", recovery);
        recovered = true;
      }
      case Event.Audit audit -> require(audit.problem().isEmpty(), "%s", audit);
      case Event.Write write -> {
        note(write.call(), wrote);
        requireUnharmedByListeners(write.call());
      }
      case Event.Read any when any.freshness().equals(Freshness.DEFAULT) -> note(any.call(), read);
      default -> {}
    }
  }

  @Override
  void finish() {
    for (Event.Fault fault : mustServe.values()) {
      require(wrote.contains(fault), "writes stopped during %s", fault);
      require(read.contains(fault), "default reads stopped during %s", fault);
    }
    interfaces.forEach((way, used) -> require(used, "no %s call was ever answered", way));
    require(recovered, "the history ends without a check that the cluster serves");
  }

  private void requireUnharmedByListeners(Call call) {
    Event.Fault fault = faultAround(call);
    if (fault != null && fault.harmedOnlyListeners() && call.client().equals(Call.PATIENT_WRITER)) {
      boolean failed =
          call.outcome() == ErrorCode.UNAVAILABLE || call.outcome() == ErrorCode.OUTCOME_UNKNOWN;
      require(!failed, "%s failed during %s", call, fault);
    }
  }

  private Event.@Nullable Fault faultAround(Call call) {
    Map.Entry<Long, Event.Fault> last = mustServe.floorEntry(call.startUs());
    return last != null && call.endUs() <= last.getValue().endUs() ? last.getValue() : null;
  }

  private void note(Call call, Set<Event.Fault> served) {
    Event.Fault fault = faultAround(call);
    if (call.answered() && fault != null) {
      served.add(fault);
    }
  }
}
