package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;

/**
 * Records a gap again if its row was lost, damaged or pushed out, once a node has its entries. The
 * new gap ends at the meter, so filling it reads the log from there back. For one thread.
 */
final class GapRecovery {
  private static final long MAX_PAUSE_MS = 60_000;

  private record Probe(long period, SourceReader.Call<?> call) {}

  private final SourceReader source;
  private final GapStore store;
  private @Nullable Probe probe;
  private long pauseMs = 1000;
  private long dueMs = Long.MIN_VALUE;

  /** Each is tried once, since reading the log again would end the same way. */
  private long triedPeriod;

  GapRecovery(SourceReader source, GapStore store) {
    // Its answers only prompt a try. The filler proves a detached log before it sums any of it.
    this.source = source.includingDetached();
    this.store = store;
  }

  void poll(long nowMs) {
    if (probe == null && nowMs >= dueMs) {
      pauseMs = Math.min(MAX_PAUSE_MS, 2 * pauseMs);
      dueMs = nowMs + pauseMs;
      ClosedPeriod period = store.lastUncovered();
      if (period != null && period.number() != triedPeriod) {
        // For the entry before its first, which may be the first that followed the gap.
        probe = new Probe(period.number(), source.resume(Math.max(0, period.firstIndex() - 2), 0));
      }
    }
    if (probe != null && probe.call.isDone()) {
      Probe answered = probe;
      probe = null;
      if (isServed(answered.call)) {
        store.cover();
        triedPeriod = answered.period;
      }
    }
  }

  private static boolean isServed(SourceReader.Call<?> call) {
    try {
      call.get();
      return true;
    } catch (QuarryException _) {
      // The meter reports a cluster that cannot be read.
      return false;
    }
  }
}
