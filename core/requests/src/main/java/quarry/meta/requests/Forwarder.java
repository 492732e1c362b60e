package quarry.meta.requests;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * For callers that cannot find the leader themselves. Their writes go through the client library,
 * and so are retried across a failover and take effect once.
 *
 * <p>Such a caller has no session, and often retries unseen on another node. So each write gets a
 * {@code decide_by}, and is called unknown only once it can no longer be decided. Safe on any
 * thread.
 */
public final class Forwarder implements RequestHandler {
  /** How long a forwarded write may take, a failover included. */
  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Reply STOPPING = Replies.unavailable("this node is stopping");

  private final RequestHandler local;
  private final RequestHandler client;
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  // Guarded by this.
  private int unanswered;
  private boolean stopping;

  /**
   * @param client sends a request through the client library
   */
  public Forwarder(RequestHandler local, RequestHandler client) {
    this.local = local;
    this.client = client;
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (request.hasAdmin()) {
      client.handle(request, done);
    } else if (!request.hasWrite()) {
      local.handle(request, done);
    } else if (admit()) {
      client.handle(
          request.toBuilder().setDecideBy(LeaderTime.getDefaultInstance()).build(),
          reply -> {
            try {
              done.accept(reply);
            } finally {
              onAnswered();
            }
          });
    } else {
      done.accept(STOPPING);
    }
  }

  /**
   * Refuses further writes, and completes once the others are answered, within {@link #TIMEOUT}.
   * Closing the client any sooner would call them unknown while they could still be decided.
   */
  public synchronized CompletableFuture<Boolean> stop() {
    stopping = true;
    completeIfStopped();
    return stopped;
  }

  private synchronized boolean admit() {
    unanswered += stopping ? 0 : 1;
    return !stopping;
  }

  private synchronized void onAnswered() {
    unanswered--;
    completeIfStopped();
  }

  private void completeIfStopped() {
    if (stopping && unanswered == 0) {
      stopped.complete(true);
    }
  }
}
