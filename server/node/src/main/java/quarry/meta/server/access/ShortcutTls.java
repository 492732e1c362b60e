package quarry.meta.server.access;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Netty's TLS handler, with a shorter way for short messages. They go through the same engine, but
 * in the event loop's own buffers, and past Netty's queues and allocator. With thousands of
 * connections, each of those objects is a wait for memory. See journal/lone-callers.md.
 *
 * <p>The invariant: bytes take the shortcut only while none wait on the usual way, so both streams
 * keep their order. Used on the channel's loop.
 */
public final class ShortcutTls extends SslHandler {
  /** What one TLS record holds. */
  private static final int MAX_BYTES = 16 << 10;

  /** The engine may hold most of an earlier record, and a record is longer than its content. */
  private static final int BUFFER_BYTES = 3 * MAX_BYTES;

  private static final class Buffers {
    final ByteBuffer received = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final ByteBuf lent = Unpooled.wrappedBuffer(received);
    final ByteBuffer plain = ByteBuffer.allocateDirect(MAX_BYTES);
    final ByteBuffer sealed = ByteBuffer.allocateDirect(BUFFER_BYTES);
  }

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers();
        }
      };

  private @Nullable ChannelHandlerContext context;
  private @Nullable Socket socket;

  // Since the last read was complete.
  private boolean hasPassedOn;
  private boolean hasReadAsUsual;

  /**
   * Takes an engine for TLS 1.3 that accepts parts of records, as that of {@code
   * SslContext.newHandler}.
   */
  ShortcutTls(SSLEngine engine) {
    super(engine);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) throws Exception {
    context = added;
    super.handlerAdded(added);
  }

  /** Call it after the handshake. From now on, no later handler may keep what it is given. */
  public void openShortcut() {
    if (requireNonNull(context).channel() instanceof UnixChannel unix
        && unix.fd() instanceof Socket open) {
      socket = open;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext from, Object message) throws Exception {
    ByteBuf input = (ByteBuf) message;
    if (socket == null || input.readableBytes() > MAX_BYTES || actualReadableBytes() > 0) {
      hasReadAsUsual = true;
      super.channelRead(from, input);
      return;
    }
    try {
      open(from, input);
      if (input.isReadable()) {
        hasReadAsUsual = true;
        super.channelRead(from, input.retain());
      }
    } catch (SSLException e) {
      throw new DecoderException(e);
    } finally {
      input.release();
    }
  }

  /** Netty would see that it has passed nothing on, and read on although reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext from) throws Exception {
    boolean isDone = hasPassedOn && !hasReadAsUsual;
    hasPassedOn = false;
    hasReadAsUsual = false;
    if (isDone) {
      from.fireChannelReadComplete();
    } else {
      super.channelReadComplete(from);
    }
  }

  /** Sends some bytes as {@code writeAndFlush} would, or returns false and does nothing. */
  public boolean trySend(byte[] bytes, int length) {
    ChannelHandlerContext to = requireNonNull(context);
    ChannelOutboundBuffer unsent = to.channel().unsafe().outboundBuffer();
    if (socket == null
        || length > MAX_BYTES
        || unsent == null
        || unsent.totalPendingWriteBytes() > 0) {
      return false;
    }
    Buffers buffers = BUFFERS.get();
    ByteBuffer plain = buffers.plain.clear().put(bytes, 0, length).flip();
    ByteBuffer sealed = buffers.sealed.clear();
    try {
      int end = engine().wrap(plain, sealed).bytesProduced();
      if (plain.hasRemaining()) {
        throw new SSLException("the connection is closing");
      }
      int sent = socket.send(sealed, 0, end);
      if (sent < end) {
        ByteBuf rest = to.alloc().ioBuffer(end - sent).writeBytes(sealed.flip().position(sent));
        to.writeAndFlush(rest, to.voidPromise());
      }
    } catch (IOException e) {
      to.close();
    }
    return true;
  }

  private void open(ChannelHandlerContext from, ByteBuf input) throws SSLException {
    Buffers buffers = BUFFERS.get();
    ByteBuffer sealed = input.internalNioBuffer(input.readerIndex(), input.readableBytes());
    SSLEngineResult result = engine().unwrap(sealed, buffers.received.clear());
    input.skipBytes(result.bytesConsumed());
    if (result.bytesProduced() > 0) {
      hasPassedOn = true;
      from.fireChannelRead(buffers.lent.setIndex(0, result.bytesProduced()).retain());
    }
    // The engine throws nothing while it has an alert to send. TLS 1.3 has no second handshake.
    if (result.getStatus() != Status.CLOSED
        && result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      throw new SSLException("a record is damaged");
    }
  }
}
