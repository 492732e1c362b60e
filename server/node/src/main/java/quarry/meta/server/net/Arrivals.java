package quarry.meta.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Reports about how much has come of a frame that is slow to arrive. It comes before TLS and the
 * framing in the pipeline, and is used on the channel's loop.
 */
final class Arrivals extends ChannelInboundHandlerAdapter {
  /** Well within a heartbeat, and longer than a sound link takes over a frame. */
  private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final LongConsumer report;
  private long bytes;
  private long reportAtNanos;

  Arrivals(LongConsumer report) {
    this.report = report;
  }

  /** Call when a frame is whole. */
  void onFrame() {
    bytes = 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long now = context.executor().ticker().nanoTime();
    if (bytes == 0) {
      reportAtNanos = now + REPORT_NANOS;
    }
    bytes += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    if (bytes > 0 && now - reportAtNanos >= 0) {
      reportAtNanos = now + REPORT_NANOS;
      report.accept(bytes);
    }
  }
}
