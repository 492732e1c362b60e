package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.requests.Loop;
import quarry.meta.requests.RequestCounters;

/** Follows reads from their connections to one worker, which shares a thread with the loop. */
class WorkerSharesTest implements Loop, ConnectionBudget.Host {
  private static final Request STAT =
      Request.newBuilder().setStat(Stat.getDefaultInstance()).build();
  private static final int READS = 1000;

  private final Budget budget = new Budget(BudgetLimits.of(1 << 30, 1024));
  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final Queue<Runnable> worker = new ArrayDeque<>();
  private final List<String> answered = new ArrayList<>();
  private final ReadBatcher batcher =
      new ReadBatcher(
          this,
          () -> 0,
          new FairWorkers(worker::add, 8192)::execute,
          8,
          _ -> Replies.ok(1),
          new RequestCounters());

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 100})
  void theWorkersAreSharedByCredentialHoweverManyConnectionsOneHas(int connections) {
    List<Runnable> senders = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      senders.add(connect("hog"));
    }
    senders.add(connect("modest"));
    for (int i = 0; i < READS; i++) {
      senders.forEach(Runnable::run);
    }

    while (!loop.isEmpty() || !worker.isEmpty()) {
      (loop.isEmpty() ? worker : loop).remove().run();
    }

    List<String> whileBothRead = answered.subList(0, answered.lastIndexOf("modest"));
    assertThat(answered).hasSize((connections + 1) * READS);
    assertThat(Collections.frequency(whileBothRead, "hog")).isLessThanOrEqualTo(READS * 11 / 10);
  }

  /** Returns what sends one read. */
  private Runnable connect(String credential) {
    ConnectionBudget held = budget.open("address", this);
    FairShare share = new FairShare(() -> true);
    assertThat(held.admitClient(credential)).isTrue();
    return () ->
        new LocalCall(
                STAT,
                held,
                share,
                reply -> {
                  assertThat(reply.getError()).isEqualTo(ErrorCode.OK);
                  answered.add(credential);
                })
            .awaitShare(batcher::add);
  }

  @Override
  public void execute(Runnable task) {
    loop.add(task);
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public void schedule(Runnable task, long delayNanos) {
    loop.add(task);
  }

  @Override
  public void afterTick(Runnable task) {}

  @Override
  public long unsentBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
