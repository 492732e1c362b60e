package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.gateway.http.Admission;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.FrontEnd;
import quarry.meta.gateway.http.HttpPipeline;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;

class Http2RefusedHeadTest implements FrontEnd {
  private final List<WeakReference<?>> heads = new ArrayList<>();

  @Test
  void aHeadIsFreedThoughItsRefusalCannotBeSent() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    Budget budget = new Budget(BudgetLimits.of(256 << 20, 64));
    HttpPipeline.install(channel.pipeline(), ChannelBudgets.open(budget, channel), _ -> {}, this);
    Http2Frames frames = new Http2Frames().closeWindows();
    frames.request(1, Http2Frames.post("stat", "wrong"), "{}");
    channel.writeInbound(Unpooled.wrappedBuffer(frames.take()));

    System.gc();

    assertThat(heads).singleElement().matches(head -> head.refersTo(null));
    assertThat(channel.isOpen()).isTrue();
    channel.finishAndReleaseAll();
  }

  @Override
  public Admission admit(Exchange exchange) {
    heads.add(new WeakReference<>(exchange.head()));
    throw Refusal.accessDenied("no");
  }

  @Override
  public Response render(Exchange exchange, Refusal refusal) {
    return Response.of(refusal.status(), "text/plain", new byte[1]);
  }
}
