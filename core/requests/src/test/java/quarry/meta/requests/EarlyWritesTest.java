package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

class EarlyWritesTest {
  private final HandLoop loop = new HandLoop();
  private final List<Call> passed = new ArrayList<>();
  private long startingTerm = 2;
  private final EarlyWrites early = new EarlyWrites(loop, () -> startingTerm, passed::add);

  @Test
  void writesWaitForTheLeaderToStartAndKeepTheirOrder() {
    Call first = write();
    Call second = write();
    loop.fireTimers();
    assertThat(passed).isEmpty();

    startingTerm = 0;
    Call third = write();
    loop.fireTimers();
    Call fourth = write();

    assertThat(passed).containsExactly(first, second, third, fourth);
  }

  @Test
  void aLeaderThatDoesNotStartHoldsNoMoreWritesUntilItsNextTerm() {
    Call first = write();
    loop.nanos += EarlyWrites.MAX_HOLD_NANOS;
    loop.fireTimers();
    Call second = write();
    startingTerm++;
    write();

    assertThat(passed).containsExactly(first, second);
  }

  private Call write() {
    Request request = Request.newBuilder().setWrite(Write.getDefaultInstance()).build();
    Call call = new LocalCall(request, null, null, _ -> {});
    early.accept(call);
    return call;
  }
}
