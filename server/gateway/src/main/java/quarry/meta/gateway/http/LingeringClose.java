package quarry.meta.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.function.BooleanSupplier;

/**
 * Ends a connection without losing its responses. Input that meets a closed socket resets it, and
 * the kernel drops what it has yet to send. So this shuts the output, and drops the input until the
 * caller closes or the time is up. Event loop only.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private static final long TICK_MS = 250;
  private static final long MAX_TICKS = 30_000 / TICK_MS;

  private final Channel channel;
  private final BooleanSupplier isNodeStopping;
  private int ticks;
  private boolean heardSinceTick;

  private LingeringClose(Channel channel, BooleanSupplier isNodeStopping) {
    this.channel = channel;
    this.isNodeStopping = isNodeStopping;
  }

  /** A node that is stopping waits only while the caller sends, since an idle one may not look. */
  static void begin(Channel channel, BooleanSupplier isNodeStopping) {
    if (!channel.isActive() || !(channel instanceof DuplexChannel socket)) {
      channel.close();
      return;
    }
    LingeringClose lingering = new LingeringClose(channel, isNodeStopping);
    channel.pipeline().addFirst(lingering);
    lingering.awaitTick();
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    ChannelFuture written =
        tls == null ? channel.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound();
    written.addListener(_ -> socket.shutdownOutput());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    heardSinceTick = true;
    ReferenceCountUtil.release(bytes);
  }

  private void awaitTick() {
    heardSinceTick = false;
    channel.eventLoop().schedule(this::tick, TICK_MS, MILLISECONDS);
  }

  private void tick() {
    if (++ticks >= MAX_TICKS || (isNodeStopping.getAsBoolean() && !heardSinceTick)) {
      channel.close();
    } else if (channel.isActive()) {
      awaitTick();
    }
  }
}
