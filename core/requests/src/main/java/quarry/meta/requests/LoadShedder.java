package quarry.meta.requests;

import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.WaitLimit;
import quarry.meta.protocol.wire.Reply;

/**
 * Picks the reads that an overloaded loop refuses, so that their callers slow down or go elsewhere.
 * A refusal costs about a third as much as an answer, so a loop that refused all its excess would
 * have no time left to answer. Answers therefore earn the refusals, and the rest of the excess
 * stays with the callers, whose connections are not read. See journal/listener-overload.md. Called
 * on the loop.
 */
final class LoadShedder {
  static final long MAX_WAIT_NANOS = WaitLimit.MAX_WAIT_NANOS;

  static final int ANSWERS_PER_REFUSAL = 10;

  /**
   * Credit drains at a twentieth of a loop's work, since so light a load is no cause of trouble.
   */
  private static final long NANOS_PER_DRAINED_WORK = 20_000;

  /** Pays for the refusal of the heaviest batch. */
  private static final long MAX_CREDIT = 1 << 17;

  static final Reply LATE = Replies.overloaded("this node has more reads than it can answer");

  private final RequestCounters counters;

  /** In {@link Call#work}. */
  private long credit;

  /**
   * The highest price since the credit was last empty. Every refusal waits for this much credit.
   * Otherwise what is saved up for a batch would pay for refusing every single read, and a client
   * that has been refused sends only single reads until one is answered.
   */
  private long highestPrice;

  private long drainedAt;

  LoadShedder(RequestCounters counters) {
    this.counters = counters;
  }

  /** Judges a read whose turn has come. Returns null if it is to be answered. */
  @Nullable Reply refusalOf(Call read, long waitedNanos, long nowNanos) {
    if (waitedNanos <= MAX_WAIT_NANOS) {
      return null;
    }
    long drained = (nowNanos - drainedAt) / NANOS_PER_DRAINED_WORK;
    drainedAt += drained * NANOS_PER_DRAINED_WORK;
    credit = Math.clamp(credit - drained, 0, credit);
    long price = (long) ANSWERS_PER_REFUSAL * read.work();
    highestPrice = Math.min(MAX_CREDIT, credit == 0 ? price : Math.max(highestPrice, price));
    if (credit < Math.max(highestPrice, price)) {
      credit = Math.min(MAX_CREDIT, credit + read.work());
      return null;
    }
    credit -= price;
    counters.refusedReads.add(read.size());
    return LATE;
  }
}
