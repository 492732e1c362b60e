package quarry.meta.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.budget.Account;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.budget.StreamTransfer;

/**
 * The requests of one HTTP/2 connection, each an {@link Exchange}. A request counts, and is paid
 * for, until the node and the socket have both finished with it, whatever becomes of its stream.
 * Its failure resets only that stream. Event loop only.
 */
final class Http2Streams extends Http2EventAdapter {
  /** A request whose stream was reset counts until the node has finished with it. */
  private static final int MAX_UNFINISHED = 2 * Http2Codec.MAX_STREAMS;

  /** A long body is written in pieces, which tells how far it has got. */
  private static final int PIECE_BYTES = 128 << 10;

  /** Answered streams that the caller has not ended keep their places for a moment. */
  private static final int MAX_LINGERING = 8;

  private static final int LINGER_MS = 500;

  private final Http2Codec codec;
  private final ConnectionContext caller;
  private final ConnectionBudget budget;
  private final Http2Connection.PropertyKey key;
  private final ArrayDeque<Stream> deferred = new ArrayDeque<>(0);
  private final ArrayDeque<Http2Stream> lingering = new ArrayDeque<>(0);
  private boolean isResetDue;
  private int unfinished;
  private long paidBytes;

  Http2Streams(Http2Codec codec, ConnectionContext caller) {
    this.codec = codec;
    this.caller = caller;
    this.budget = caller.budget;
    this.key = codec.connection().newKey();
    takeOverStreamLimit();
  }

  /** Netty forgets a stream that it refuses, and then ends the connection at that stream's body. */
  private void takeOverStreamLimit() {
    codec.connection().remote().maxActiveStreams(Integer.MAX_VALUE);
  }

  @Override
  public void onSettingsAckRead(ChannelHandlerContext context) {
    takeOverStreamLimit();
  }

  /** What has been paid for the responses that the socket has yet to take. */
  long paidBytes() {
    return paidBytes;
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean isLast)
      throws Http2Exception {
    Http2Stream state = codec.connection().stream(id);
    Stream stream = state.getProperty(key);
    if (stream == null) {
      if (unfinished == MAX_UNFINISHED
          || codec.connection().numActiveStreams() > Http2Codec.MAX_STREAMS) {
        throw Http2Exception.streamError(id, Http2Error.REFUSED_STREAM, "too many requests");
      }
      HttpRequest head = Http2Requests.toRequest(id, headers);
      stream = new Stream(state);
      state.setProperty(key, stream);
      unfinished++;
      stream.begin(head, !isLast);
    }
    stream.onFrame(isLast);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int id, ByteBuf piece, int padding, boolean isLast) {
    int length = piece.readableBytes();
    Stream stream = codec.connection().stream(id).getProperty(key);
    if (stream != null) {
      stream.receive(piece);
      stream.onFrame(isLast);
    }
    return length + padding;
  }

  /** Starts the requests that may be writes. A reset that came with one has been seen by now. */
  void serveDeferred() {
    while (!deferred.isEmpty()) {
      deferred.removeFirst().serve();
    }
  }

  @Override
  public void onStreamClosed(Http2Stream state) {
    Stream stream = state.getProperty(key);
    if (stream != null) {
      stream.onClosed();
    }
    codec.closeIfDone();
  }

  /** curl 7.88 drops an answer if a reset comes right behind it. */
  private void resetSoon(Http2Stream answered) {
    lingering.add(answered);
    if (lingering.size() > MAX_LINGERING) {
      codec.reset(lingering.removeFirst(), Http2Error.NO_ERROR);
    }
    if (!isResetDue) {
      isResetDue = true;
      var _ = caller.channel.eventLoop().schedule(this::resetLingering, LINGER_MS, MILLISECONDS);
    }
  }

  private void resetLingering() {
    isResetDue = false;
    while (!lingering.isEmpty()) {
      codec.reset(lingering.removeFirst(), Http2Error.NO_ERROR);
    }
  }

  private final class Stream implements Exchange.Sender {
    private final Http2Stream state;

    /** Null once its memory has been given back, so that the stream does not keep its head. */
    private @Nullable Exchange exchange;

    private @Nullable StreamTransfer receiving;

    /** One for the exchange, and one for each response that the socket has yet to take. */
    private int holders = 1;

    Stream(Http2Stream state) {
      this.state = state;
    }

