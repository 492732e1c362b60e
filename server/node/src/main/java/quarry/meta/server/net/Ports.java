package quarry.meta.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import quarry.meta.gateway.http.Drain;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.ConnectionBudget;

/** A node's listening sockets, on consecutive ports. They close with their event loops. */
public final class Ports {
  public static final int NATIVE = 0;
  public static final int HTTP = 1;
  public static final int S3 = 2;

  private static final int ACCEPT_BACKLOG = 4096;

  private final InetAddress host;
  private final int firstPort;
  private final EventLoopGroup loops;
  private final Budget budget;
  private final Map<Integer, Port> byOffset = new HashMap<>();

  private record Port(Channel listening, ChannelGroup open) {}

  public Ports(String listen, EventLoopGroup loops, Budget budget) throws IOException {
    InetSocketAddress address = Addresses.parse(listen);
    this.host = InetAddress.getByName(address.getHostString());
    this.firstPort = address.getPort();
    this.loops = loops;
    this.budget = budget;
  }

  public InetAddress host() {
    return host;
  }

  /** Binds one of the ports. The installer is called on the loop of each new connection. */
  public void open(int offset, BiConsumer<ChannelPipeline, ConnectionBudget> installer)
      throws IOException {
    open(offset, loops, installer);
  }

  /** The same, with connections that begin on other loops. */
  public void open(
      int offset, EventLoopGroup first, BiConsumer<ChannelPipeline, ConnectionBudget> installer)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(host, firstPort + offset);
    ChannelGroup open = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(first)
            .channel(Sockets.serverChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    open.add(channel);
                    installer.accept(channel.pipeline(), ChannelBudgets.open(budget, channel));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(host.getHostAddress(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    byOffset.put(offset, new Port(bound.channel(), open));
  }

  /** Closes the native port's connections, except those of other nodes. Does not wait. */
  public void closeNativeCallers() {
    for (Channel channel : Objects.requireNonNull(byOffset.get(NATIVE)).open()) {
      if (channel.pipeline().get(ClientChannel.class) != null) {
        channel.close();
      }
    }
  }

  /**
   * Takes no more connections at these ports, and waits for callers' to answer what they have taken
   * and close.
   */
  public void drain(Duration patience, int... offsets) {
    long deadline = System.nanoTime() + patience.toNanos();
    List<Port> ports =
        Arrays.stream(offsets)
            .mapToObj(offset -> Objects.requireNonNull(byOffset.get(offset)))
            .toList();
    ports.forEach(port -> port.listening().close().awaitUninterruptibly());
    Drain drain = new Drain();
    for (Channel channel :
        ports.stream().flatMap(port -> List.copyOf(port.open()).stream()).toList()) {
      channel
          .eventLoop()
          .submit(() -> channel.pipeline().fireUserEventTriggered(drain))
          .awaitUninterruptibly(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    for (Channel caller : drain.callers()) {
      caller.closeFuture().awaitUninterruptibly(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }
}
