package quarry.meta.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.PKIXReason;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.naming.InvalidNameException;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.Network;
import quarry.meta.protocol.Dialing;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.FourthLevelFields;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Welcome;

/** One socket that speaks the native protocol. Used only on its event loop. */
final class NettyConnection extends ByteToMessageDecoder implements Network.Connection {
  /** One TLS record. More would save little for each request. */
  private static final int GATHERED_BYTES = 16 << 10;

  /** What one flush may add to a socket that has room. A full one is tried again at each poll. */
  private static final int MAX_PENDING_BYTES = 1 << 20;

  /** A disk that hangs holds replies up no longer, and only once. */
  private static final long REREAD_PATIENCE_MS = 1000;

  private static final Reply NO_VOTER =
      Replies.unavailable("it has no voter's certificate, so cannot confirm a change");

  private final Targets targets;
  private final @Nullable NodeTrust trust;
  private final FirstGreetings<NettyConnection> firstGreetings;
  private final Network.Events events;
  private final Consumer<NettyConnection> flushSoon;
  private final Bootstrap bootstrap;
  private final Reply.Builder parsed = Reply.newBuilder();
  private @Nullable Channel channel;
  private @Nullable ByteBuf pending;
  private @Nullable NodeCertificate node;

  /** Set while what is pending waits for more. */
  private @Nullable Future<?> timer;

  private boolean welcomed;
  private boolean knowsFourthLevel;
  private boolean closed;

  NettyConnection(
      Bootstrap bootstrap,
      CompletableFuture<Targets.Target> target,
      Targets targets,
      FirstGreetings<NettyConnection> firstGreetings,
      Network.Events events,
      Consumer<NettyConnection> flushSoon) {
    this.bootstrap = bootstrap;
    this.targets = targets;
    this.trust = targets.trust();
    this.firstGreetings = firstGreetings;
    this.events = events;
    this.flushSoon = flushSoon;
    if (trust != null) {
      firstGreetings.onDialled(this);
    }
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
    if (socket.pipeline().get(SslHandler.class) != null) {
      events.onQueued();
    }
    Hello.Builder hello =
        Hello.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setNewestLevel(FormatLevel.NEWEST)
            .setRelease(Release.CURRENT)
            .setWantsNews(true)
            .setHasWrite(events.hasWrite());
    if (trust != null) {
      hello.setKnownRevocations(trust.revoked().size());
    }
    ByteBuf frame = socket.alloc().buffer();
    Frames.write(frame, hello.build());
    socket.writeAndFlush(frame, socket.voidPromise());
  }

  /**
   * Parses frames where they lie. A slice for each would cost as much as parsing a stat's reply.
   */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws IOException, InvalidNameException {
    CompletableFuture<?> reread = targets.catchingUp();
    if (welcomed && !reread.isDone()) {
      var unusedResumption =
          reread
              .completeOnTimeout(null, REREAD_PATIENCE_MS, TimeUnit.MILLISECONDS)
              .whenCompleteAsync((done, failure) -> decodeAgain(context), context.executor());
      return;
    }
    while (!closed && Frames.hasFrame(in, Limits.FRAME_BYTES)) {
      if (welcomed) {
        Frames.readInto(in, parsed);
        long id = parsed.getId();
        Reply reply = parsed.clearId().build();
        parsed.clear();
        onReply(id, reply);
      } else {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        node = tls == null ? null : NodeCertificate.of(tls);
        onWelcome(Frames.read(in, Welcome.parser()));
      }
    }
    if (!closed && in.isReadable()) {
      events.onArriving();
    }
  }

