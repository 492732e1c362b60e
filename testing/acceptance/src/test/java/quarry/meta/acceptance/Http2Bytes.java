package quarry.meta.acceptance;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;

/** What a caller sends on one HTTP/2 connection, from its preface on. Nothing is checked. */
final class Http2Bytes {
  final ByteBuf out = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();

  Http2Bytes(int window) {
    ByteBuf setting = Unpooled.buffer().writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE);
    frame(Http2FrameTypes.SETTINGS, 0, 0, setting.writeInt(window));
  }

  static Http2Headers request(String method, String path) {
    return new DefaultHttp2Headers(false)
        .method(method)
        .scheme("https")
        .authority("127.0.0.1")
        .path(path);
  }

  void head(int stream, Http2Headers head, boolean isLast) {
    ByteBuf block = Unpooled.buffer();
    try {
      encoder.encodeHeaders(stream, head, block);
    } catch (Http2Exception e) {
      throw new IllegalArgumentException(e);
    }
    int flags = isLast ? Http2Flags.END_STREAM : 0;
    piece(Http2FrameTypes.HEADERS, flags, Http2Flags.END_HEADERS, stream, block);
    while (block.isReadable()) {
      piece(Http2FrameTypes.CONTINUATION, 0, Http2Flags.END_HEADERS, stream, block);
    }
  }

  void body(int stream, ByteBuf body) {
    do {
      piece(Http2FrameTypes.DATA, 0, Http2Flags.END_STREAM, stream, body);
    } while (body.isReadable());
  }

  private void piece(int type, int flags, int flagOfLast, int stream, ByteBuf rest) {
    ByteBuf piece = rest.readSlice(Math.min(rest.readableBytes(), DEFAULT_MAX_FRAME_SIZE));
    frame(type, rest.isReadable() ? flags : flags | flagOfLast, stream, piece);
  }

  void frame(int type, int flags, int stream, ByteBuf payload) {
    out.writeMedium(payload.readableBytes()).writeByte(type).writeByte(flags);
    out.writeInt(stream).writeBytes(payload);
  }
}
