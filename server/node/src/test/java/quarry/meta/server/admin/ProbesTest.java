package quarry.meta.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.loop.PolledLoop;

class ProbesTest {
  private final ArrayDeque<Runnable> core = new ArrayDeque<>();
  private final AtomicLong statuses = new AtomicLong();
  private final Probes probes = new Probes(core::add, _ -> Replies.ok(statuses.incrementAndGet()));
  private final List<Long> answers = new ArrayList<>();

  @Test
  void aFloodTakesOneTaskAndALaterProbeGetsALaterStatus() {
    for (int i = 0; i < 10_000; i++) {
      assertThat(offer(status(false))).isTrue();
    }
    assertThat(core).hasSize(1);
    core.remove().run();
    assertThat(answers).hasSize(10_000).containsOnly(1L);

    assertThat(offer(status(false))).isTrue();
    core.remove().run();
    assertThat(answers).endsWith(1L, 2L);
  }

  @Test
  @SuppressWarnings("NullAway") // The core thread never runs, so nothing behind it is needed.
  void aFloodHasNoRequestRefusedWhileTheCoreThreadIsBusy() {
    PolledLoop busy = new PolledLoop(new EmbeddedChannel().eventLoop(), _ -> {});
    ControlRequests requests = new ControlRequests(busy, null, null, null, null, null, null);
    for (int i = 0; i <= 1000; i++) {
      requests.handle(Call.of(status(i == 1000).build(), reply -> answers.add(reply.getIndex())));
    }
    assertThat(answers).isEmpty();
  }

  @Test
  void aStatusThatDependsOnItsRequestIsNotShared() {
    assertThat(offer(status(true))).isFalse();
    assertThat(offer(status(false).addCallerBuckets("own-*"))).isFalse();
  }

  private boolean offer(Request.Builder request) {
    return probes.offer(Call.of(request.build(), reply -> answers.add(reply.getIndex())));
  }

  private static Request.Builder status(boolean tree) {
    return Request.newBuilder().setGetStatus(GetStatus.newBuilder().setTree(tree));
  }
}
