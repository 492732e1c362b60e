package quarry.meta.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.protocol.budget.Account;
import quarry.meta.protocol.budget.ConnectionBudget;

/**
 * Serves one HTTP/1.1 connection's requests one at a time and in order. A body is kept only once
 * its head has been admitted and its memory paid for. Any other is read and dropped, not cut off,
 * because most clients see a reply only after they have sent everything. The connection then ends:
 * a proxy may have sent less than was stated, and the next bytes would be another caller's. Event
 * loop only.
 */
final class Http1Connection extends SimpleChannelInboundHandler<HttpObject>
    implements Exchange.Sender {
  private static final Logger LOG = LoggerFactory.getLogger(Http1Connection.class);

  final RequestDecoder decoder;
  private final ConnectionContext caller;
  private final Channel channel;
  private final ConnectionBudget budget;

  /** The request whose body is arriving, if that is being kept. */
  private @Nullable Exchange exchange;

  // The next request is read once both of these are false.
  private boolean inBody;
  private boolean owesReply;

  /** A body may take longer to arrive than a close lingers. */
  private boolean closeAfterBody;

  private boolean closing;

  Http1Connection(ConnectionContext caller) {
    this.caller = caller;
    this.channel = caller.channel;
    this.budget = caller.budget;
    this.decoder = new RequestDecoder(channel, caller.age::onReadingResumed);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    // The connection may go on in HTTP/2, and then no timer that was set here may close it.
    closing = true;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (closing || !channel.isActive()) {
      return;
    }
    long startedAt = caller.age.onDecoded();
    if (message instanceof HttpRequest head) {
      inBody = true;
      owesReply = true;
      exchange = new Exchange(caller, this, head);
    }
    Exchange current = exchange;
    if (message instanceof LastHttpContent) {
      finishBody();
    }
    if (message.decoderResult().isFailure()) {
      refuseMalformed(current, message);
    } else if (current != null && message instanceof HttpRequest head) {
      admit(current, head);
    } else if (current != null && message instanceof HttpContent piece) {
      budget.onReceived(piece.content().readableBytes());
      current.receive(piece.content());
      if (piece instanceof LastHttpContent) {
        current.startedAt = startedAt;
        current.serve();
      }
    }
  }

  private void admit(Exchange current, HttpRequest head) {
    boolean waitsForConsent = HttpUtil.is100ContinueExpected(head);
    current.bodyFollows = !waitsForConsent;
    if (!HttpUtil.isKeepAlive(head)) {
      current.endConnection();
    }
    if (current.admit()) {
      current.bodyFollows = true;
      if (waitsForConsent) {
        ResponseEncoder.send(channel, Response.empty(HttpResponseStatus.CONTINUE), false);
      }
    }
  }

  private void finishBody() {
    inBody = false;
    exchange = null;
    budget.setReceiving(false);
    if (owesReply) {
      decoder.pause();
    }
    if (closeAfterBody) {
      closeAfterResponses();
    }
  }

  private void refuseMalformed(@Nullable Exchange current, HttpObject message) {
    if (current == null) {
      closeAfterResponses();
      return;
    }
    current.bodyFollows = false;
    current.fail(Refusal.malformedHttp(message.decoderResult().cause().getMessage()));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    budget.setReceiving(inBody || decoder.isAwaitingMore());
    caller.holdInput(channel.isActive() ? decoder.heldBytes() : 0);
  }

  @Override
  public void send(Exchange answered, Response response, Account account, long bytes) {
    exchange = null;
    HttpRequest request = answered.head();
    boolean bodyFollows = answered.bodyFollows;
    boolean keepAlive =
        !caller.draining
            && bodyFollows
            && !answered.endsConnection()
            && !(inBody && RequestDecoder.statedLength(request) > 0);
    if (!keepAlive) {
      response.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.protocolVersion().isKeepAliveDefault()) {
      response.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    int bodyBytes = response.body.readableBytes();
    long sentAfter = System.nanoTime();
    ChannelFuture sending = write(response, !request.method().equals(HttpMethod.HEAD));
    // The socket nearly always takes a response at once, and then no timer need watch the caller.
    if (sending.isDone()) {
      budget.onSentAtOnce(account, bytes);
      onSent(sending, keepAlive, bodyFollows, sentAfter);
    } else {
      budget.beginSending(bodyBytes);
      sending.addListener(
          sent -> {
            budget.finishSending(account, bytes);
            onSent(sent, keepAlive, bodyFollows, sentAfter);
          });
    }
  }

  private ChannelFuture write(Response response, boolean withBody) {
    ChannelFuture written = ResponseEncoder.send(channel, response, withBody);
    if (response.pieces == null || !withBody) {
      return written;
    }
    return response.pieces.send(
        channel,
        (piece, _) -> {
          budget.onHandedOver(piece.readableBytes());
          return channel.writeAndFlush(piece);
        });
  }

  private void onSent(Future<?> sent, boolean keepAlive, boolean bodyFollows, long sentAfter) {
    if (!sent.isSuccess()) {
      channel.close();
    } else if (keepAlive && !caller.draining) {
      owesReply = false;
      caller.age.onResponded(sentAfter);
      decoder.resume();
    } else if (inBody && bodyFollows) {
      closeAfterBody = true;
    } else {
      closeAfterResponses();
    }
  }

  @Override
  public void abandon() {
    budget.evict();
  }

  private void closeAfterResponses() {
    if (!closing) {
      closing = true;
      inBody = false;
      budget.setReceiving(false);
      decoder.discard();
      LingeringClose.begin(channel, () -> caller.draining);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    caller.holdInput(0);
    if (exchange != null) {
      exchange.cancel();
      exchange = null;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Drain drain) {
      drain.join(channel);
      caller.draining = true;
      // A caller may be sending just now. If so, its reply can tell it to close, and nothing is
      // lost.
      channel
          .eventLoop()
          .schedule(this::closeIfIdle, ConnectionContext.DRAIN_IDLE_MS, TimeUnit.MILLISECONDS);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  private void closeIfIdle() {
    if (!owesReply && !inBody && !decoder.isAwaitingMore()) {
      closeAfterResponses();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }
}
