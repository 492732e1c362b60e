package quarry.meta.gateway.forward;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Response;

/**
 * Reads the store's reply to one request at a time. A connection is used again only after a whole
 * reply, so no caller can get another's. Event loop only.
 */
final class StoreConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** What answered was not the store. */
  static final class LoopException extends IOException {
    private static final long serialVersionUID = 1;

    LoopException() {
      super("the address leads to the proxy or to a node, and not to the store");
    }
  }

  /** Fits a page of 1,000 longest keys with every byte escaped. */
  private static final int MAX_BODY_BYTES = 8 << 20;

  /** Within the proxy's own limit, past which it would close a connection that jobs share. */
  private static final int MAX_HEADERS = 1200;

  private static final HttpResponseStatus LOOP_DETECTED = HttpResponseStatus.valueOf(508);

  private record Pending(
      HttpMethod method,
      ByteArrayOutputStream body,
      ReplyRoom.Claim claim,
      CompletableFuture<Response> reply) {}

  private final ReplyRoom room;
  private @Nullable Pending pending;
  private @Nullable HttpResponse head;

  StoreConnection(ReplyRoom room) {
    this.room = room;
  }

  void send(
      Channel channel, String tenant, FullHttpRequest request, CompletableFuture<Response> reply) {
    var claim = new ReplyRoom.Claim(tenant, () -> channel.pipeline().fireExceptionCaught(noRoom()));
    pending = new Pending(request.method(), new ByteArrayOutputStream(0), claim, reply);
    channel.writeAndFlush(request, channel.voidPromise());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    Pending current = pending;
    if (current == null || message.decoderResult().isFailure()) {
      throw new IOException("the store's reply is malformed", message.decoderResult().cause());
    }
    if (message instanceof HttpResponse response) {
      if (response.status().equals(LOOP_DETECTED)
          || response.headers().contains("x-quarry-index")) {
        throw new LoopException();
      } else if (response.headers().size() > MAX_HEADERS) {
        throw new IOException("the store's reply has too many headers");
      }
      head = response.status().codeClass() == HttpStatusClass.INFORMATIONAL ? null : response;
    }
    if (message instanceof HttpContent piece) {
      append(piece.content(), current);
    }
    if (message instanceof LastHttpContent && head != null) {
      Response whole = HopHeaders.responseFor(current.method, head, current.body.toByteArray());
      if (!HttpUtil.isKeepAlive(head)) {
        context.close();
      }
      finish(current).complete(whole);
    }
  }

  private void append(ByteBuf piece, Pending current) throws IOException {
    int length = piece.readableBytes();
    if (current.body.size() + length > MAX_BODY_BYTES || !room.grow(current.claim, length)) {
      throw noRoom();
    }
    piece.readBytes(current.body, length);
  }

  private static IOException noRoom() {
    return new IOException("there is no room for the store's reply");
  }

  private CompletableFuture<Response> finish(Pending current) {
    room.release(current.claim);
    pending = null;
    head = null;
    return current.reply;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && pending == null) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    exceptionCaught(context, new IOException("the store closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (pending != null) {
      finish(pending).completeExceptionally(cause);
    }
    context.close();
  }
}
