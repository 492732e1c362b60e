package quarry.meta.simulation.scale;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * What a modelled cluster did over some time. Latencies include the client's round trip.
 *
 * @param checks started by all listeners together
 * @param listenerMessagesPerSecond the mean that a listener receives
 * @param leaderLoad the share of its core thread's time that the leader spent on messages
 * @param listenerLoad the same for the busiest listener; on one core, with all its other work
 * @param depth of the deepest listener, at the end
 */
record Measurement(
    Histogram readMicros,
    Histogram writeMicros,
    long refusedReads,
    long checks,
    long listenerMessagesPerSecond,
    long leaderBytesPerSecond,
    double leaderLoad,
    double listenerLoad,
    int depth) {

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "read p50 %.1f p99 %.1f max %.1f ms, %d refused, %.1f reads a check; write p99 %.1f ms;"
            + " leader %.1f MB/s, %.0f%% busy; %d messages/s to a listener,"
            + " the busiest %.0f%% busy; depth %d",
        readMicros.getValueAtPercentile(50) / 1e3,
        readMicros.getValueAtPercentile(99) / 1e3,
        readMicros.getMaxValue() / 1e3,
        refusedReads,
        readMicros.getTotalCount() / (double) Math.max(1, checks),
        writeMicros.getValueAtPercentile(99) / 1e3,
        leaderBytesPerSecond / 1e6,
        leaderLoad * 100,
        listenerMessagesPerSecond,
        listenerLoad * 100,
        depth);
  }
}
