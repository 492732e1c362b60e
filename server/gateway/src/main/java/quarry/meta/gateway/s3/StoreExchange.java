package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpRequest;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.Credentials.Rights;
import quarry.meta.gateway.DataLayer;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Responder;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.StreamingConnection;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One request to a store. Its calls block, and its response is kept until the operation has ended.
 * Every request to the {@link DataLayer} passes the caller's rights here.
 */
final class StoreExchange implements Responder, Closeable {
  /**
   * The proxy sends a later page to the side that issued its token, and listeners refuse a bucket
   * that is not marked. So a store's tokens must not look like theirs.
   */
  private static final String TOKEN_PREFIX = "store.";

  private final StreamingConnection.StreamedRequest http;
  private final Rights rights;
  private final DataLayer data;
  private @Nullable Response response;
  private InputStream content = InputStream.nullInputStream();

  StoreExchange(StreamingConnection.StreamedRequest http, Rights rights, DataLayer data) {
    this.http = http;
    this.rights = rights;
    this.data = data;
  }

  @Override
  public HttpRequest head() {
    return http.head();
  }

  @Override
  public void call(Request request, Exchange.Continuation then, Predicate<Reply> onError) {
    try {
      Reply reply = send(request);
      if (reply.getError() == ErrorCode.OK) {
        then.accept(reply.getBody());
      } else if (!onError.test(reply)) {
        throw ReplyErrors.toRefusal(request, reply);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the body of the reply, or throws its error as a refusal. */
  ByteString ask(Request.Builder request) throws IOException {
    Reply reply = send(request.build());
    if (reply.getError() != ErrorCode.OK) {
      throw ReplyErrors.toRefusal(request.build(), reply);
    }
    return reply.getBody();
  }

  Reply send(Request request) throws IOException {
    admit(request);
    if (request.hasWrite()) {
      return data.send(whileCallerWaits(null).mergeFrom(request).build());
    } else if (!request.hasListObjects()) {
      return data.send(request);
    }
    Request.Builder list = request.toBuilder();
    String token = request.getListObjects().getContinuationToken();
    if (token.startsWith(TOKEN_PREFIX)) {
      list.getListObjectsBuilder().setContinuationToken(token.substring(TOKEN_PREFIX.length()));
    }
    Reply reply = data.send(list.build());
    if (reply.getError() != ErrorCode.OK) {
      return reply;
    }
    ObjectPage.Builder page = ObjectPage.newBuilder().mergeFrom(reply.getBody());
    if (!page.getContinuationToken().isEmpty()) {
      page.setContinuationToken(TOKEN_PREFIX + page.getContinuationToken());
    }
    return reply.toBuilder().setBody(page.build().toByteString()).build();
  }

  void admit(Request request) {
    rights.admit(request);
  }

  /**
   * Begins a request for a write, unless its caller has given up. The leader's deadline counts from
   * before that check, so the write is not decided more than 5 s after the caller has gone.
   */
  Request.Builder whileCallerWaits(@Nullable Idempotency key) {
    Request.Builder request =
        Request.newBuilder().setDecideBy(LeaderTime.newBuilder().setClock(System.nanoTime()));
    if (http.hasCallerGone()) {
      throw new Refusal(503, "Unavailable", "the caller has gone");
    }
    return key == null ? request : request.setIdempotency(key);
  }

  @Override
  public void respond(Response response) {
    this.response = response;
  }

  /** Takes over the stream, whose bytes follow the response. */
  void setContent(InputStream content) {
    this.content = content;
  }

  void flush() throws IOException {
    if (response == null) {
      throw new IllegalStateException("the operation gave no response");
    }
    http.respond(response, content);
  }

  @Override
  public void close() throws IOException {
    content.close();
  }

  @Override
  public int maxResponseBytes() {
    return Integer.MAX_VALUE;
  }

  /** A store names no log index. By that header, an operator's proof knows a node. */
  @Override
  public long index() {
    return 0;
  }

  @Override
  public void setIndex(long reflected) {}
}
