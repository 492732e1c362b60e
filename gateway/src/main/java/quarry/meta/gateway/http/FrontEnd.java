package quarry.meta.gateway.http;

import io.netty.handler.codec.http.FullHttpResponse;

/** One dialect of HTTP. Both methods run on the connection's event loop and must not block. */
public interface FrontEnd {
  /** Answers the exchange exactly once, now or later, or throws a {@link Refusal}. */
  void serve(Exchange exchange);

  /** Writes an error in this dialect. The index is the one it reflects, or 0 if there is none. */
  FullHttpResponse render(Refusal refusal, long index);
}
