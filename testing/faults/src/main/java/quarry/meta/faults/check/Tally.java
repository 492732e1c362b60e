package quarry.meta.faults.check;

import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.protocol.wire.ErrorCode;

/** Counts what a history holds, which shows how much a clean verdict is worth. */
final class Tally {
  final Map<String, Map<ErrorCode, Long>> operations = new TreeMap<>();
  long lastUs;

  /** The milliseconds in which a write was answered. */
  private final BitSet written = new BitSet();

  void see(Event event) {
    if (event instanceof Event.Operation operation) {
      Call call = operation.call();
      operations
          .computeIfAbsent(kind(operation), _ -> new TreeMap<>())
          .merge(call.outcome(), 1L, Long::sum);
      lastUs = Math.max(lastUs, call.endUs());
      if (operation instanceof Event.Write && call.answered()) {
        written.set(Math.toIntExact(call.endUs() / 1000));
      }
    }
  }

  /** The longest time without an answered write, among those that began in a span. */
  long longestWriteGapMs(long fromUs, long toUs) {
    int at = written.previousSetBit(Math.toIntExact(fromUs / 1000));
    long longest = 0;
    for (int next; at < toUs / 1000 && (next = written.nextSetBit(at + 1)) >= 0; at = next) {
      longest = at < 0 ? 0 : Math.max(longest, next - at);
    }
    return longest;
  }

  private static String kind(Event.Operation operation) {
    String kind = operation.getClass().getSimpleName();
    if (operation instanceof Event.Read read && !(read instanceof Event.Changes)) {
      kind += ", " + read.freshness().mode();
    }
    return operation.call().way() + " " + kind.toLowerCase(Locale.ROOT);
  }
}
