package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.List;

/** One caller's side of HTTP/2, frame by frame, so that a test decides what is sent and when. */
final class Http2Frames {
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
  private final ByteBuf unsent = Unpooled.buffer();

  Http2Frames() {
    unsent.writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    frame(Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
  }

  static Http2Headers post(String operation, String token) {
    return new DefaultHttp2Headers(false)
        .method("POST")
        .scheme("http")
        .authority("localhost")
        .path("/v1/" + operation)
        .add("authorization", "Bearer " + token)
        .add("content-type", "application/json");
  }

  Http2Frames request(int stream, Http2Headers head, String body) {
    return head(stream, head, Http2Flags.END_HEADERS).data(stream, body, true);
  }

  Http2Frames head(int stream, Http2Headers head, int flags) {
    ByteBuf block = Unpooled.buffer();
    try {
      encoder.encodeHeaders(stream, head, block);
    } catch (Http2Exception e) {
      throw new IllegalArgumentException(e);
    }
    return frame(Http2FrameTypes.HEADERS, flags, stream, block);
  }

  Http2Frames data(int stream, String text, boolean isLast) {
    int flags = isLast ? Http2Flags.END_STREAM : 0;
    return frame(Http2FrameTypes.DATA, flags, stream, Unpooled.copiedBuffer(text, UTF_8));
  }

  Http2Frames reset(int stream) {
    ByteBuf why = Unpooled.copyInt((int) Http2Error.CANCEL.code());
    return frame(Http2FrameTypes.RST_STREAM, 0, stream, why);
  }

  /** From now on, a response's body may be sent only once {@link #openWindow} allows it. */
  Http2Frames closeWindows() {
    ByteBuf setting = Unpooled.buffer().writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE);
    return frame(Http2FrameTypes.SETTINGS, 0, 0, setting.writeInt(0));
  }

  Http2Frames openWindow(int stream) {
    return frame(Http2FrameTypes.WINDOW_UPDATE, 0, stream, Unpooled.copyInt(1 << 20));
  }

  private Http2Frames frame(byte type, int flags, int stream, ByteBuf payload) {
    unsent.writeMedium(payload.readableBytes()).writeByte(type).writeByte(flags);
    unsent.writeInt(stream).writeBytes(payload);
    return this;
  }

  /** Returns the frames that were added since the last call. */
  byte[] take() {
    return ByteBufUtil.getBytes(unsent.readSlice(unsent.readableBytes()));
  }

  /** Describes the node's frames, apart from its settings and windows. */
  List<String> read(ByteBuf frames) {
    List<String> said = new ArrayList<>();
    while (frames.isReadable()) {
      int length = frames.readUnsignedMedium();
      byte type = frames.readByte();
      int stream = frames.skipBytes(1).readInt();
      ByteBuf payload = frames.readSlice(length);
      switch (type) {
        case Http2FrameTypes.HEADERS -> said.add(stream + ": " + status(stream, payload));
        case Http2FrameTypes.DATA -> said.add(stream + ": body");
        case Http2FrameTypes.RST_STREAM ->
            said.add(stream + ": " + Http2Error.valueOf(payload.readInt()));
        case Http2FrameTypes.GO_AWAY ->
            said.add("go away: " + Http2Error.valueOf(payload.getInt(Integer.BYTES)));
        default -> {}
      }
    }
    return said;
  }

  private CharSequence status(int stream, ByteBuf block) {
    try {
      return decoder.decodeHeaders(stream, block).status();
    } catch (Http2Exception e) {
      throw new AssertionError(e);
    }
  }
}
