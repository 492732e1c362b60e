package quarry.meta.client.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.Network;
import quarry.meta.protocol.Dialing;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.NewFields;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Welcome;

/** One socket that speaks the native protocol. Used only on its event loop. */
final class NettyConnection extends ByteToMessageDecoder implements Network.Connection {
  private static final int FIRST_BUFFER_BYTES = 8192;

  /** One TLS record. More would save little for each request. */
  private static final int GATHERED_BYTES = 16 << 10;

  /** Not final, since the node may only have missed the upgrade. */
  private static final Reply NO_HISTORY =
      Replies.unavailable("it runs release 0.1.0, so cannot hold the history that this caller saw");

  private final Network.Events events;
  private final Consumer<NettyConnection> flushSoon;
  private final Bootstrap bootstrap;
  private @Nullable Channel channel;
  private @Nullable ByteBuf pending;

  /** Set while what is pending waits for more. */
  private @Nullable Future<?> timer;

  private boolean welcomed;
  private boolean oldNode;
  private boolean closed;

  NettyConnection(
      Bootstrap bootstrap,
      CompletableFuture<Targets.Target> target,
      Network.Events events,
      Consumer<NettyConnection> flushSoon) {
    this.bootstrap = bootstrap;
    this.events = events;
    this.flushSoon = flushSoon;
    // As a task of its own, since a connection can fail at once and events must come later.
    target.whenCompleteAsync(this::connect, bootstrap.config().group());
  }

  private void connect(Targets.Target target, @Nullable Throwable lookupFailure) {
    if (lookupFailure != null) {
      fail(lookupFailure);
    }
    if (closed) {
      return;
    }
    try {
      bootstrap.handler(pipeline(target.named(), target.tls()));
      Dialing.connect(bootstrap, target.addresses(), this::greet, this::fail);
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private ChannelInitializer<Channel> pipeline(
      InetSocketAddress target, @Nullable SslContext context) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel socket) {
        if (context != null) {
          socket
              .pipeline()
              .addLast(
                  context.newHandler(socket.alloc(), target.getHostString(), target.getPort()));
        }
        channel = socket;
        if (closed) {
          socket.close();
        }
      }
    };
  }

  private void greet(Channel socket) {
    socket.pipeline().addLast(this);
    ByteBuf hello = socket.alloc().buffer();
    Frames.write(
        hello,
        Hello.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setNewestLevel(FormatLevel.NEWEST)
            .build());
    socket.writeAndFlush(hello, socket.voidPromise());
  }

  /**
   * Parses frames where they lie. A slice for each would cost as much as parsing a stat's reply.
   */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws InvalidProtocolBufferException {
    while (!closed && Frames.hasFrame(in, Limits.FRAME_BYTES)) {
      if (welcomed) {
        events.onReply(Frames.read(in, Reply.parser()));
      } else {
        onWelcome(Frames.read(in, Welcome.parser()));
      }
    }
  }

  private void onWelcome(Welcome welcome) {
    if (!welcome.getRefusal().isEmpty()) {
      fail(welcome.getRefusal());
    } else if (welcome.getProtocolVersion() != Frames.PROTOCOL_VERSION) {
      fail("it speaks protocol version " + welcome.getProtocolVersion());
    } else {
      welcomed = true;
      oldNode = FormatLevel.of(welcome.getNewestLevel()) == FormatLevel.FIRST;
      events.onOpen(welcome.getClusterId(), welcome.getNodeId());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    fail(welcomed ? "the connection was closed" : "it hung up at once; does it need credentials?");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  @Override
  public void send(long id, Request request) {
    sendWithin(0, id, request);
  }

  @Override
  public void sendWithin(long nanos, long id, Request request) {
    Reply refusal = oldNode ? refusalByOldNode(request) : null;
    if (refusal != null) {
      Reply reply = refusal.toBuilder().setId(id).build();
      bootstrap.config().group().execute(() -> events.onReply(reply));
      return;
    }
    boolean first = pending == null;
    if (pending == null) {
      pending = Objects.requireNonNull(channel).alloc().ioBuffer(FIRST_BUFFER_BYTES);
    }
    Frames.writeWithId(pending, request, id);
    if (nanos > 0 && pending.readableBytes() < GATHERED_BYTES) {
      if (first) {
        timer = bootstrap.config().group().schedule(this::flush, nanos, TimeUnit.NANOSECONDS);
      }
    } else if (first || timer != null) {
      stopTimer();
      flushSoon.accept(this);
    }
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  /** What an old node would answer if it understood the request. */
  private static @Nullable Reply refusalByOldNode(Request request) {
    boolean tied = request.getHistoryId() != 0 && !request.hasGetStatus() && !request.hasDiscover();
    return tied ? NO_HISTORY : NewFields.refusalOf(request, "a node runs release 0.1.0");
  }

  void flush() {
    stopTimer();
    ByteBuf frames = pending;
    pending = null;
    if (frames != null && channel != null) {
      channel.writeAndFlush(frames, channel.voidPromise());
    }
  }

  @Override
  public void close() {
    closed = true;
    flush();
    if (channel != null) {
      channel.close();
    }
  }

  private void fail(Throwable cause) {
    Throwable root = cause;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String what = Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    if (!welcomed && root instanceof TooLongFrameException) {
      what = "this is not a node's native port, or it needs credentials";
    }
    fail(what);
  }

  private void fail(String reason) {
    if (!closed) {
      events.onClosed(reason);
      close();
    }
  }
}
