package quarry.meta.faults.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Period;

/**
 * P4 for bills: the log's time never falls, a period is visible exactly from the entry that closed
 * it and never changes, and its sums are the objects' sizes times their lifetimes in it. An
 * incomplete period may count less, and never more.
 */
final class ExactPeriods extends Checker {
  private final NavigableMap<Long, Period> byStart = new TreeMap<>();
  private final List<Event.Periods> reads = new ArrayList<>();
  private long index;

  ExactPeriods(Facts facts) {
    super("P4 exact periods", facts);
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.Periods read && read.call().answered()) {
      require(read.call().index() >= index, "the periods had been at index %d: %s", index, read);
      index = read.call().index();
      reads.add(read);
      for (Period period : read.periods()) {
        Period first = byStart.computeIfAbsent(period.startMs(), _ -> period);
        require(first.equals(period), "%s had been %s", period, first);
      }
    }
  }

  @Override
  void finish() {
    for (Event.Periods read : reads) {
      List<Period> closed =
          byStart.tailMap(read.afterMs()).values().stream()
              .takeWhile(period -> period.lastIndex() < read.call().index())
              .toList();
      require(closed.equals(read.periods()), "the log had closed %s: %s", closed, read);
    }
    checkTimes();
    Map<Long, Map<String, BigInteger>> owed = integrate();
    Period before = null;
    for (Period period : byStart.values()) {
      require(
          before == null
              || (period.startMs() == before.endMs()
                  && period.firstIndex() == before.lastIndex() + 1),
          "%s does not follow %s",
          period,
          before);
      before = period;
      if (period.lastIndex() < facts.log.end()) {
        checkSums(period, owed.getOrDefault(period.startMs(), Map.of()));
      }
    }
  }

  private void checkTimes() {
    long lastMs = 0;
    for (List<Change> entry : facts.log.entries().values()) {
      Change change = entry.getFirst();
      require(change.timeMs() >= lastMs, "the log's time had been %d: %s", lastMs, change);
      lastMs = change.timeMs();
      Map.Entry<Long, Period> latest = byStart.floorEntry(lastMs);
      Period period = latest == null ? null : latest.getValue();
      if (period != null && period.complete()) {
        boolean named =
            change.index() >= period.firstIndex() && change.index() <= period.lastIndex();
        require(named == (lastMs < period.endMs()), "%s is misplaced by %s", change, period);
      }
    }
  }

  private void checkSums(Period period, Map<String, BigInteger> owed) {
    boolean right =
        period.complete()
            ? period.byteMs().equals(owed)
            : period.byteMs().entrySet().stream()
                .allMatch(
                    row ->
                        row.getValue().compareTo(owed.getOrDefault(row.getKey(), BigInteger.ZERO))
                            <= 0);
    require(right, "the log gives %s: %s", owed, period);
  }

  /** By the period's start, and then by account. */
  private Map<Long, Map<String, BigInteger>> integrate() {
    Map<Long, Map<String, BigInteger>> owed = new HashMap<>();
    for (List<Change> changes : facts.log.keyHistories()) {
      for (int i = 0; i < changes.size(); i++) {
        long untilMs = i + 1 < changes.size() ? changes.get(i + 1).timeMs() : Long.MAX_VALUE;
        charge(owed, changes.get(i), untilMs);
      }
    }
    return owed;
  }

  private void charge(Map<Long, Map<String, BigInteger>> owed, Change written, long untilMs) {
    Item item = written.after();
    if (item == null) {
      return;
    }
    long fromMs = written.timeMs();
    Long first = byStart.floorKey(fromMs);
    for (Period period : byStart.tailMap(first == null ? fromMs : first).values()) {
      if (period.startMs() >= untilMs) {
        return;
      }
      long heldMs = Math.min(untilMs, period.endMs()) - Math.max(fromMs, period.startMs());
      if (heldMs > 0) {
        owed.computeIfAbsent(period.startMs(), _ -> new TreeMap<>())
            .merge(
                Period.account(written.bucket(), item.storageClass()),
                BigInteger.valueOf(item.size()).multiply(BigInteger.valueOf(heldMs)),
                BigInteger::add);
      }
    }
  }
}
