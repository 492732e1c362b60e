package quarry.meta.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** Builds responses whose length is stated, so that the connection can be kept. */
public final class Responses {
  private Responses() {}

  public static FullHttpResponse empty(HttpResponseStatus status) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.EMPTY_BUFFER);
    response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, 0);
    return response;
  }

  public static FullHttpResponse of(HttpResponseStatus status, CharSequence type, byte[] body) {
    return of(status, type, Unpooled.wrappedBuffer(body));
  }

  /** The response takes over the buffer. */
  public static FullHttpResponse of(HttpResponseStatus status, CharSequence type, ByteBuf body) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, type)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return response;
  }
}
