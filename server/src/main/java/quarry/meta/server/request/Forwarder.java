package quarry.meta.server.request;

import java.util.function.Consumer;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * For callers that cannot find the leader themselves. Their writes go through the client library,
 * and so are retried across a failover and take effect once.
 */
public final class Forwarder implements RequestHandler {
  private final RequestHandler local;
  private final QuarryClient leader;

  public Forwarder(RequestHandler local, QuarryClient leader) {
    this.local = local;
    this.leader = leader;
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (request.hasWrite() || request.hasAdmin()) {
      leader.send(request).thenAccept(done);
    } else {
      local.handle(request, done);
    }
  }
}
