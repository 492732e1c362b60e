package quarry.meta.gateway.http;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.gateway.Credentials.Rights;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One HTTP request, from its arrival to its one response. Front ends reach the node only through
 * {@link #call}, so rights are checked in one place. Event loop only.
 */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final AsciiString INDEX_HEADER = AsciiString.cached("x-quarry-index");

  /** Goes on with the body of a successful reply: responds, calls again, or throws a refusal. */
  public interface Continuation {
    void accept(ByteString replyBody) throws IOException;
  }

  private final HttpConnection connection;
  private final Channel channel;
  private final RequestHandler handler;
  private final FrontEnd frontEnd;
  private final Received received;
  private Rights rights = request -> false;
  private long index;

  Exchange(
      HttpConnection connection,
      Channel channel,
      RequestHandler handler,
      FrontEnd frontEnd,
      Received received) {
    this.connection = connection;
    this.channel = channel;
    this.handler = handler;
    this.frontEnd = frontEnd;
    this.received = received;
  }

  public HttpRequest head() {
    return received.head();
  }

  public byte[] body() {
    return received.body();
  }

  /** The log index of the last reply, or 0 if there was none. */
  public long index() {
    return index;
  }

  public boolean isFromLoopback() {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        && remote.getAddress().isLoopbackAddress();
  }

  /** Sets the caller's rights. Until then it has none. */
  public void grant(Rights rights) {
    this.rights = rights;
  }

  /** Asks the node. An error ends the exchange; a success goes on, on the event loop. */
  public void call(Request request, Continuation then) {
    if (!rights.test(request)) {
      throw Refusal.accessDenied("these credentials do not allow the operation");
    }
    handler.handle(
        request,
        reply -> {
          if (channel.eventLoop().inEventLoop()) {
            resume(request, reply, then);
          } else {
            channel.eventLoop().execute(() -> resume(request, reply, then));
          }
        });
  }

  public void respond(FullHttpResponse response) {
    if (index != 0) {
      response.headers().add(INDEX_HEADER, Long.toString(index));
    }
    connection.send(received.head(), response);
  }

  void start() {
    Refusal refusal = received.refusal();
    if (refusal != null) {
      fail(refusal);
      return;
    }
    try {
      frontEnd.serve(this);
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void resume(Request request, Reply reply, Continuation then) {
    index = reply.getIndex();
    if (reply.getError() != ErrorCode.OK) {
      fail(ReplyErrors.toRefusal(request, reply));
      return;
    }
    try {
      then.accept(reply.getBody());
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  private void fail(Exception cause) {
    if (cause instanceof Refusal refusal) {
      respond(frontEnd.render(refusal, index));
    } else {
      LOG.error("An HTTP request failed", cause);
      fail(new Refusal(500, "InternalError", "the node failed; its log says why"));
    }
  }
}
