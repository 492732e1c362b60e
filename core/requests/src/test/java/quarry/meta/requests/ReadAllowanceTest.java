package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

class ReadAllowanceTest {
  private static final long MS = 1_000_000;
  private static final int OFFERED = 100_000;

  private final ReadAllowance allowance = new ReadAllowance(ReadAllowance.MIN_RATE, 0);
  private long now;
  private long index;
  private long lastRate;

  @Test
  void readsThatHarmNoCommitAreNeverHeldBack() {
    run(5, 0, _ -> 20);
    assertThat(run(10, OFFERED, _ -> 25)).isEqualTo(OFFERED);
  }

  @Test
  void noReadIsHeldBackForCommitsThatWritersCanBear() {
    run(5, 0, _ -> 2);
    assertThat(run(10, OFFERED, rate -> 2 + rate / 500)).isEqualTo(OFFERED);
  }

  @Test
  void theRateSettlesNearWhatCommitsCanBearAndThenRecovers() {
    LongUnaryOperator commitMs = rate -> rate > 30_000 ? 300 : 4;
    run(5, 0, commitMs);
    run(2, OFFERED, commitMs);
    assertThat(run(30, OFFERED, commitMs)).isBetween(20_000L, 35_000L);
    run(3, OFFERED, _ -> 4);
    assertThat(run(1, OFFERED, _ -> 4)).isEqualTo(OFFERED);
  }

  @Test
  void aDiskThatHasBecomeSlowerCostsReadsOnlyForAWhile() {
    run(5, 0, _ -> 2);
    assertThat(run(30, OFFERED, _ -> 300)).isGreaterThan(ReadAllowance.MIN_RATE);
    assertThat(run(1, OFFERED, _ -> 300)).isEqualTo(OFFERED);
  }

  @Test
  void readsBeyondTheRateWaitAndOnlyTheRestAreRefused() {
    run(5, 0, _ -> 2);
    run(2, OFFERED, _ -> 500);
    HandLoop loop = new HandLoop();
    loop.nanos = now;
    List<Call> passed = new ArrayList<>();
    List<Reply> refused = new ArrayList<>();
    PacedReads paced = new PacedReads(loop, allowance, passed::add, new RequestCounters());
    Request stat = Request.newBuilder().setStat(Stat.getDefaultInstance()).build();
    FairShare greedy = new FairShare(() -> true);
    for (int i = 0; i < OFFERED; i++) {
      paced.accept(new LocalCall(stat, null, greedy, refused::add));
    }
    Call modest = new LocalCall(stat, null, new FairShare(() -> true), refused::add);
    paced.accept(modest);
    int atOnce = passed.size();
    loop.nanos += LoadShedder.MAX_WAIT_NANOS;
    loop.fireTimers();

    assertThat(passed)
        .hasSizeGreaterThan(atOnce + 1000)
        .hasSize(OFFERED + 1 - refused.size())
        .contains(modest);
    assertThat(refused).isNotEmpty().allMatch(reply -> reply.getCause() == Cause.OVERLOADED);
  }

  /** Commits one entry after another, and returns the reads that were admitted in a second. */
  private long run(int seconds, int offered, LongUnaryOperator commitMsAtRate) {
    long start = now;
    long admitted = 0;
    while (now - start < seconds * 1000L * MS) {
      allowance.observe(index + 1, index, now);
      long ms = commitMsAtRate.applyAsLong(lastRate);
      long before = admitted;
      for (int i = 0; i < ms; i++, now += MS) {
        for (int read = 0; read < offered / 1000; read++) {
          admitted += allowance.book(1, MS, now) >= 0 ? 1 : 0;
        }
      }
      lastRate = (admitted - before) * 1000 / ms;
      index++;
    }
    return admitted * 1000 * MS / (now - start);
  }
}
