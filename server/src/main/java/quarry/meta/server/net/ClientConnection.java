package quarry.meta.server.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.FairShare;
import quarry.meta.server.loop.NettyLoop;

/**
 * A client's connection to the native port. It stops reading while the client has too much in
 * flight or is not reading its replies, so that one client cannot fill the node's queues or memory.
 */
final class ClientConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private static final int MAX_IN_FLIGHT = 8192;

  /** A request counts once more for each this many bytes, so that those in flight fit in 32 MiB. */
  private static final int BYTES_PER_WEIGHT = 4096;

  private static final WriteBufferWaterMark UNREAD_REPLIES =
      new WriteBufferWaterMark(1 << 20, 4 << 20);

  private final Channel channel;
  private final RequestHandler requests;
  private final ReplyWriter replies;
  private final FairShare share;
  private int inFlight;

  ClientConnection(Channel channel, RequestHandler requests) {
    this.channel = channel;
    this.requests = requests;
    this.replies = new ReplyWriter(channel);
    this.share = new FairShare(new NettyLoop(channel.eventLoop()), channel::isWritable);
    channel.config().setWriteBufferWaterMark(UNREAD_REPLIES);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws InvalidProtocolBufferException {
    Request request = Frames.parse(frame, Request.parser());
    Call call = new Call(request.getId(), 1 + frame.readableBytes() / BYTES_PER_WEIGHT);
    addInFlight(call.weight);
    if (frame.readableBytes() > Limits.REQUEST_BYTES) {
      call.accept(invalid("a request is limited to " + Limits.REQUEST_BYTES + " bytes"));
    } else {
      requests.handle(request, call);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    throttle();
    if (channel.isWritable()) {
      channel.eventLoop().execute(share::resume);
    }
  }

  /** A bad frame has no id to answer, and the stream cannot be trusted after it. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException || cause instanceof InvalidProtocolBufferException) {
      replies.write(0, invalid("malformed frame: " + cause.getMessage()));
      replies.flush();
    }
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    context.close();
  }

  private void addInFlight(int weight) {
    boolean wasFull = inFlight >= MAX_IN_FLIGHT;
    inFlight += weight;
    if (wasFull != (inFlight >= MAX_IN_FLIGHT)) {
      throttle();
    }
  }

  private void throttle() {
    channel.config().setAutoRead(inFlight < MAX_IN_FLIGHT && channel.isWritable());
  }

  private static Reply invalid(String message) {
    return Replies.error(ErrorCode.INVALID_ARGUMENT, message);
  }

  private final class Call implements FairShare.Caller {
    private final long id;
    private final int weight;

    Call(long id, int weight) {
      this.id = id;
      this.weight = weight;
    }

    @Override
    public FairShare share() {
      return share;
    }

    @Override
    public void accept(Reply reply) {
      if (!channel.eventLoop().inEventLoop()) {
        channel.eventLoop().execute(() -> accept(reply));
        return;
      }
      replies.write(id, reply);
      addInFlight(-weight);
    }
  }
}
