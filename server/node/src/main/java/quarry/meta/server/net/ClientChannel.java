package quarry.meta.server.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.gateway.http.Drain;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.requests.connection.ClientConnection;
import quarry.meta.requests.connection.ClientSocket;
import quarry.meta.requests.connection.WriteDoor;
import quarry.meta.server.access.ShortcutTls;
import quarry.meta.server.loop.NettyLoop;

/** Runs a {@link ClientConnection} on a Netty channel. */
final class ClientChannel extends SimpleChannelInboundHandler<ByteBuf> implements ClientSocket {
  private static final Logger LOG = LoggerFactory.getLogger(ClientChannel.class);

  private static final long DRAIN_POLL_MS = 10;

  /** A client's ping waits behind its large request, and it gives up after 3 s of silence. */
  private static final long SHOW_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final WriteBufferWaterMark UNREAD_REPLIES =
      new WriteBufferWaterMark(1 << 20, 4 << 20);

  private final Channel channel;
  private final ClientConnection connection;
  private final @Nullable ShortcutTls tls;
  private long showLifeAt;

  ClientChannel(Channel channel, ConnectionBudget budget, WriteDoor door, RequestHandler requests) {
    this.channel = channel;
    this.connection =
        new ClientConnection(new NettyLoop(channel.eventLoop()), this, budget, door, requests);
    channel.config().setWriteBufferWaterMark(UNREAD_REPLIES);
    this.tls = channel.pipeline().get(ShortcutTls.class);
    if (tls != null) {
      tls.openShortcut();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
    boolean wasInFrame = connection.isInFrame();
    connection.onInput(input);
    if (connection.isInFrame()) {
      long now = context.executor().ticker().nanoTime();
      if (!wasInFrame) {
        showLifeAt = now + SHOW_LIFE_NANOS;
      } else if (now - showLifeAt >= 0) {
        showLifeAt = now + SHOW_LIFE_NANOS;
        connection.showLife();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    connection.onWritabilityChanged();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Drain drain) {
      drain.join(channel);
      connection.refuseNewRequests();
      closeOnceAnswered();
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.onClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connection.ignoreInput();
    if (cause instanceof DecoderException || cause instanceof InvalidProtocolBufferException) {
      connection.reportMalformed(cause.getMessage());
    }
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    context.close();
  }

  @Override
  public boolean isOpen() {
    return channel.isActive();
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  @Override
  public ByteBuf allocate(int bytes) {
    return channel.alloc().ioBuffer(bytes, bytes);
  }

  @Override
  public void write(ByteBuf replies) {
    channel.write(replies, channel.voidPromise());
  }

  @Override
  public void flush() {
    channel.flush();
  }

  @Override
  public void send(byte[] replies, int length) {
    if (tls == null || !tls.trySend(replies, length)) {
      ClientSocket.super.send(replies, length);
    }
  }

  @Override
  public void whenSent(Runnable task) {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(sent -> task.run());
  }

  private void closeOnceAnswered() {
    if (connection.hasUnanswered()) {
      channel.eventLoop().schedule(this::closeOnceAnswered, DRAIN_POLL_MS, TimeUnit.MILLISECONDS);
    } else {
      connection.flush();
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }
}
