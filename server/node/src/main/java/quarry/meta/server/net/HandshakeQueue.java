package quarry.meta.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Begins a few TLS handshakes in each turn of one loop, so those that have begun finish first, and
 * a caller that hangs up while it waits costs nothing. The newest goes first: its caller has the
 * most patience left, and a peer or an operator need not wait behind a whole fleet. Called on the
 * loop.
 */
final class HandshakeQueue {
  private static final int PER_TURN = 4;

  private final EventExecutor loop;
  private final SequencedSet<Place> waiting = new LinkedHashSet<>();
  private boolean isTurnScheduled;

  HandshakeQueue(EventExecutor loop) {
    this.loop = loop;
  }

  /** Returns a handler to stand before one connection's TLS. */
  ChannelHandler newPlace() {
    return new Place();
  }

  private void scheduleTurn() {
    if (!isTurnScheduled && !waiting.isEmpty()) {
      isTurnScheduled = true;
      // Unlike a task, a timer waits until the loop has been through its sockets.
      var _ = loop.schedule(this::onTurn, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void onTurn() {
    isTurnScheduled = false;
    for (int i = 0; i < PER_TURN && !waiting.isEmpty(); i++) {
      waiting.removeLast().begin();
    }
    scheduleTurn();
  }

  private record FirstBytes(ChannelHandlerContext context, ByteBuf bytes) {}

  private final class Place extends ChannelInboundHandlerAdapter {
    private @Nullable FirstBytes held;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (held == null) {
        held = new FirstBytes(context, (ByteBuf) message);
        waiting.add(this);
        scheduleTurn();
      } else {
        // Holding more would let a stranger fill the memory.
        begin();
        context.fireChannelRead(message);
      }
    }

    void begin() {
      FirstBytes first = held;
      held = null;
      if (first != null) {
        first.context.fireChannelRead(first.bytes).fireChannelReadComplete();
        if (!first.context.isRemoved()) {
          first.context.pipeline().remove(this);
        }
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      waiting.remove(this);
      if (held != null) {
        held.bytes.release();
        held = null;
      }
    }
  }
}
