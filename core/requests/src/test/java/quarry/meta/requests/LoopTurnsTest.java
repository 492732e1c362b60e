package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.requests.LoopTurns.STATS_PER_TURN;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

class LoopTurnsTest {
  private static final Request STAT =
      Request.newBuilder().setStat(Stat.getDefaultInstance()).build();
  private static final Request LIST =
      Request.newBuilder().setListObjects(ListObjects.getDefaultInstance()).build();

  private final Budget budget = new Budget(BudgetLimits.of(1 << 30, 1024));
  private final HandLoop loop = new HandLoop();
  private final List<Call> passed = new ArrayList<>();
  private final List<Reply> refused = new ArrayList<>();
  private final LoopTurns turns =
      new LoopTurns(loop, new LoadShedder(new RequestCounters()), passed::add);

  @Test
  void aHundredConnectionsOfOneCredentialGetWhatAnothersOneGets() {
    new Connection("modest").reads(STAT, 1).forEach(turns);
    for (int i = 0; i < 100; i++) {
      new Connection("hog").reads(STAT, 1000).forEach(turns);
    }
    new Connection("modest").reads(STAT, 2 * STATS_PER_TURN).forEach(turns);

    loop.fireTimers();

    assertThat(passedFor("hog")).isEqualTo(2 * STATS_PER_TURN);
    assertThat(passedFor("modest")).isEqualTo(2 * STATS_PER_TURN);
  }

  @Test
  void listsCountForMoreAndAllAreAnsweredInOrder() {
    Connection connection = new Connection("");
    List<Call> reads = connection.reads(LIST, 3000);
    reads.forEach(turns);
    assertThat(passed).hasSizeBetween(20, 40);
    assertThat(connection.share.awaitsTurn()).isTrue();

    for (int turn = 0; turn < 100; turn++) {
      loop.fireTimers();
    }

    assertThat(passed).isEqualTo(reads);
    assertThat(connection.share.awaitsTurn()).isFalse();
  }

  @Test
  void aTurnIsBoundedByTime() {
    for (Call read : new Connection("").reads(STAT, STATS_PER_TURN)) {
      turns.accept(read);
      loop.nanos += LoopTurns.TURN_NANOS / 100;
    }

    assertThat(passed).hasSizeBetween(LoopTurns.UNTIMED_STATS, LoopTurns.UNTIMED_STATS + 100);
  }

  @Test
  void ofReadsThatHaveWaitedTooLongSomeAreRefusedAndMostAnswered() {
    Connection connection = new Connection("");
    int late = 5000 * (LoadShedder.ANSWERS_PER_REFUSAL + 1);
    connection.reads(STAT, STATS_PER_TURN + late).forEach(turns);
    loop.nanos += LoadShedder.MAX_WAIT_NANOS + 1;
    connection.reads(STAT, 50_000).forEach(turns);
    for (int turn = 0; turn < 30; turn++) {
      loop.fireTimers();
    }

    assertThat(refused).hasSize(5000).allMatch(reply -> reply.getCause() == Cause.OVERLOADED);
    assertThat(connection.share.awaitsTurn()).isFalse();
  }

  @Test
  void theWaitingReadsOfAClosedConnectionEndWithoutWork() {
    Connection connection = new Connection("");
    connection.reads(STAT, STATS_PER_TURN + 100).forEach(turns);

    connection.held.onClosed();
    loop.fireTimers();

    assertThat(passed).hasSize(STATS_PER_TURN);
    assertThat(refused).hasSize(100);
  }

  private long passedFor(String credential) {
    return passed.stream().filter(read -> read.credential().equals(credential)).count();
  }

  private final class Connection implements ConnectionBudget.Host {
    final FairShare share = new FairShare(() -> true);
    final ConnectionBudget held = budget.open("address", this);

    Connection(String credential) {
      if (!held.admitClient(credential)) {
        throw new IllegalStateException("no room for a connection");
      }
    }

    List<Call> reads(Request request, int count) {
      return Stream.<Call>generate(() -> new LocalCall(request, held, share, refused::add))
          .limit(count)
          .toList();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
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
}
