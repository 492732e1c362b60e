package quarry.meta.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import org.slf4j.LoggerFactory;
import quarry.meta.protocol.Dialing;

/** Chooses epoll on Linux, whose timers are finer than a millisecond, and NIO elsewhere. */
public final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  static {
    if (!EPOLL) {
      LoggerFactory.getLogger(Sockets.class)
          .warn(
              "Netty's epoll is unavailable, so links may take two minutes to recover from a"
                  + " partition, and after a pause this node may carry out abandoned HTTP writes:"
                  + " {}",
              String.valueOf(Epoll.unavailabilityCause()));
    }
  }

  private Sockets() {}

  public static EventLoopGroup loops(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true),
        EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static Bootstrap dialer(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channel(channelClass())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Dialing.CONNECT_TIMEOUT_MS);
  }

  private static Class<? extends Channel> channelClass() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  static Class<? extends ServerChannel> serverChannelClass() {
    return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }
}
