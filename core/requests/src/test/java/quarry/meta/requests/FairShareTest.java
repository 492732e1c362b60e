package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class FairShareTest {
  private final List<Read> atWorkers = new ArrayList<>();
  private final List<Reply> answered = new ArrayList<>();
  private boolean writable = true;
  private final FairShare share = new FairShare(new HandLoop(), () -> writable);
  private final HandGate replica = new HandGate();

  @BeforeEach
  void serve() {
    replica.check(1);
  }

  @Test
  void largePagesNarrowTheWindowAndEveryReadIsStillAnswered() {
    submitLists(1000, atWorkers::add);
    assertThat(atWorkers).hasSize(64);

    Reply page = Reply.newBuilder().setBody(ByteString.copyFrom(new byte[150_000])).build();
    while (!atWorkers.isEmpty()) {
      atWorkers.removeFirst().done().accept(page);
      assertThat(atWorkers).hasSizeLessThanOrEqualTo(answered.size() < 64 ? 64 : 2);
    }
    assertThat(answered).hasSize(1000);
  }

  @Test
  void clientThatDoesNotReadGetsNoWorkUntilItDoes() {
    writable = false;
    submitLists(8000, read -> read.done().accept(Replies.unavailable("overloaded")));
    assertThat(answered).isEmpty();

    writable = true;
    share.resume();
    assertThat(answered).hasSize(8000);
  }

  @Test
  void aReadThatIsHeldPastTheLagLimitIsRefused() {
    writable = false;
    submitLists(1, atWorkers::add);

    replica.pass(HandGate.MAX_LAG.plusMillis(1));
    writable = true;
    share.resume();

    assertThat(atWorkers).isEmpty();
    assertThat(answered).containsExactly(Freshness.LAGGING);
  }

  private void submitLists(int count, Consumer<Read> workers) {
    FairQueue queue = new FairQueue(replica.gate, workers);
    for (int i = 0; i < count; i++) {
      queue.accept(new Read(Request.getDefaultInstance(), answered::add, 0, share, null));
    }
  }
}
