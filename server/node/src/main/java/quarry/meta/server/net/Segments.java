package quarry.meta.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Linux's counts of one connection's TCP segments. They wrap around, so only differences mean
 * anything.
 *
 * @param sent those with data
 * @param lost those that were sent again, less those that the receiver then reported having twice
 */
record Segments(int sent, int lost) {
  static final Segments NONE = new Segments(0, 0);

  // Offsets in struct tcp_info, which only ever grows. Netty's own class lacks the last two.
  private static final int TOTAL_RETRANS = 100;
  private static final int DATA_SEGS_OUT = 156;
  private static final int DSACK_DUPS = 216;

  private static final int IPPROTO_TCP = 6;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, DSACK_DUPS + Integer.BYTES);

  /** The counts so far, or the last ones if the channel is closed or does not use epoll. */
  static Segments of(Channel channel, Segments last) {
    try {
      ByteBuffer info = channel.config().getOption(TCP_INFO);
      if (info == null) {
        return last;
      }
      info.clear().order(ByteOrder.nativeOrder());
      return new Segments(
          info.getInt(DATA_SEGS_OUT), info.getInt(TOTAL_RETRANS) - info.getInt(DSACK_DUPS));
    } catch (ChannelException closed) {
      return last;
    }
  }

  Segments plus(Segments other) {
    return new Segments(sent + other.sent, lost + other.lost);
  }

  Segments minus(Segments other) {
    return new Segments(sent - other.sent, lost - other.lost);
  }
}
