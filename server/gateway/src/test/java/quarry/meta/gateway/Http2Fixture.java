package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.Http2Frames.post;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.call.Call;

/** One HTTP/2 connection to the JSON port of a small node. Time moves when told to. */
abstract class Http2Fixture {
  static final String KEY = "{\"bucket\":\"logs\",\"key\":\"k\"}";

  final Budget budget = new Budget(BudgetLimits.of(256 << 20, 64));
  final ArrayDeque<Call> unanswered = new ArrayDeque<>();
  final EmbeddedChannel channel = new EmbeddedChannel();
  final Http2Frames frames = new Http2Frames();
  final StallingSocket socket = new StallingSocket();
  int lastStream = -1;

  @BeforeEach
  void connect() {
    channel.freezeTime();
    channel.pipeline().addFirst(socket);
    new JsonApi(unanswered::add, new TestCredentials(), new PrometheusRegistry())
        .install(channel.pipeline(), ChannelBudgets.open(budget, channel));
  }

  @AfterEach
  void aClosedConnectionHoldsNothing() {
    channel.close();
    answerAll();
    assertThat(budget.usedBytes()).isZero();
  }

  void assertAReadIsAnswered() {
    ask("stat", "writer");
    frames.openWindow(lastStream);
    exchange();
    answerAll();
    assertThat(exchange()).contains(lastStream + ": body");
  }

  /** Takes all 200 places for unfinished requests, half of them with open streams. */
  void assertEveryStreamIsFree() {
    for (int i = 0; i < 200; i++) {
      ask("stat", "writer");
      assertThat(exchange()).isEmpty();
      if (i < 100) {
        frames.reset(lastStream);
      }
    }
    assertThat(unanswered).hasSize(200);
  }

  void ask(String operation, String token) {
    lastStream += 2;
    frames.request(lastStream, post(operation, token), KEY);
  }

  void answerAll() {
    while (!unanswered.isEmpty()) {
      unanswered.remove().finish(Replies.ok(1));
    }
  }

  /** Sends the frames so far, and returns what the node has written since the last call. */
  List<String> exchange() {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(frames.take()));
    }
    channel.runPendingTasks();
    ByteBuf written = Unpooled.buffer();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      written.writeBytes(part);
      part.release();
    }
    return frames.read(written);
  }

  void pass(int seconds) {
    for (long ms = 0; ms < seconds * 1000L; ms += BudgetLimits.TICK_MS) {
      channel.advanceTimeBy(BudgetLimits.TICK_MS, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
