package quarry.meta.bench.lone;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import java.io.IOException;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Welcome;

/** The native protocol without the client library, which would gather reads into few packets. */
public record NativeDialect(long historyId) implements Dialect {
  @Override
  public void install(ChannelPipeline pipeline) {
    pipeline.addLast(Frames.decoder(Limits.FRAME_BYTES));
  }

  @Override
  public Object greeting() {
    return frame(
        Hello.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setNewestLevel(FormatLevel.NEWEST)
            .build());
  }

  @Override
  public void requireWelcome(Object response) throws IOException {
    String refusal = Frames.parse((ByteBuf) response, Welcome.parser()).getRefusal();
    if (!refusal.isEmpty()) {
      throw new IOException(refusal);
    }
  }

  @Override
  public Object message(Request read, Endpoint to) {
    return frame(read.toBuilder().setId(1).setHistoryId(historyId).build());
  }

  @Override
  public Reply reply(Request read, Object response) throws IOException {
    return Frames.parse((ByteBuf) response, Reply.parser());
  }

  private static ByteBuf frame(MessageLite message) {
    ByteBuf out = ByteBufAllocator.DEFAULT.ioBuffer();
    Frames.write(out, message);
    return out;
  }
}
