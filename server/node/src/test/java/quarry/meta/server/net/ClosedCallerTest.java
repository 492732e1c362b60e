package quarry.meta.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.JsonApi;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.requests.Forwarder;

/** The thread that forwards an operator's request can run before the one that reads the close. */
class ClosedCallerTest {
  private static final String REQUEST =
      """
      POST /v1/add-storage-class HTTP/1.1\r
      Host: localhost\r
      Content-Type: application/json\r
      x-quarry-deadline: 9999999999999\r
      Content-Length: 15\r
      \r
      {"name":"GOLD"}\
      """;

  private final EventLoopGroup loop = Sockets.loops("http", 1);
  private final CompletableFuture<BooleanSupplier> forwarded = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

  @AfterEach
  void stop() {
    resumed.complete(true);
    loop.shutdownGracefully(0, 10, SECONDS).syncUninterruptibly();
  }

  @Test
  void aCallerHasGoneOnceItsCloseHasReachedTheMachine() throws Exception {
    BooleanSupplier hasGone;
    try (Socket caller = new Socket()) {
      caller.connect(listenAndStallOnceForwarded());
      caller.getOutputStream().write(REQUEST.getBytes(UTF_8));
      hasGone = forwarded.get(30, SECONDS);
      assertThat(hasGone.getAsBoolean()).isFalse();
    }

    await().atMost(Duration.ofSeconds(10)).until(hasGone::getAsBoolean);
    stop();
    assertThat(hasGone.getAsBoolean()).as("once the descriptor is closed").isTrue();
  }

  private InetSocketAddress listenAndStallOnceForwarded() {
    Forwarder forwarder =
        new Forwarder(
            _ -> {},
            () -> 0,
            (_, _, hasGone, _) -> {
              forwarded.complete(hasGone);
              resumed.join();
            });
    JsonApi api =
        new JsonApi(forwarder, Credentials.loopback("key", "secret"), new PrometheusRegistry());
    Budget budget = new Budget(BudgetLimits.of(256 << 20, 4096));
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(loop)
            .channel(Sockets.serverChannelClass())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    api.install(channel.pipeline(), ChannelBudgets.open(budget, channel));
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }
}
