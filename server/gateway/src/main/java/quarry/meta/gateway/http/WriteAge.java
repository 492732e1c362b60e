package quarry.meta.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import quarry.meta.protocol.Limits;

/**
 * How much of a write's {@link Limits#HTTP_WRITE_TIME} has gone. It runs from the earliest time at
 * which the request can have reached this machine, since a paused node reads it long after its
 * caller has moved on. A wait behind other requests counts too.
 *
 * <p>What does not fit the socket waits in the caller's kernel, and its close waits behind that.
 * Such bytes arrive looking fresh. So once a request has waited long, no date on its connection is
 * trusted until the connection has been quiet. Its waits add up, since each read between two pauses
 * lets in more such bytes.
 *
 * <p>It comes before TLS in one connection's pipeline. Event loop only.
 */
public final class WriteAge extends ChannelInboundHandlerAdapter {
  public static final String DEADLINE_HEADER = "x-quarry-deadline";
  private static final long ALL_NANOS = Limits.HTTP_WRITE_TIME.toNanos();

  /** Less than all, since the caller sees a longer wait than the node does. */
  private static final long PROMPT_NANOS = ALL_NANOS * 4 / 5;

  /** A caller's kernel that has had room to send for this long holds nothing back. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(1000);

  /** On a loop that runs freely, bytes can seem to have waited for up to one period. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(2 * LoopPolls.PERIOD_MS);

  private final Channel channel;
  private final LoopPolls polls;
  private final Arrivals arrivals = new Arrivals();

  /** The last read, or the end of a time in which the socket was not read. */
  private long activeAt;

  /** What is still in the socket came after this. */
  private long unreadAfter;

  /** The last byte of each request that is yet to be decoded came after this. */
  private long undecodedAfter;

  private long responseAt;

  /** For how long the node has left bytes unread, since the last response or quiet. */
  private long stalledNanos;

  private boolean emptiedSocket;
  private boolean fellBehind;

  WriteAge(Channel channel) {
    this.channel = channel;
    this.polls = LoopPolls.of(channel.eventLoop());
    activeAt = System.nanoTime();
    // Until something is sent, the kernel counts this from the handshake.
    long queuedMs =
        channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataSent() : 0;
    unreadAfter = activeAt - MILLISECONDS.toNanos(queuedMs);
    undecodedAfter = unreadAfter;
    responseAt = unreadAfter;
    countStall(unreadAfter);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    unreadAfter = arrivals.onRead(((ByteBuf) bytes).readableBytes(), unreadAfter);
    // Reading is off while whole requests wait in the decoder.
    if (channel.config().isAutoRead()) {
      long quietNanos = polls.beganAfter() - activeAt;
      if (quietNanos > 0) {
        unreadAfter = polls.beganAfter();
      }
      if (quietNanos >= QUIET_NANOS) {
        fellBehind = false;
        stalledNanos = 0;
      }
      countStall(later(activeAt, polls.beganAfter()));
      undecodedAfter = unreadAfter;
    }
    emptiedSocket = ((ByteBuf) bytes).isWritable();
    if (emptiedSocket) {
      unreadAfter = later(unreadAfter, polls.beganAfter());
    }
    activeAt = System.nanoTime();
    context.fireChannelRead(bytes);
  }

  void onReadingResumed() {
    countStall(responseAt);
    activeAt = System.nanoTime();
  }

  /**
   * Call for each part of a request. Returns when the request's time began, if this is its last.
   */
  long onDecoded() {
    fellBehind |= Math.max(System.nanoTime() - undecodedAfter, stalledNanos) >= PROMPT_NANOS;
    return undecodedAfter;
  }

  /** Takes a time from before the response was written, since the caller may have it at once. */
  void onResponded(long sentAfter) {
    // A response draws a reset from a caller that has closed.
    responseAt = sentAfter;
    stalledNanos = 0;
    if (!emptiedSocket
        && !fellBehind
        && channel.isActive()
        && channel instanceof EpollSocketChannel socket) {
      arrivals.count(socket);
    }
  }

  /** Whether requests on this connection may be of any age. */
  boolean fellBehind() {
    return fellBehind;
  }

  private void countStall(long since) {
    long nanos = System.nanoTime() - since;
    if (nanos > STALL_NANOS) {
      stalledNanos += nanos;
    }
  }

  /** The age of a request whose time began as given. May throw a refusal. */
  long nanos(long startedAt, HttpRequest head) {
    long waited = Math.max(System.nanoTime() - startedAt, silenceNanos());
    return Math.max(waited, nanosByDeadline(head));
  }

  /**
   * Responses that the caller's machine does not acknowledge keep no write fresh. The end of a long
   * body can come late, from the buffer of a caller that has closed, but the close comes with it.
   */
  private long silenceNanos() {
    if (!channel.isActive()) {
      return ALL_NANOS;
    } else if (channel instanceof EpollSocketChannel socket) {
      EpollTcpInfo info = socket.tcpInfo();
      return info.state() == TcpState.ESTABLISHED
          ? MILLISECONDS.toNanos(Math.min(info.lastDataRecv(), info.lastAckRecv()))
          : ALL_NANOS;
    }
    return 0;
  }

  private static long later(long one, long other) {
    return one - other > 0 ? one : other;
  }

  /**
   * The age at which a write's time ends with its stated deadline: 0 if it has none, or a distant
   * one, and all its time if that has passed. Refuses a malformed header. Any thread may ask.
   */
  public static long nanosByDeadline(HttpRequest head) {
    return Math.max(0, ALL_NANOS - nanosUntilDeadline(head));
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
