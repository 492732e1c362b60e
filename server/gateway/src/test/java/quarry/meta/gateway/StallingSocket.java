package quarry.meta.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/** First in an embedded channel's pipeline, it plays a caller that stops reading. */
final class StallingSocket extends ChannelOutboundHandlerAdapter {
  private boolean isStalled;

  /** From now on, whatever is written stays in the channel's queue. */
  void stall() {
    isStalled = true;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isStalled) {
      context.flush();
    }
  }
}