    void begin(HttpRequest head, boolean hasBody) {
      Exchange begun = new Exchange(caller, this, head);
      exchange = begun;
      if (hasBody) {
        receiving = budget.beginStreamTransfer(this::abort);
      }
      Refusal tooLong = Http2Requests.objectionToLength(head);
      if (tooLong != null) {
        begun.fail(tooLong);
      } else if (begun.admit() && hasBody && HttpUtil.is100ContinueExpected(head)) {
        askForBody(begun);
      }
    }

    private void askForBody(Exchange admitted) {
      Response interim = Response.empty(HttpResponseStatus.CONTINUE);
      Account account = admitted.replyAccount();
      long bytes = interim.cost();
      if (account.take(bytes)) {
        hold(bytes);
        releaseAfter(codec.writeHead(state, interim, false), account, bytes);
      } else {
        admitted.fail(ReplyErrors.toRefusal(budget.refusal()));
      }
    }

    void receive(ByteBuf piece) {
      if (receiving != null) {
        receiving.onMoved(piece.readableBytes());
      }
      if (exchange != null) {
        exchange.receive(piece);
      }
    }

    void onFrame(boolean isLast) {
      long startedAt = caller.age.onDecoded();
      if (!isLast) {
        return;
      }
      finishReceiving();
      if (exchange != null) {
        exchange.startedAt = startedAt;
        HttpMethod method = exchange.head().method();
        if (method.equals(HttpMethod.HEAD) || method.equals(HttpMethod.GET)) {
          serve();
        } else {
          deferred.add(this);
        }
      }
    }

    void serve() {
      if (exchange != null) {
        exchange.serve();
      }
    }

    void onClosed() {
      finishReceiving();
      if (exchange != null && exchange.cancel()) {
        dropExchange();
      }
    }

    private void finishReceiving() {
      if (receiving != null) {
        receiving.finish();
      }
    }

    @Override
    public void send(Exchange answered, Response response, Account account, long bytes) {
      hold(bytes);
      if (answered.isCancelled()) {
        release(account, bytes);
      } else if ((response.body.isReadable() || response.pieces != null)
          && !answered.head().method().equals(HttpMethod.HEAD)) {
        sendWithBody(response, account, bytes);
      } else {
        releaseAfter(codec.writeHead(state, response, true), account, bytes);
      }
      response.body.release();
      dropExchange();
      if (answered.endsConnection()) {
        codec.beginGoingAway();
      }
    }

    @Override
    public void abandon() {
      abort();
      dropExchange();
    }

    private void abort() {
      codec.reset(state, Http2Error.CANCEL);
    }

    private void sendWithBody(Response response, Account account, long bytes) {
      StreamTransfer sending = budget.beginStreamTransfer(this::abort);
      PiecedBody.Writer writer =
          (piece, isLast) -> {
            int length = piece.readableBytes();
            return codec.writeData(state, piece, isLast).addListener(_ -> sending.onMoved(length));
          };
      ChannelFuture written = codec.writeHead(state, response, false);
      for (ByteBuf body = response.body; body.isReadable(); ) {
        ByteBuf piece = body.readRetainedSlice(Math.min(body.readableBytes(), PIECE_BYTES));
        written = writer.write(piece, !body.isReadable());
      }
      if (response.pieces != null) {
        written = response.pieces.send(caller.channel, writer);
      }
      written.addListener(
          outcome -> {
            sending.finish();
            if (outcome.isSuccess() || !caller.channel.isActive()) {
              release(account, bytes);
            } else {
              // The stream was reset, but any piece that is queued at the socket keeps the body.
              releaseAfter(codec.afterQueuedWrites(), account, bytes);
            }
          });
    }

    private void hold(long bytes) {
      holders++;
      paidBytes += bytes;
    }

    private void releaseAfter(ChannelFuture written, Account account, long bytes) {
      budget.beginSending(0);
      written.addListener(
          _ -> {
            budget.finishSending(account, bytes);
            letGo(bytes);
          });
    }

    private void release(Account account, long bytes) {
      budget.onSentAtOnce(account, bytes);
      letGo(bytes);
    }

    private void dropExchange() {
      if (exchange != null) {
        exchange = null;
        letGo(0);
      }
    }

    /** Every request ends here. A caller that has its answer may never send the rest. */
    private void letGo(long bytes) {
      paidBytes -= bytes;
      if (--holders == 0) {
        unfinished--;
        if (state.state().remoteSideOpen()) {
          finishReceiving();
          resetSoon(state);
        }
      }
    }
  }
}
