package quarry.meta.requests;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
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
  /** How long a write is awaited once it has been forwarded, a failover included. */
  public static final Duration TIMEOUT = Limits.HTTP_WRITE_TIME;

  private static final Reply STOPPING = Replies.unavailable("this node is stopping");

  private static final Reply NO_TIME_LEFT = Replies.unavailable("the request has run out of time");

  private static final Reply LEFT_BEHIND =
      Replies.unavailable("this node belongs to another history than the leader does");

  /** Sends a request through the client library. */
  public interface Client {
    void send(Request request, Duration timeout, BooleanSupplier hasGone, Consumer<Reply> done);
  }

  private final RequestHandler local;
  private final LongSupplier historyId;
  private final Client client;
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  /** Once a write is decided, the client has a session that means nothing in another history. */
  private volatile long writtenHistoryId;

  // Guarded by this.
  private int unanswered;
  private boolean stopping;

  /** Takes the id of the history that this node holds, which is 0 while it has none. */
  public Forwarder(RequestHandler local, LongSupplier historyId, Client client) {
    this.historyId = historyId;
    this.local = local;
    this.client = client;
  }

  @Override
  public void handle(Call call) {
    Request request = call.request();
    if (!call.operation().isChange()) {
      local.handle(call);
    } else if (spentNanos(request) >= TIMEOUT.toNanos()) {
      call.finish(NO_TIME_LEFT);
    } else if (request.hasAdmin()) {
      Duration left = TIMEOUT.minusNanos(spentNanos(request));
      send(withoutAge(request), left, call::hasCallerGone, call::finish);
    } else {
      reserveReply(call);
    }
  }

  /**
   * The records that a write displaces come back through this node, and cannot be refused once it
   * has taken effect. A single one is charged to the request, so that it never queues behind reads.
   * A batch whose worst case would not fit waits until it has all the room for large replies.
   */
  private void reserveReply(Call call) {
    long bytes = call.replyBytes();
    if (bytes > Limits.FULL_RECORD_BYTES) {
      call.awaitRoom(this::forward);
      return;
    }
    Reply refusal = call.hold(bytes);
    if (refusal == null) {
      forward(call);
    } else {
      call.finish(refusal);
    }
  }

  private void forward(Call call) {
    Request request = call.request();
    if (admit()) {
      send(
          countedFromArrival(request),
          TIMEOUT.plusNanos(spentNanos(request)),
          call::hasCallerGone,
          reply -> {
            try {
              // A leader of 0.5.0 gives this cause with the code INTERNAL.
              call.finish(reply.getCause() == Cause.REPEATED ? Replies.AMBIGUOUS_RETRY : reply);
            } finally {
              onAnswered();
            }
          });
    } else {
      call.finish(STOPPING);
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

  /**
   * A request that names no history is meant for this node's. If it names another, only this node
   * can tell which of the two is behind.
   */
  private void send(
      Request request, Duration timeout, BooleanSupplier hasGone, Consumer<Reply> done) {
    long own = writtenHistoryId != 0 ? writtenHistoryId : historyId.getAsLong();
    long named = request.getHistoryId();
    if (own == 0) {
      client.send(request, timeout, hasGone, done);
      return;
    } else if (named != 0 && named != own) {
      if (named == historyId.getAsLong()) {
        done.accept(LEFT_BEHIND);
      } else {
        local.handle(Call.of(request, done));
      }
      return;
    }
    client.send(
        request.toBuilder().setHistoryId(own).build(),
        timeout,
        hasGone,
        reply -> {
          if (reply.getError() == ErrorCode.OK || reply.getIndex() != 0) {
            writtenHistoryId = own;
            done.accept(reply.toBuilder().setHistoryId(own).build());
          } else {
            boolean isLeftBehind =
                reply.getError() == ErrorCode.WRONG_CLUSTER
                    && named == 0
                    && request.getClusterId().isEmpty();
            done.accept(isLeftBehind ? LEFT_BEHIND : reply);
          }
        });
  }

  /** A front end says how old the request is in its {@code decide_by}. */
  private static long spentNanos(Request request) {
    return request.getDecideBy().getNanos();
  }

  private static Request withoutAge(Request request) {
    return request.toBuilder().setDecideBy(request.getDecideBy().toBuilder().clearNanos()).build();
  }

  /** The client takes the bound from the call's start, so the longer wait does not move it. */
  private static Request countedFromArrival(Request write) {
    long arrival = write.getDecideBy().getClock() - spentNanos(write);
    return write.toBuilder().setDecideBy(LeaderTime.newBuilder().setClock(arrival)).build();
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
