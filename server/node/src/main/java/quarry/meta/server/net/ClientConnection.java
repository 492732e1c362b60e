package quarry.meta.server.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.gateway.http.Drain;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.budget.BudgetedCall;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.FairShare;
import quarry.meta.server.loop.NettyLoop;

/**
 * A client's connection to the native port. It stops reading while the client has too much in
 * flight or is not reading its replies, so that a client that sends too fast is slowed before it
 * has to be refused.
 */
final class ClientConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements RequestReader.Sink {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private static final int MAX_IN_FLIGHT = 8192;
  private static final long DRAIN_POLL_MS = 10;
  private static final Reply STOPPING = Replies.unavailable("this node is stopping");

  private static final WriteBufferWaterMark UNREAD_REPLIES =
      new WriteBufferWaterMark(1 << 20, 4 << 20);

  private final Channel channel;
  private final ConnectionBudget budget;
  private final RequestHandler requests;
  private final RequestReader reader;
  private final ReplyWriter replies;
  private final FairShare share;
  private int inFlight;
  private boolean paused;
  private boolean broken;
  private boolean draining;

  ClientConnection(Channel channel, ConnectionBudget budget, RequestHandler requests) {
    this.channel = channel;
    this.budget = budget;
    this.requests = requests;
    this.reader = new RequestReader(budget, this);
    this.replies = new ReplyWriter(channel, budget);
    // The reads that a closed connection left behind must finish, to give back their memory.
    this.share =
        new FairShare(
            new NettyLoop(channel.eventLoop()), () -> channel.isWritable() || !channel.isActive());
    channel.config().setWriteBufferWaterMark(UNREAD_REPLIES);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
    if (!broken) {
      budget.onReceived(input.readableBytes());
      reader.read(input);
      throttle();
    }
  }

  @Override
  public void onRequest(Request request, long cost) {
    inFlight++;
    Call call = new Call(request, cost);
    if (draining) {
      call.accept(STOPPING);
    } else {
      requests.handle(request, call);
    }
  }

  @Override
  public void onRefused(long id, Reply refusal) {
    replies.writeEssential(id, refusal);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    throttle();
    if (channel.isWritable()) {
      channel.eventLoop().execute(share::resume);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Drain drain) {
      drain.join(channel);
      draining = true;
      closeOnceAnswered();
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  private void closeOnceAnswered() {
    if (inFlight > 0) {
      channel.eventLoop().schedule(this::closeOnceAnswered, DRAIN_POLL_MS, TimeUnit.MILLISECONDS);
    } else {
      replies.flush();
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    broken = true;
    reader.close();
    share.resume();
  }

  /** A bad frame has no id to answer, and the stream cannot be trusted after it. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    broken = true;
    if (cause instanceof DecoderException || cause instanceof InvalidProtocolBufferException) {
      String message = "malformed frame: " + cause.getMessage();
      replies.writeEssential(0, Replies.error(ErrorCode.INVALID_ARGUMENT, message));
      replies.flush();
    }
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    context.close();
  }

  /** With nothing in flight, all that the connection holds is a frame that has yet to be read. */
  private void throttle() {
    boolean full = inFlight >= MAX_IN_FLIGHT || (inFlight > 0 && budget.requests.isFull());
    if (paused != (full || !channel.isWritable())) {
      paused = !paused;
      channel.config().setAutoRead(!paused);
    }
    budget.setReceiving(!paused && reader.isInFrame());
  }

  private final class Call extends BudgetedCall implements FairShare.Caller {
    private final long id;
    private final boolean isChange;
    private final long cost;

    Call(Request request, long cost) {
      super(budget);
      this.id = request.getId();
      this.isChange = request.hasWrite() || request.hasAdmin();
      this.cost = cost;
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
      finish(reply);
      budget.requests.give(cost);
      inFlight--;
      if (paused) {
        throttle();
      }
    }

    @Override
    protected void send(Reply reply) {
      if (isChange) {
        replies.writeEssential(id, reply);
      } else if (!replies.write(id, reply)) {
        replies.writeEssential(id, budget.refusal());
      }
    }
  }
}
