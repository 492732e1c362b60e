package quarry.meta.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Framing for clients and peers: a 4-byte big-endian length, then one protobuf message. */
public final class Frames {
  /** Sent in {@code Hello} and {@code Welcome}. */
  public static final int PROTOCOL_VERSION = 1;

  private Frames() {}

  /** Returns a handler that cuts a stream into frames, and fails at once on a longer one. */
  public static LengthFieldBasedFrameDecoder decoder(int maxBytes) {
    return new LengthFieldBasedFrameDecoder(maxBytes, 0, Integer.BYTES, 0, Integer.BYTES, true);
  }

  /** Appends one frame, so that many can share a buffer and a system call. */
  public static void write(ByteBuf out, MessageLite message) {
    int size = message.getSerializedSize();
    out.ensureWritable(Integer.BYTES + size).writeInt(size);
    try {
      CodedOutputStream coded =
          CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), size));
      message.writeTo(coded);
      coded.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.writerIndex(out.writerIndex() + size);
  }

  /** Parses a frame's content. The result does not refer to the buffer. */
  public static <T> T parse(ByteBuf frame, Parser<T> parser) throws InvalidProtocolBufferException {
    return parser.parseFrom(ByteBufUtil.getBytes(frame));
  }
}
