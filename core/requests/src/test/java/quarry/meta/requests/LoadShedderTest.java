package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** A loop whose reads have waited too long, at about half of its capacity. */
class LoadShedderTest {
  private static final long NANOS_PER_WORK = 5000;
  private static final int ROUNDS = 20_000;

  private final Call light = call(Request.newBuilder().setStat(Stat.getDefaultInstance()));
  private final Call heavy =
      call(Request.newBuilder().setListObjects(ListObjects.getDefaultInstance()));
  private final LoadShedder shedder = new LoadShedder(new RequestCounters());
  private long now;

  /** A client that has been refused sends one read at a time, and the others go on with batches. */
  @Test
  void aSingleReadAmongHeavyOnesIsRefusedNoMoreOftenThanThey() {
    SplittableRandom random = new SplittableRandom(1);
    int lightRefused = 0;
    int heavyRefused = 0;
    int heavySent = 0;
    for (int round = 0; round < ROUNDS; round++) {
      for (int left = 1 + random.nextInt(20); left > 0; left--) {
        heavySent++;
        heavyRefused += isRefused(heavy) ? 1 : 0;
      }
      lightRefused += isRefused(light) ? 1 : 0;
    }

    assertThat((double) heavyRefused / heavySent).isBetween(0.05, 0.1);
    assertThat((double) lightRefused / ROUNDS).isLessThan(0.1);
  }

  @Test
  void oneHeavyReadDoesNotEndTheRefusalsOfLightOnes() {
    assertThat(isRefused(heavy)).isFalse();
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      refused += isRefused(light) ? 1 : 0;
    }

    assertThat((double) refused / ROUNDS).isBetween(0.05, 0.1);
  }

  @Test
  void aLightLoadLosesNoRead() {
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(isRefused(light)).isFalse();
      now += 20 * NANOS_PER_WORK;
    }
  }

  private boolean isRefused(Call read) {
    boolean isRefused = shedder.refusalOf(read, LoadShedder.MAX_WAIT_NANOS + 1, now) != null;
    now += NANOS_PER_WORK * read.work();
    return isRefused;
  }

  private static Call call(Request.Builder request) {
    return new LocalCall(request.build(), null, null, _ -> {});
  }
}
