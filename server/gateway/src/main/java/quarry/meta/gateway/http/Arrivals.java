package quarry.meta.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;

/** Dates the bytes of a socket that is never empty, by the kernel's count. Event loop only. */
final class Arrivals {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  /** The offset of {@code tcpi_bytes_received}, which Netty's own view leaves out. */
  private static final int BYTES_RECEIVED = 128;

  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, BYTES_RECEIVED + Long.BYTES);

  /** Whatever follows this many bytes came after this time. */
  private record Count(long bytes, long at) {}

  private final Deque<Count> counts = new ArrayDeque<>(0);
  private long bytesRead;

  /** Asks the kernel, unless that was done a moment ago. */
  void count(EpollSocketChannel socket) {
    long now = System.nanoTime();
    if (counts.isEmpty()
        || now - counts.getLast().at() > MILLISECONDS.toNanos(LoopPolls.PERIOD_MS)) {
      long bytes =
          socket.config().getOption(INFO).order(ByteOrder.nativeOrder()).getLong(BYTES_RECEIVED);
      if (bytes >= bytesRead) {
        counts.add(new Count(bytes, now));
      }
    }
  }

  /** Takes a time after which a read's bytes came, and returns the latest such time known. */
  long onRead(int bytes, long cameAfter) {
    long latest = cameAfter;
    while (!counts.isEmpty() && counts.getFirst().bytes() <= bytesRead) {
      long at = counts.removeFirst().at();
      latest = at - latest > 0 ? at : latest;
    }
    bytesRead += bytes;
    return latest;
  }
}
