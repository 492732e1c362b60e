package quarry.meta.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import quarry.meta.protocol.Dialing;

/** A node's sockets use epoll. Java's own cannot tell how long a request has lain in the kernel. */
public final class Sockets {
  private Sockets() {}

  public static void requireEpoll() throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          "a node needs Linux and Netty's epoll library, which did not load: "
              + Epoll.unavailabilityCause());
    }
  }

  public static EventLoopGroup loops(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
  }

  public static Bootstrap dialer(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Dialing.CONNECT_TIMEOUT_MS);
  }

  static Class<? extends ServerChannel> serverChannelClass() {
    return EpollServerSocketChannel.class;
  }
}
