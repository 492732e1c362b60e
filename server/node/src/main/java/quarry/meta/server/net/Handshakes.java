package quarry.meta.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quarry.meta.server.access.Access;

/**
 * Shakes hands on loops of their own, and then moves each connection to a request loop. A fleet
 * that starts together then delays no read or write. See journal/many-clients.md.
 */
public final class Handshakes {
  private final Map<EventExecutor, HandshakeQueue> queues = new HashMap<>();
  private final EventLoopGroup requestLoops;
  private final Access access;

  /** Connections must be accepted on {@code ownLoops}. */
  public Handshakes(EventLoopGroup ownLoops, EventLoopGroup requestLoops, Access access) {
    this.requestLoops = requestLoops;
    this.access = access;
    ownLoops.forEach(loop -> queues.put(loop, new HandshakeQueue(loop)));
  }

  /** Runs {@code next} on the connection's request loop, before any of its plain text is read. */
  void begin(ChannelPipeline pipeline, Runnable next) {
    access.protect(Access.Link.NATIVE_IN, pipeline);
    ChannelHandlerContext tls = pipeline.context(SslHandler.class);
    Move move = new Move(pipeline.channel(), next);
    pipeline.addLast(move);
    if (tls == null) {
      move.start();
    } else {
      HandshakeQueue queue = Objects.requireNonNull(queues.get(pipeline.channel().eventLoop()));
      pipeline.addBefore(tls.name(), null, new RevocationCounter(access));
      pipeline.addBefore(tls.name(), null, queue.newPlace());
    }
  }

  private final class Move extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final Runnable next;
    private final List<Object> early = new ArrayList<>();

    Move(Channel channel, Runnable next) {
      this.channel = channel;
      this.next = next;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent end && end.isSuccess()) {
        start();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      early.add(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    void start() {
      Runnable register = () -> requestLoops.register(channel).addListener(_ -> arrive());
      // Not before the current read has finished.
      channel.eventLoop().execute(() -> channel.deregister().addListener(_ -> register.run()));
    }

    private void arrive() {
      ChannelHandlerContext context = channel.pipeline().context(this);
      if (context == null || !channel.isActive()) {
        early.forEach(ReferenceCountUtil::release);
        return;
      }
      next.run();
      early.forEach(context::fireChannelRead);
      context.fireChannelReadComplete();
      channel.pipeline().remove(this);
    }
  }
}
