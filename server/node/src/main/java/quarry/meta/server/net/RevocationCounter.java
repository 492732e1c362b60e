package quarry.meta.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import quarry.meta.protocol.RevocationCount;
import quarry.meta.protocol.Revocations;
import quarry.meta.server.access.Access;

/**
 * Stands before TLS, and answers a connection that only asks for the {@link RevocationCount}. A
 * question that arrives in pieces is refused by TLS, and its client then shakes hands.
 */
final class RevocationCounter extends ChannelInboundHandlerAdapter {
  private final Access access;

  RevocationCounter(Access access) {
    this.access = access;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes && RevocationCount.isQuestion(bytes)) {
      bytes.release();
      Revocations list = access.revocationsBeyond(0);
      context
          .writeAndFlush(RevocationCount.answer(list == null ? 0 : list.keyIds().size()))
          .addListener(ChannelFutureListener.CLOSE);
    } else {
      context.fireChannelRead(message);
    }
    context.pipeline().remove(this);
  }
}