  private void decodeAgain(ChannelHandlerContext context) {
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      fail(e);
    }
  }

  private void onReply(long id, Reply reply) {
    learn(reply.getRevocations());
    if (!failIfRevoked()) {
      events.onReply(id, reply);
    }
  }

  private void learn(String signedList) {
    if (trust != null && !signedList.isEmpty()) {
      trust.offer(signedList);
    }
  }

  private boolean failIfRevoked() {
    if (trust == null || node == null || !trust.revoked().contains(node.keyId())) {
      return false;
    }
    fail(Network.REVOKED_NODE);
    return true;
  }

  private void open(Welcome welcome) {
    if (!closed && !failIfRevoked()) {
      if (welcome.hasVotersAdded()) {
        events.onGrowth(welcome.getHistoryId(), welcome.getVotersAdded());
      }
      events.onOpen(welcome.getClusterId(), welcome.getNodeId());
    }
  }

  private void onWelcome(Welcome welcome) {
    if (trust != null && node != null && !node.clusterId().equals(trust.clusterId())) {
      fail(Network.UNKNOWN_AUTHORITY + ": another cluster's, which has the same signer");
      return;
    }
    learn(welcome.getRevocations());
    if (!welcome.getRefusal().isEmpty()) {
      if (welcome.getDenied() && !failIfRevoked()) {
        events.onDenied(welcome.getRefusal());
      }
      fail(welcome.getRefusal());
    } else if (welcome.getProtocolVersion() != Frames.PROTOCOL_VERSION) {
      fail("it speaks protocol version " + welcome.getProtocolVersion());
    } else if (!Release.isSupported(welcome)) {
      fail(Release.TOO_OLD);
    } else {
      welcomed = true;
      knowsFourthLevel = welcome.getNewestLevel() >= FormatLevel.FOURTH;
      firstGreetings.onGreeted(this, () -> open(welcome));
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
    Reply refusal = refusalOf(request);
    if (refusal != null) {
      bootstrap.config().group().execute(() -> events.onReply(id, refusal));
      return;
    }
    boolean first = pending == null;
    if (pending == null) {
      pending = Objects.requireNonNull(channel).alloc().ioBuffer(GATHERED_BYTES);
    }
    Frames.writeWithId(
        pending, knowsFourthLevel ? request : FourthLevelFields.withoutOptional(request), id);
    if (nanos > 0 && pending.readableBytes() < GATHERED_BYTES) {
      if (first) {
        timer = bootstrap.config().group().schedule(this::flush, nanos, TimeUnit.NANOSECONDS);
      }
    } else if (first || timer != null) {
      stopTimer();
      flushSoon.accept(this);
    }
  }

  private @Nullable Reply refusalOf(Request request) {
    if (node != null && !node.isVoter() && (request.hasWrite() || request.hasAdmin())) {
      return NO_VOTER;
    }
    // An older node would call a new field an invalid argument, and not ask for the upgrade.
    return knowsFourthLevel ? null : FourthLevelFields.refusalOf(request);
  }

  @Override
  public boolean isFull() {
    return (pending != null && pending.readableBytes() >= MAX_PENDING_BYTES)
        || (channel != null && !channel.isWritable());
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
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
    firstGreetings.onClosed(this);
    flush();
    if (channel != null) {
      channel.close();
    }
  }

  private void fail(Throwable cause) {
    Throwable root = cause;
    boolean isUntrusted = false;
    while (root.getCause() != null) {
      root = root.getCause();
      isUntrusted |= hasNoTrustedSigner(root);
    }
    String what = Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    if (!welcomed && root instanceof TooLongFrameException) {
      what = "this is not a node's native port, or it needs credentials";
    }
    fail(isUntrusted ? Network.UNKNOWN_AUTHORITY + ": " + what : what);
  }

  /** An authority may have the name of a trusted one, and then only the signature fails. */
  private static boolean hasNoTrustedSigner(Throwable failure) {
    return failure instanceof CertPathBuilderException
        || (failure instanceof CertPathValidatorException invalid
            && (invalid.getReason().equals(PKIXReason.NO_TRUST_ANCHOR)
                || invalid.getReason().equals(BasicReason.INVALID_SIGNATURE)));
  }

  private void fail(String reason) {
    if (!closed) {
      events.onClosed(reason);
      close();
    }
  }
}
