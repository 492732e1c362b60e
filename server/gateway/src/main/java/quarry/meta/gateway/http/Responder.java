package quarry.meta.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.function.Predicate;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** What answering one HTTP request takes, on a node or in a store. See {@link Exchange}. */
public interface Responder {
  HttpRequest head();

  void call(Request request, Exchange.Continuation then, Predicate<Reply> onError);

  default void call(Request request, Exchange.Continuation then) {
    call(request, then, _ -> false);
  }

  /**
   * Pays for a write before it is sent, since its outcome cannot be refused afterwards.
   *
   * @param heldBytes what the request has become, besides its text
   * @param responseBytes the most that the response will take
   * @throws Refusal if there is no room
   */
  default void expect(long heldBytes, long responseBytes) {}

  void respond(Response response);

  int maxResponseBytes();

  long index();

  void setIndex(long reflected);
}
