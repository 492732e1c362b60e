package quarry.meta.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import quarry.meta.protocol.Limits;

/**
 * How much of a write's {@link Limits#HTTP_WRITE_TIME} has gone. It runs from when the request
 * reached this machine, since a paused node reads it long after its caller has moved on.
 */
final class WriteAge {
  private static final String DEADLINE_HEADER = "x-quarry-deadline";
  private static final long ALL_NANOS = Limits.HTTP_WRITE_TIME.toNanos();
  private static final int TCP_ESTABLISHED = 1;

  private WriteAge() {}

  /** Takes the time at which the node read the request's last byte. May throw a refusal. */
  static long nanos(Channel channel, HttpRequest head, long readAtNanos) {
    long waited = Math.max(System.nanoTime() - readAtNanos, silenceNanos(channel));
    return Math.max(waited, ALL_NANOS - nanosUntilDeadline(head));
  }

  /**
   * The kernel knows when the caller's last byte came. The end of a long body can come late, from
   * the buffer of a caller that has closed, but then the close comes with it.
   */
  private static long silenceNanos(Channel channel) {
    if (!channel.isActive()) {
      return ALL_NANOS;
    } else if (channel instanceof EpollSocketChannel socket) {
      EpollTcpInfo info = socket.tcpInfo();
      return info.state() == TCP_ESTABLISHED
          ? MILLISECONDS.toNanos(info.lastDataRecv())
          : ALL_NANOS;
    }
    return 0;
  }

  private static long nanosUntilDeadline(HttpRequest head) {
    List<String> stated = head.headers().getAll(DEADLINE_HEADER);
    if (stated.isEmpty()) {
      return ALL_NANOS;
    } else if (stated.size() > 1 || !stated.getFirst().matches("[0-9]{13}")) {
      throw Refusal.invalidArgument(
          DEADLINE_HEADER + " must be one time, in milliseconds since 1970");
    }
    long millis = Long.parseLong(stated.getFirst()) - System.currentTimeMillis();
    return MILLISECONDS.toNanos(Math.max(0, millis));
  }
}
