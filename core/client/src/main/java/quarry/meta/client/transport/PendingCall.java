package quarry.meta.client.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.Call;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A call on its way from a caller's thread to an event loop, and its result on the way back. */
public abstract class PendingCall<T> extends Call {
  /** A request counts once more against the in-flight bound for each this many bytes. */
  private static final int BYTES_PER_WEIGHT = 4096;

  @SuppressWarnings("rawtypes")
  private static final AtomicIntegerFieldUpdater<PendingCall> CLAIMS =
      AtomicIntegerFieldUpdater.newUpdater(PendingCall.class, "claims");

  private volatile int claims;
  private volatile boolean isAbandoned;

  final int bytes;
  final int weight;
  final long startNanos = System.nanoTime();
  final long deadlineNanos;
  private final long countedFromNanos;
  private final boolean expires;
  @Nullable IoThread lane;

  // The neighbours among its lane's unfinished calls.
  @Nullable PendingCall<?> older;
  @Nullable PendingCall<?> newer;

  /**
   * Null once the dispatcher has finished with the call. An attempt that a hedge has overtaken can
   * keep the call for seconds more, and must not keep a result of megabytes with it.
   */
  @Nullable PendingResult<T> result = new PendingResult<>(this);

  protected PendingCall(Request request, long timeoutNanos, @Nullable String node, boolean retry) {
    super(request, timeoutNanos, node, retry);
    this.bytes = request.getSerializedSize();
    this.weight = 1 + bytes / BYTES_PER_WEIGHT;
    // A pause between a forwarding node's look at its clock and this call must count.
    long measuredAt = request.getDecideBy().getClock();
    this.deadlineNanos = (measuredAt != 0 ? measuredAt : startNanos) + timeoutNanos;
    this.countedFromNanos = deadlineNanos - timeoutNanos;
    // A forwarded write brings a bound of its own.
    this.expires = request.hasWrite() && !request.hasDecideBy();
  }

  /** Turns the final reply into the caller's result, or throws the caller's exception. */
  protected abstract T decode(Reply reply, String address) throws InvalidProtocolBufferException;

  @Override
  protected final long startedAt(long submittedAt) {
    return countedFromNanos;
  }

  @Override
  protected final boolean expires() {
    return expires;
  }

  @Override
  protected final void complete(Reply reply, String address) {
    PendingResult<T> future = result;
    IoThread from = lane;
    if (from == null) {
      deliver(future, reply, address);
      return;
    }
    from.unlink(this);
    if (isRead()) {
      from.onReadAnswered(reply.getBody().size());
    }
    result = null;
    Runnable delivery =
        () -> {
          from.release(this);
          deliver(future, reply, address);
        };
    if (future != null && future.isAwaited()) {
      delivery.run();
    } else {
      from.deliver(delivery);
    }
  }

  /**
   * True for the first thread that asks, which then owns the call. So one that is withdrawn from
   * its lane's inbox is never sent.
   */
  boolean claim() {
    return CLAIMS.compareAndSet(this, 0, 1);
  }

  boolean isClaimed() {
    return claims != 0;
  }

  @Override
  protected final boolean hasEnded() {
    return isAbandoned;
  }

  /** Ends a call that no dispatcher has, or will have. */
  void refuse(String why) {
    deliver(result, Replies.unavailable(why), "");
  }

  /** Ends a call, from any thread, that a dispatcher has but is not seeing to. */
  void abandon(String why) {
    isAbandoned = true;
    deliver(result, isRead() ? Replies.unavailable(why) : outcomeUnknown(why), "");
  }

  boolean isDelivered() {
    CompletableFuture<T> future = result;
    return future == null || future.isDone();
  }

  /** Even running out of memory must end the call, or its caller would wait for ever. */
  private void deliver(@Nullable CompletableFuture<T> future, Reply reply, String address) {
    if (future == null) {
      return;
    }
    try {
      future.complete(decode(reply, address));
    } catch (Throwable e) {
      future.completeExceptionally(e);
    }
  }
}
