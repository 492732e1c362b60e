package quarry.meta.protocol;

import java.util.function.Consumer;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** The one entry point behind every front end. It validates, so front ends only translate. */
public interface RequestHandler {
  /**
   * Starts a request without blocking. Called on the connection's event loop.
   *
   * @param done called exactly once, within a bounded time, on any thread; the reply's id is unset
   */
  void handle(Request request, Consumer<Reply> done);
}
