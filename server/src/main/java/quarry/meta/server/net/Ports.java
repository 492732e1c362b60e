package quarry.meta.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import quarry.meta.protocol.Addresses;

/** A node's listening sockets, on consecutive ports. They close with their event loops. */
public final class Ports {
  public static final int NATIVE = 0;
  public static final int HTTP = 1;
  public static final int S3 = 2;

  /** On all ports together. Later ones are closed at once, so that the caller tries elsewhere. */
  private static final int MAX_CONNECTIONS = 32_768;

  private static final int ACCEPT_BACKLOG = 4096;

  private final InetAddress host;
  private final int firstPort;
  private final EventLoopGroup loops;
  private final Semaphore connections = new Semaphore(MAX_CONNECTIONS);

  public Ports(String listen, EventLoopGroup loops) throws IOException {
    InetSocketAddress address = Addresses.parse(listen);
    this.host = InetAddress.getByName(address.getHostString());
    this.firstPort = address.getPort();
    this.loops = loops;
  }

  /** Binds one of the ports. The installer is called on the loop of each new connection. */
  public void open(int offset, Consumer<ChannelPipeline> installer) throws IOException {
    InetSocketAddress address = new InetSocketAddress(host, firstPort + offset);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Sockets.serverChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, installer);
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
  }

  private void accept(Channel channel, Consumer<ChannelPipeline> installer) {
    if (connections.tryAcquire()) {
      channel.closeFuture().addListener(closed -> connections.release());
      installer.accept(channel.pipeline());
    } else {
      channel.close();
    }
  }
}
