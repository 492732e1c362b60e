package quarry.meta.requests;

import java.util.concurrent.atomic.LongAdder;

/** Totals since the node started. Safe on any thread. */
public final class RequestCounters {
  public final LongAdder reads = new LongAdder();
  public final LongAdder uncachedReads = new LongAdder();
  public final LongAdder refusedReads = new LongAdder();
  public final LongAdder writes = new LongAdder();
  public final LongAdder refusedWrites = new LongAdder();
}
