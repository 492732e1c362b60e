package quarry.meta.gateway.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.protocol.RequestHandler;

/**
 * Serves one connection's requests one at a time and in order. The next starts only when the last
 * reply has left, so a client that does not read holds one reply at most. Event loop only.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Fits a listing's prefix, cursor and token, each a longest key with every byte escaped. */
  private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;

  private static final int MAX_HEADER_BYTES = 16 * 1024;

  /**
   * Reading stops while a request waits, so only those from the last read can pile up. A client
   * that pipelines more than this is disconnected.
   */
  private static final int MAX_WAITING_REQUESTS = 64;

  /** Longer than any request waits for its reply, and than SDKs keep an unused connection. */
  private static final int MAX_SECONDS_WITHOUT_REPLY = 300;

  private final Channel channel;
  private final RequestHandler handler;
  private final FrontEnd frontEnd;
  private final Queue<Received> waiting = new ArrayDeque<>();
  private boolean serving;

  private HttpConnection(Channel channel, RequestHandler handler, FrontEnd frontEnd) {
    this.channel = channel;
    this.handler = handler;
    this.frontEnd = frontEnd;
  }

  /** Appends the handlers that speak HTTP/1.1 for a front end. */
  public static void install(
      ChannelPipeline pipeline,
      RequestHandler handler,
      FrontEnd frontEnd,
      int maxBodyBytes,
      Supplier<Refusal> tooLarge) {
    pipeline.addLast(
        new IdleStateHandler(0, MAX_SECONDS_WITHOUT_REPLY, 0),
        new HttpServerCodec(
            new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)),
        new BodyCollector(maxBodyBytes, tooLarge),
        new HttpConnection(pipeline.channel(), handler, frontEnd));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Received received =
        message instanceof FullHttpRequest request ? detach(request) : (Received) message;
    if (!serving) {
      serve(received);
    } else if (waiting.size() < MAX_WAITING_REQUESTS) {
      waiting.add(received);
      channel.config().setAutoRead(false);
    } else {
      close();
    }
  }

  private static Received detach(FullHttpRequest request) {
    byte[] body = ByteBufUtil.getBytes(request.content());
    request.release();
    if (request.decoderResult().isSuccess()) {
      return new Received(request, body, null);
    }
    HttpUtil.setKeepAlive(request, false);
    String detail = "malformed HTTP: " + request.decoderResult().cause().getMessage();
    return new Received(request, body, new Refusal(400, "InvalidRequest", detail));
  }

  private void serve(Received received) {
    serving = true;
    new Exchange(this, channel, handler, frontEnd, received).start();
  }

  void send(HttpRequest request, FullHttpResponse response) {
    boolean keepAlive = HttpUtil.isKeepAlive(request);
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
    ChannelFuture written = channel.writeAndFlush(response);
    written.addListener(
        done -> {
          if (keepAlive && done.isSuccess()) {
            serveNext();
          } else {
            close();
          }
        });
  }

  private void serveNext() {
    Received next = waiting.poll();
    if (next == null) {
      serving = false;
      channel.config().setAutoRead(true);
    } else {
      serve(next);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      close();
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    close();
  }

  private void close() {
    waiting.clear();
    channel.close();
  }
}
