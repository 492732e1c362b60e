package example.store;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.StoreApi;

/** The store's listening socket. */
public final class StoreServer implements AutoCloseable {
  /** Each holds a few pieces of 64 KiB, or one page of a listing. */
  private static final int MAX_CONNECTIONS = 10_000;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.min(4, Runtime.getRuntime().availableProcessors()), EpollIoHandler.newFactory());
  private final Semaphore connections = new Semaphore(MAX_CONNECTIONS);
  private final Channel socket;

  /** Without {@code tls}, it speaks plain HTTP. */
  public StoreServer(StoreApi api, InetSocketAddress address, @Nullable SslContext tls)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (!connections.tryAcquire()) {
                      channel.close();
                      return;
                    }
                    channel.closeFuture().addListener(_ -> connections.release());
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    api.install(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException("cannot listen on " + address + ": " + bound.cause(), bound.cause());
    }
    socket = bound.channel();
  }

  /** Reads a certificate and its key, both in PEM. */
  public static SslContext tls(Path certificate, Path key) throws IOException {
    return SslContextBuilder.forServer(certificate.toFile(), key.toFile()).build();
  }

  public int port() {
    return ((InetSocketAddress) socket.localAddress()).getPort();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
