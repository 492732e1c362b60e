package quarry.meta.consensus.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckPacerTest {
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(100);

  private final CheckPacer pacer = new CheckPacer(IDLE_NANOS, 0);

  @Test
  void aLoneCallerNeverWaitsForPacing() {
    for (int id = 1; id <= 100; id++) {
      pacer.request();
      assertThat(pacer.nextStartNanos(id)).isEqualTo(id);
      pacer.answered(start(id, id), id);
    }
  }

  @Test
  void aRequestDuringACheckWaitsForTheGapButNotForTheAnswer() {
    pacer.request();
    start(1, 0);
    pacer.request();

    assertThat(pacer.nextStartNanos(1)).isEqualTo(CheckPacer.MIN_GAP_NANOS);
  }

  @Test
  void aBusyNodeKeepsToItsShareOfTheLeader() {
    pacer.keepApart(MILLISECONDS.toNanos(3));
    pacer.request();
    assertThat(pacer.isBusy()).isFalse();
    start(1, 0);
    pacer.request();

    assertThat(pacer.isBusy()).isTrue();
    List<Long> startMicros = new ArrayList<>();
    for (int id = 2; id <= 7; id++) {
      startMicros.add(start(id, pacer.nextStartNanos(1)).nanos() / 1000);
      pacer.request();
    }
    assertThat(startMicros).containsExactly(3_000L, 6_000L, 9_000L, 12_000L, 15_000L, 18_000L);
  }

  @Test
  void anIdleCheckInFlightDoesNotDelayARead() {
    start(1, 0);
    pacer.request();

    assertThat(pacer.nextStartNanos(1)).isEqualTo(1);
  }

  @Test
  void retriesStopOnceTheAwaitedCheckIsAnswered() {
    pacer.request();
    CheckStart awaited = start(1, 0);
    assertThat(pacer.nextStartNanos(1)).isEqualTo(CheckPacer.RETRY_NANOS);

    CheckStart retry = start(2, CheckPacer.RETRY_NANOS);
    pacer.answered(awaited, retry.nanos());
    assertThat(pacer.nextStartNanos(retry.nanos())).isEqualTo(retry.nanos() + IDLE_NANOS);
  }

  @Test
  void aPacedNodeWaitsOutItsPaceEvenForALoneCaller() {
    CheckPacer paced = new CheckPacer(IDLE_NANOS, MILLISECONDS.toNanos(10));
    CheckStart first = new CheckStart(1, 0, 0, 0);
    paced.started(first);
    paced.answered(first, 1);
    paced.request();

    assertThat(paced.nextStartNanos(2)).isEqualTo(MILLISECONDS.toNanos(10));
  }

  private CheckStart start(long id, long nanos) {
    CheckStart check = new CheckStart(id, nanos, 0, 0);
    pacer.started(check);
    return check;
  }
}
