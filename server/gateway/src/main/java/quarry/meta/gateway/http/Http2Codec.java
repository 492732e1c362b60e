package quarry.meta.gateway.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2PromisedRequestVerifier;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Netty's HTTP/2 codec, with the limits on unfinished input that HTTP/1.1 has, one flush for many
 * responses, and a close that loses none. {@link Http2Streams} has the requests. Event loop only.
 */
final class Http2Codec extends Http2ConnectionHandler {
  /** HAProxy uses no more by default. */
  static final int MAX_STREAMS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(Http2Codec.class);
  private static final int PREFACE_BYTES = 24;
  private static final int TYPE_OFFSET = 3;
  private static final int FLAGS_OFFSET = 4;
  private static final int STREAM_OFFSET = 5;

  /** HTTP/2 counts 32 bytes more for each header. {@link Http2Requests} limits their text. */
  private static final int MAX_HEAD_BYTES = 64 << 10;

  /** Answers to pings and settings, for a caller that does not read them. */
  private static final int MAX_UNSENT_CONTROL_FRAMES = 2 * MAX_STREAMS;

  /** Queued frames of any kind that no request has paid for. Netty counts about 110 for each. */
  private static final int MAX_UNPAID_BYTES = 32 << 10;

  private final ConnectionContext caller;
  private final Http2Streams streams;
  private final Http2HeadWriter heads = new Http2HeadWriter();
  private final Runnable flushTask = this::flushNow;
  private @Nullable ChannelHandlerContext context;
  private boolean awaitsPreface = true;

  /** The frames so far of a head that goes on in another frame. */
  private long headBytes;

  private boolean flushPending;
  private boolean goingAway;
  private boolean tookLastStream;
  private boolean closing;

  private Http2Codec(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      ConnectionContext caller) {
    super(decoder, encoder, settings, /* decoupleCloseAndGoAway= */ true);
    this.caller = caller;
    this.streams = new Http2Streams(this, caller);
    decoder.frameListener(streams);
    connection().addListener(streams);
  }

