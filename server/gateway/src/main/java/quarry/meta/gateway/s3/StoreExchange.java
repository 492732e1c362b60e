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
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Responder;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.StreamingConnection;
import quarry.meta.gateway.http.WriteAge;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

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

  private static final Reply TOO_LATE =
      Replies.unavailable("the request has run out of time, or its caller has gone");

  private final StreamingConnection.StreamedRequest http;
  private final Rights rights;
  private final DataLayer data;
  private boolean hasSentKey;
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

  static Request requestOf(Write write, @Nullable Idempotency key) {
    Request.Builder request = Request.newBuilder().setWrite(write);
    return (key == null ? request : request.setIdempotency(key)).build();
  }

  Reply send(Request asked) throws IOException {
    Request request = rights.admit(asked);
    if (request.hasWrite()) {
      Request.Builder dated = dated(request);
      return dated == null ? TOO_LATE : data.send(dated.build());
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

  /** Refuses a write before the work that it needs, if it could not be sent now. */
  void admit(Write write) {
    toCommit(requestOf(write, null));
  }

  /** Returns a write as {@link #send} would pass it on, for the data layer to send at once. */
  Request.Builder toCommit(Request write) {
    Request.Builder dated = dated(rights.admit(write));
    if (dated == null) {
      throw ReplyErrors.toRefusal(TOO_LATE);
    }
    return dated;
  }

  /**
   * Null if the caller has gone, or its deadline has passed. The leader's bound counts from before
   * those checks, so the write is decided by that deadline, and within 5 s after the caller has
   * gone. A body may take any time until then.
   */
  private Request.@Nullable Builder dated(Request write) {
    long now = System.nanoTime();
    long ageNanos = WriteAge.nanosByDeadline(head());
    if (ageNanos >= Limits.HTTP_WRITE_TIME.toNanos() || http.hasCallerGone()) {
      return null;
    }
    hasSentKey |= write.hasIdempotency();
    return write.toBuilder().setDecideBy(LeaderTime.newBuilder().setClock(now - ageNanos));
  }

  /** Whether a write has gone to the leader under the key of the caller's call. */
  boolean hasSentKey() {
    return hasSentKey;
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
