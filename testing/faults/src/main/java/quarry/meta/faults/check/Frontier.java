package quarry.meta.faults.check;

import java.util.Map;
import java.util.TreeMap;

/** The highest index that any client had been told of, as time went on. */
final class Frontier {
  /** From a time to an index. Both rise together. */
  private final TreeMap<Long, Long> steps = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  void add(long timeUs, long index) {
    if (before(timeUs + 1) >= index) {
      return;
    }
    steps.put(timeUs, index);
    Map.Entry<Long, Long> later;
    while ((later = steps.higherEntry(timeUs)) != null && later.getValue() <= index) {
      steps.remove(later.getKey());
    }
  }

  long before(long timeUs) {
    return steps.lowerEntry(timeUs).getValue();
  }
}