  static Http2Codec create(ConnectionContext caller) {
    return new Builder(caller).create();
  }

  ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    this.context = context;
    super.handlerAdded(context);
    if (caller.draining) {
      beginGoingAway();
    }
  }

  /** Gives Netty one whole frame at a time, since it does not tell how much it holds. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int at = in.readerIndex();
    int payload =
        awaitsPreface || in.readableBytes() < FRAME_HEADER_LENGTH ? 0 : in.getUnsignedMedium(at);
    int length = awaitsPreface ? PREFACE_BYTES : FRAME_HEADER_LENGTH + payload;
    if (closing || !caller.channel.isActive()) {
      in.skipBytes(in.readableBytes());
    } else if (payload > DEFAULT_MAX_FRAME_SIZE) {
      in.skipBytes(in.readableBytes());
      throw Http2Exception.connectionError(Http2Error.FRAME_SIZE_ERROR, "a frame is too long");
    } else if (in.readableBytes() >= length && resetsUnopenedStream(in, at)) {
      in.skipBytes(length);
    } else if (in.readableBytes() >= length) {
      headBytes = !awaitsPreface && leavesHeadUnfinished(in, at) ? headBytes + length : 0;
      awaitsPreface = false;
      caller.budget.setReceiving(headBytes > 0);
      super.decode(context, in.readSlice(length), out);
    }
  }

  /**
   * HAProxy before 3.5 sends this when a job hangs up before its head has left. By RFC 9113 it
   * would end the connection, and with it other jobs' requests.
   */
  private boolean resetsUnopenedStream(ByteBuf in, int frameAt) {
    if (awaitsPreface
        || headBytes > 0
        || in.getByte(frameAt + TYPE_OFFSET) != Http2FrameTypes.RST_STREAM) {
      return false;
    }
    int stream = in.getInt(frameAt + STREAM_OFFSET);
    return connection().remote().isValidStreamId(stream)
        && !connection().streamMayHaveExisted(stream);
  }

  private static boolean leavesHeadUnfinished(ByteBuf in, int frameAt) {
    byte type = in.getByte(frameAt + TYPE_OFFSET);
    return (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION)
        && (in.getByte(frameAt + FLAGS_OFFSET) & Http2Flags.END_HEADERS) == 0;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    long held = caller.channel.isActive() ? headBytes + actualReadableBytes() : 0;
    caller.budget.setReceiving(held > 0);
    caller.holdInput(held);
    streams.serveDeferred();
    super.channelReadComplete(context);
    if (caller.budget.unsentBytes() > streams.paidBytes() + MAX_UNPAID_BYTES) {
      caller.budget.evict();
    }
  }

  ChannelFuture writeHead(Http2Stream stream, Response response, boolean isLast) {
    ChannelFuture written = heads.write(context(), stream.id(), response, isLast);
    stream.headersSent(response.status.codeClass() == HttpStatusClass.INFORMATIONAL);
    flushSoon();
    if (isLast) {
      closeStreamLocal(stream, context().newSucceededFuture());
    } else {
      heads.handOver(context());
    }
    return written;
  }

  ChannelFuture writeData(Http2Stream stream, ByteBuf piece, boolean isLast) {
    flushSoon();
    return encoder().writeData(context(), stream.id(), piece, 0, isLast, context().newPromise());
  }

  /** Completes once the socket has taken, or dropped, all that is queued at it now. */
  ChannelFuture afterQueuedWrites() {
    ChannelFuture written = context().write(Unpooled.EMPTY_BUFFER);
    flushSoon();
    return written;
  }

  void reset(Http2Stream stream, Http2Error why) {
    if (stream.state() != Http2Stream.State.CLOSED && caller.channel.isActive()) {
      resetStream(context(), stream.id(), why.code(), context().newPromise());
      flushSoon();
    }
  }

  /** Netty would keep the stream until the socket has taken the reset. */
  @Override
  public ChannelFuture resetStream(
      ChannelHandlerContext context, int stream, long error, ChannelPromise promise) {
    heads.handOver(context);
    ChannelFuture written = super.resetStream(context, stream, error, promise);
    Http2Stream state = connection().stream(stream);
    if (state != null) {
      state.close();
    }
    return written;
  }

  @Override
  protected void onStreamError(
      ChannelHandlerContext context,
      boolean outbound,
      Throwable cause,
      Http2Exception.StreamException error) {
    int id = error.streamId();
    if (connection().streamMayHaveExisted(id)) {
      Http2Stream stream = connection().stream(id);
      if (stream == null || stream.state() == Http2Stream.State.CLOSED) {
        // What was on its way when either side reset the stream is dropped (RFC 9113, 5.1).
        return;
      }
    } else {
      try {
        // Otherwise the body of a malformed head would end the connection.
        connection().remote().createStream(id, /* halfClosed= */ false);
      } catch (Http2Exception e) {
        LOG.debug("The stream {} cannot be opened, and is only reset", id, e);
      }
    }
    super.onStreamError(context, outbound, cause, error);
  }

  /** Sends what has been written, once the loop has finished the tasks that it already has. */
  private void flushSoon() {
    if (!flushPending) {
      flushPending = true;
      caller.channel.eventLoop().execute(flushTask);
    }
  }

  private void flushNow() {
    flushPending = false;
    heads.handOver(context());
    if (!closing && caller.channel.isActive()) {
      flush(context());
    }
  }

  /** Tells the caller to open no more streams, but serves any that are on their way. */
  void beginGoingAway() {
    if (!goingAway) {
      goingAway = true;
      sendGoAway(Integer.MAX_VALUE);
      caller
          .channel
          .eventLoop()
          .schedule(this::takeNoMoreStreams, ConnectionContext.DRAIN_IDLE_MS, MILLISECONDS);
    }
  }

  private void takeNoMoreStreams() {
    if (caller.channel.isActive()) {
      sendGoAway(connection().remote().lastStreamCreated());
      tookLastStream = true;
      closeIfDone();
    }
  }

  private void sendGoAway(int lastStream) {
    long error = Http2Error.NO_ERROR.code();
    goAway(context(), lastStream, error, Unpooled.EMPTY_BUFFER, context().newPromise());
    flushSoon();
  }

  void closeIfDone() {
    if (tookLastStream && connection().numActiveStreams() == 0) {
      // This may be the middle of a flush.
      caller.channel.eventLoop().execute(this::linger);
    }
  }

  private void linger() {
    if (!closing) {
      flushNow();
      closing = true;
      LingeringClose.begin(caller.channel, () -> caller.draining);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    caller.holdInput(0);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof Drain drain) {
      drain.join(caller.channel);
      caller.draining = true;
      beginGoingAway();
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP/2 connection from {}", caller.channel.remoteAddress(), cause);
    onError(context, false, cause);
  }

  /** Netty would wait until the caller has read why, which a caller may never do. */
  @Override
  protected void onConnectionError(
      ChannelHandlerContext context, boolean outbound, Throwable cause, Http2Exception error) {
    super.onConnectionError(context, outbound, cause, error);
    closing = true;
    context.flush().close();
  }

  /** Only through its builder does Netty add its guards against floods of frames. */
  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Codec, Builder> {
    private final ConnectionContext caller;

    Builder(ConnectionContext caller) {
      this.caller = caller;
    }

    Http2Codec create() {
      Http2Connection state = new DefaultHttp2Connection(/* server= */ true);
      // Streams take turns, whatever priorities they claim.
      var turns = new UniformStreamByteDistributor(state);
      turns.minAllocationChunk(DEFAULT_MAX_FRAME_SIZE);
      state.remote().flowController(new DefaultHttp2RemoteFlowController(state, turns));
      connection(state);
      initialSettings(
          new Http2Settings().maxConcurrentStreams(MAX_STREAMS).maxHeaderListSize(MAX_HEAD_BYTES));
      // Netty itself answers a head that is too long, and must then use no table either.
      headerSensitivityDetector(Http2HeadersEncoder.ALWAYS_SENSITIVE);
      encoderEnforceMaxQueuedControlFrames(MAX_UNSENT_CONTROL_FRAMES);
      // That bounds the memory of resets. A limit on their rate would end other callers' streams.
      encoderEnforceMaxRstFramesPerWindow(0, 0);
      return build();
    }

    /**
     * The standard decoder checks values, which {@link HeaderValues} does faster. It also ends a
     * connection after a few hundred resets, which a proxy sends when a job dies. {@link
     * Http2Streams} bounds the work that resets leave.
     */
    @Override
    protected Http2Codec build(
        Http2ConnectionDecoder standard, Http2ConnectionEncoder encoder, Http2Settings settings) {
      standard.close();
      var heads =
          new DefaultHttp2HeadersDecoder(
              /* validateHeaders= */ true, /* validateHeaderValues= */ false, MAX_HEAD_BYTES);
      var decoder =
          new DefaultHttp2ConnectionDecoder(
              encoder.connection(),
              encoder,
              new DefaultHttp2FrameReader(heads),
              Http2PromisedRequestVerifier.ALWAYS_VERIFY,
              /* autoAckSettings= */ true,
              /* autoAckPing= */ true,
              /* validateHeaders= */ true,
              /* validateRequiredPseudoHeaders= */ true);
      return new Http2Codec(decoder, encoder, settings, caller);
    }
  }
}
