package quarry.meta.server.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.Objects;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Welcome;
import quarry.meta.server.access.Access;

/** One connection to the native port of a node that cannot run. A client is told why. */
public final class RefusingPort extends SimpleChannelInboundHandler<ByteBuf> {
  private final Access access;
  private final String reason;

  private RefusingPort(Access access, String reason) {
    this.access = access;
    this.reason = reason;
  }

  public static void install(ChannelPipeline pipeline, Access access, String reason) {
    access.protect(Access.Link.NATIVE_IN, pipeline);
    pipeline.addLast(
        new ReadTimeoutHandler(NativePort.HELLO_TIMEOUT_SECONDS),
        Frames.decoder(NativePort.HELLO_BYTES),
        new RefusingPort(access, reason));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws InvalidProtocolBufferException {
    // To peers, this node is simply down.
    if (Frames.parse(frame, Hello.parser()).hasPeer()) {
      context.close();
      return;
    }
    Welcome refusal =
        Welcome.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setRefusal(Objects.requireNonNullElse(access.admit(context.channel(), null), reason))
            .build();
    NativePort.sendFrame(context.channel(), refusal).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
