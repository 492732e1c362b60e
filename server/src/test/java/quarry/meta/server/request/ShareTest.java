package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.request.ParkedReads.Read;

class ShareTest {
  private final List<Read> atWorkers = new ArrayList<>();
  private final List<Reply> answered = new ArrayList<>();
  private boolean writable = true;
  private final Share share = new Share(ImmediateEventExecutor.INSTANCE, () -> writable);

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

  private void submitLists(int count, Consumer<Read> workers) {
    for (int i = 0; i < count; i++) {
      share.lists.submit(
          new Read(Request.getDefaultInstance(), answered::add, 0, _ -> {}), workers);
    }
  }
}
