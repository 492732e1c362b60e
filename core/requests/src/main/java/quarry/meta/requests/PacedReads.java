package quarry.meta.requests;

import java.util.function.Consumer;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;

/**
 * Keeps one of a voter's loops to its {@link ReadAllowance}. Waiting comes before refusing, since a
 * caller that waits sends nothing more. Called on the loop.
 */
final class PacedReads implements Consumer<Call> {
  private static final Reply BUSY =
      Replies.overloaded("this voter has more reads than it can answer without slowing writes");

  private final Loop loop;
  private final ReadAllowance allowance;
  private final Consumer<Call> answer;
  private final RequestCounters counters;

  PacedReads(Loop loop, ReadAllowance allowance, Consumer<Call> answer, RequestCounters counters) {
    this.loop = loop;
    this.allowance = allowance;
    this.answer = answer;
    this.counters = counters;
  }

  @Override
  public void accept(Call read) {
    long waitNanos = allowance.book(read.work(), LoadShedder.MAX_WAIT_NANOS, loop.nanos());
    if (waitNanos == 0) {
      answer.accept(read);
    } else if (waitNanos > 0) {
      loop.schedule(() -> read.resume(answer), waitNanos);
    } else {
      counters.refusedReads.add(read.size());
      read.finish(BUSY);
    }
  }
}
