package quarry.meta.gateway.s3;

import io.netty.util.AsciiString;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Responder;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

/**
 * All that an operation has to work with. It hides the raw request, so that nothing can be read
 * that {@link RequestField} does not list. Event loop only.
 */
final class S3Call {
  /** The proxy adds this header. It is no part of S3, and is not signed. */
  private static final AsciiString REQUIRE_COMPLETE =
      AsciiString.cached("x-quarry-require-complete");

  private final Responder exchange;
  private final S3Request request;
  private final Signature signature;
  private final CommonHeaders commonHeaders;

  S3Call(Responder exchange, S3Request request, Signature signature, CommonHeaders commonHeaders) {
    this.exchange = exchange;
    this.request = request;
    this.signature = signature;
    this.commonHeaders = commonHeaders;
  }

  S3Request request() {
    return request;
  }

  /** In seconds since 1970, by the caller's clock. */
  long signedAt() {
    return signature.epochSecond();
  }

  /** Asks the node. An error ends the call. */
  void ask(Request.Builder question, Exchange.Continuation then) {
    exchange.call(build(question), then);
  }

  /** The same, but an error first goes to {@code onError}, which returns whether it went on. */
  void ask(Request.Builder question, Exchange.Continuation then, Predicate<Reply> onError) {
    exchange.call(build(question), then, onError);
  }

  /**
   * Has the leader decide a write. An error ends the call.
   *
   * @param key null if the caller has sent no id
   */
  void write(Write.Builder write, @Nullable Idempotency key, Exchange.Continuation then) {
    // S3 shows no location, and its one way to move an object, a copy, keeps the object's blobs.
    Request.Builder asked = Request.newBuilder().setWrite(write.setObjectModel(true));
    ask(key == null ? asked : asked.setIdempotency(key), then);
  }

  /** Returns a step that makes the answer name the index of the last reply so far, again. */
  Runnable keepIndex() {
    long index = exchange.index();
    return () -> exchange.setIndex(index);
  }

  private Request build(Request.Builder question) {
    return question.setRequireComplete(isProxied()).build();
  }

  /** Whether the caller takes the answer for Quarry's own. */
  boolean isProxied() {
    return exchange.head().headers().contains(REQUIRE_COMPLETE);
  }

  /** Looks up the request's object. A missing one ends the call. */
  void stat(Consumer<ObjectRecord> then) {
    Stat.Builder stat = Stat.newBuilder().setBucket(request.bucket()).setKey(request.key());
    ask(Request.newBuilder().setStat(stat), body -> then.accept(ObjectRecord.parseFrom(body)));
  }

  /** See {@link Exchange#maxResponseBytes}. */
  int maxResponseBytes() {
    return exchange.maxResponseBytes();
  }

  void respond(Response response) {
    if (request.has(RequestField.VERSION_ID)) {
      response.add("x-amz-version-id", S3Request.NULL_VERSION);
    }
    commonHeaders.addTo(response, commonHeaders.nextRequestId());
    exchange.respond(response);
  }
}
