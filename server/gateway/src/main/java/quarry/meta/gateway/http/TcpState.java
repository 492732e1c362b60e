package quarry.meta.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;

/** What the kernel knows of a connection before its event loop does. Any thread. */
final class TcpState {
  static final int ESTABLISHED = 1;

  private TcpState() {}

  /** Whether either side has closed it. */
  static boolean hasEnded(Channel channel) {
    try {
      boolean isEnding =
          channel instanceof EpollSocketChannel socket && socket.tcpInfo().state() != ESTABLISHED;
      // Asked last: the descriptor of a channel that has closed may be another socket's by now.
      return isEnding || !channel.isOpen();
    } catch (ChannelException closed) {
      return true;
    }
  }
}
