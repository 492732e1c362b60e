package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

class ForwardedWritesTest {
  private final RequestCounters counters = new RequestCounters();
  private long now;
  private final ForwardedWrites writes = new ForwardedWrites(counters, () -> now);

  @Test
  void failuresAreCountedAndReportedUntilTheLeaderAnswersOrTheyAreOld() {
    fail(2);
    assertThat(writes.problem()).isEmpty();
    fail(1);
    assertThat(writes.problem()).contains("last 3");

    writes.onReply(Replies.error(ErrorCode.NO_SUCH_KEY, ""));
    assertThat(writes.problem()).isEmpty();

    fail(3);
    now += Duration.ofMinutes(1).toNanos();
    assertThat(writes.problem()).isEmpty();
    assertThat(counters.refusedWrites.sum()).isEqualTo(6);
  }

  private void fail(int times) {
    for (int i = 0; i < times; i++) {
      writes.onReply(Replies.unavailable("no leader"));
    }
  }
}
