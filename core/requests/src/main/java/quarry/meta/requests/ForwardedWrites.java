package quarry.meta.requests;

import java.time.Duration;
import java.util.function.LongSupplier;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Notices when the writes that this node forwards keep failing. Safe on any thread. */
public final class ForwardedWrites {
  private static final int FAILURES_IN_A_ROW = 3;
  private static final Duration REMEMBERED = Duration.ofSeconds(30);

  private final RequestCounters counters;
  private final LongSupplier nanos;
  private volatile int failures;
  private long failedAt;

  public ForwardedWrites(RequestCounters counters, LongSupplier nanos) {
    this.counters = counters;
    this.nanos = nanos;
  }

  /** Takes the last reply to a write, after all of this node's attempts. */
  public void onReply(Reply reply) {
    if (reply.getError() == ErrorCode.UNAVAILABLE
        || reply.getError() == ErrorCode.OUTCOME_UNKNOWN) {
      onFailure();
    } else if (failures != 0) {
      failures = 0;
    }
  }

  /** What is wrong and what to do, or empty. */
  public synchronized String problem() {
    return failures >= FAILURES_IN_A_ROW && isRecent()
        ? "Its last %,d JSON or S3 writes failed. If the leader takes others, check the network between them."
            .formatted(failures)
        : "";
  }

  private synchronized void onFailure() {
    counters.refusedWrites.increment();
    int earlier = isRecent() ? failures : 0;
    failures = earlier + 1;
    failedAt = nanos.getAsLong();
  }

  private boolean isRecent() {
    return nanos.getAsLong() - failedAt < REMEMBERED.toNanos();
  }
}
