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

  void respond(Response response);

  int maxResponseBytes();

  long index();

  void setIndex(long reflected);
}
