package quarry.meta.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/**
 * Netty's decoder, made to stop between requests. What a caller pipelines then stays as the bytes
 * of one read, instead of becoming thousands of objects. Event loop only.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** Fits a listing's prefix, cursor and token, each a longest key with every byte escaped. */
  static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;

  static final int MAX_HEADER_BYTES = 16 * 1024;

  /** A header of four bytes becomes three objects. */
  private static final int HEADER_GROWTH = 32;

  private final Channel channel;
  private final Runnable onReadingResumed;
  private boolean paused;
  private boolean discarding;

  /** Whether Netty's decoder has seen nothing of the next request. */
  private boolean isBetweenRequests = true;

  /** Consumed since the last head or piece of a body was passed on. */
  private int headerBytes;

  RequestDecoder(Channel channel, Runnable onReadingResumed) {
    super(
        new HttpDecoderConfig()
            .setHeadersFactory(HeaderValues.CHECKING)
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES));
    this.channel = channel;
    this.onReadingResumed = onReadingResumed;
  }

  /** The length of a well-formed request's body, or the greatest number if it comes in chunks. */
  static long statedLength(HttpRequest head) {
    return HttpUtil.isTransferEncodingChunked(head)
        ? Long.MAX_VALUE
        : Long.parseLong(head.headers().get(HttpHeaderNames.CONTENT_LENGTH, "0"));
  }

  /** As in RFC 9112, 6.3. Netty would give eight bytes to an old handshake of WebSocket. */
  @Override
  protected boolean isContentAlwaysEmpty(HttpMessage head) {
    return !head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
        && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    if (actualReadableBytes() > 0) {
      channel.eventLoop().execute(this::decodeWaiting);
    } else {
      resumeReading();
    }
  }

  /** Drops what waits, and decodes nothing more. */
  void discard() {
    discarding = true;
    headerBytes = 0;
    resume();
  }

  private void resumeReading() {
    if (!channel.config().isAutoRead()) {
      onReadingResumed.run();
      channel.config().setAutoRead(true);
    }
  }

  /** Whether the caller has begun something that it has yet to finish. */
  boolean isAwaitingMore() {
    return !paused && heldBytes() > 0;
  }

  /** The memory taken by input that has not been passed on. */
  long heldBytes() {
    return (long) HEADER_GROWTH * headerBytes + actualReadableBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (discarding) {
      in.skipBytes(in.readableBytes());
      return;
    } else if (paused) {
      channel.config().setAutoRead(false);
      return;
    }
    HttpRequest plain = isBetweenRequests ? PlainHeads.read(in) : null;
    if (plain != null) {
      out.add(plain);
      out.add(LastHttpContent.EMPTY_LAST_CONTENT);
      return;
    }
    int before = in.readableBytes();
    super.decode(context, in, out);
    isBetweenRequests =
        !out.isEmpty()
            && out.getLast() instanceof LastHttpContent last
            && last.decoderResult().isSuccess();
    headerBytes = out.isEmpty() ? headerBytes + before - in.readableBytes() : 0;
  }

  /** Netty would ask for more input, since the last read gave no message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (paused) {
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  private void decodeWaiting() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context == null || paused) {
      return;
    }
    resumeReading();
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      channelReadComplete(context);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }
}
