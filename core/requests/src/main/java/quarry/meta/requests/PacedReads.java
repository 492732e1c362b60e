package quarry.meta.requests;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.wire.Reply;

/**
 * Keeps one of a voter's loops to its {@link ReadAllowance}. Waiting comes before refusing, since a
 * caller that waits sends nothing more. Called on the loop.
 */
final class PacedReads implements Consumer<Call> {
  private static final Reply BUSY =
      Replies.overloaded("this voter has more reads than it can answer without slowing writes");

  /** A credential with fewer stats than this waiting is never refused for what others ask. */
  private static final int MODEST_WORK = 256;

  /** By credential, and by connection. */
  private final Map<Object, Integer> waitingWork = new HashMap<>();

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
      hold(read, waitNanos);
    } else if (isModest(read)) {
      hold(read, LoadShedder.MAX_WAIT_NANOS);
    } else {
      counters.refusedReads.add(read.size());
      read.finish(BUSY);
    }
  }

  /** Nor is a connection that asks for one thing at a time, whoever shares its credential. */
  private boolean isModest(Call read) {
    return waitingWork.getOrDefault(read.credential(), 0) < MODEST_WORK
        || (read.size() == 1 && !waitingWork.containsKey(connectionOf(read)));
  }

  private static Object connectionOf(Call read) {
    FairShare share = read.share();
    return share == null ? read : share;
  }

  private void hold(Call read, long nanos) {
    List<Object> owners = List.of(read.credential(), connectionOf(read));
    int work = read.work();
    owners.forEach(owner -> waitingWork.merge(owner, work, Integer::sum));
    loop.schedule(
        () -> {
          for (Object owner : owners) {
            waitingWork.computeIfPresent(owner, (_, sum) -> sum > work ? sum - work : null);
          }
          read.resume(answer);
        },
        nanos);
  }
}
