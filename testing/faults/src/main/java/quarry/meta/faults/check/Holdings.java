package quarry.meta.faults.check;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Period;

/** How many bytes each {@link Period#account} held over the log's time. */
final class Holdings {
  /** The bytes held from a time on, and their sum over all earlier milliseconds. */
  private record Level(long fromMs, long bytes, BigInteger earlier) {
    static final Level NONE = new Level(0, 0, BigInteger.ZERO);

    BigInteger sumUntil(long timeMs) {
      return earlier.add(BigInteger.valueOf(bytes).multiply(BigInteger.valueOf(timeMs - fromMs)));
    }
  }

  private final Map<String, NavigableMap<Long, Level>> accounts = new TreeMap<>();

  Holdings(Log log) {
    for (List<Change> entry : log.entries().values()) {
      for (Change change : entry) {
        count(change, change.before(), -1);
        count(change, change.after(), 1);
      }
    }
  }

  /** Byte-milliseconds by account, without those of 0. */
  Map<String, BigInteger> between(long fromMs, long untilMs) {
    Map<String, BigInteger> sums = new TreeMap<>();
    accounts.forEach(
        (account, levels) -> {
          BigInteger before = at(levels, fromMs).sumUntil(fromMs);
          sums.put(account, at(levels, untilMs).sumUntil(untilMs).subtract(before));
        });
    sums.values().removeIf(sum -> sum.signum() == 0);
    return sums;
  }

  private void count(Change change, @Nullable Item item, int sign) {
    if (item != null) {
      String account = Period.account(change.bucket(), item.storageClass());
      NavigableMap<Long, Level> levels = accounts.computeIfAbsent(account, _ -> new TreeMap<>());
      long nowMs = change.timeMs();
      Level last = at(levels, nowMs);
      levels.put(nowMs, new Level(nowMs, last.bytes + sign * item.size(), last.sumUntil(nowMs)));
    }
  }

  private static Level at(NavigableMap<Long, Level> levels, long timeMs) {
    Map.Entry<Long, Level> floor = levels.floorEntry(timeMs);
    return floor == null ? Level.NONE : floor.getValue();
  }
}
