package quarry.meta.bench.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Timings that can be added to one another, across threads and then across machines. Not
 * thread-safe.
 *
 * @param timeline one element for each second, holding the requests that were due in it
 * @param readTicks answers in each {@link #TICK_MS} of the run, for finding gaps
 */
public record Tally(
    Map<Op, Latencies> byOp, List<Second> timeline, int[] readTicks, int[] writeTicks) {
  static final int TICK_MS = 5;
  private static final int TICKS_PER_SECOND = 1000 / TICK_MS;

  /** One second of the timeline. */
  public record Second(Latencies reads, Latencies writes) {}

  static Tally empty(int seconds) {
    Map<Op, Latencies> byOp = new EnumMap<>(Op.class);
    for (Op op : Op.values()) {
      byOp.put(op, new Latencies());
    }
    List<Second> timeline = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      timeline.add(new Second(new Latencies(), new Latencies()));
    }
    int ticks = seconds * TICKS_PER_SECOND;
    return new Tally(byOp, timeline, new int[ticks], new int[ticks]);
  }

  public Latencies of(Op op) {
    return byOp.computeIfAbsent(op, _ -> new Latencies());
  }

  public Latencies reads() {
    Latencies all = new Latencies();
    timeline.forEach(second -> all.add(second.reads()));
    return all;
  }

  void add(Tally other) {
    other.byOp.forEach((op, latencies) -> of(op).add(latencies));
    for (int second = 0; second < timeline.size(); second++) {
      timeline.get(second).reads().add(other.timeline.get(second).reads());
      timeline.get(second).writes().add(other.timeline.get(second).writes());
    }
    for (int tick = 0; tick < readTicks.length; tick++) {
      readTicks[tick] += other.readTicks[tick];
      writeTicks[tick] += other.writeTicks[tick];
    }
  }

  /** The longest time without an answer. */
  static int longestGapMs(int[] ticks) {
    int longest = 0;
    int current = 0;
    for (int answers : ticks) {
      current = answers == 0 ? current + 1 : 0;
      longest = Math.max(longest, current);
    }
    return longest * TICK_MS;
  }
}
