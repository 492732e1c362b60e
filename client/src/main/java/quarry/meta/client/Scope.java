package quarry.meta.client;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.transport.Exchange;
import quarry.meta.client.transport.Lanes;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A session's position and settings, and the step from a request to a result under them.
 *
 * @param index the highest index that the session has seen; shared by all views of it
 * @param clusterId if not empty, the only cluster that may answer
 * @param maxStalenessMs negative for linearizable reads
 * @param node if not null, the only node that reads go to
 */
record Scope(
    Lanes lanes,
    AtomicLong index,
    String clusterId,
    long timeoutNanos,
    int maxStalenessMs,
    @Nullable String node,
    boolean retry) {

  /** Makes a result from a reply. */
  interface Decoder<T> {
    T decode(Reply reply, String address) throws InvalidProtocolBufferException;
  }

  Scope(Lanes lanes, Duration timeout) {
    this(lanes, new AtomicLong(), "", positiveNanos(timeout), -1, null, true);
  }

  Scope startingAt(String cluster, long start) {
    return new Scope(
        lanes, new AtomicLong(start), cluster, timeoutNanos, maxStalenessMs, node, retry);
  }

  Scope withTimeout(Duration timeout) {
    return new Scope(lanes, index, clusterId, positiveNanos(timeout), maxStalenessMs, node, retry);
  }

  Scope withMaxStalenessMs(int millis) {
    return new Scope(lanes, index, clusterId, timeoutNanos, millis, node, retry);
  }

  Scope at(String address) {
    return new Scope(lanes, index, clusterId, timeoutNanos, maxStalenessMs, address, retry);
  }

  Scope withoutRetries() {
    return new Scope(lanes, index, clusterId, timeoutNanos, maxStalenessMs, node, false);
  }

  Cursor cursorAt(long position) {
    return new Cursor(clusterId.isEmpty() ? lanes.clusterId() : clusterId, position);
  }

  /**
   * Starts a read. A linearizable one reflects all that the session has seen without being told.
   */
  Request.Builder read() {
    Request.Builder request = request();
    if (maxStalenessMs >= 0) {
      request.setMaxStalenessMs(maxStalenessMs).setMinIndex(index.get());
    }
    return request;
  }

  Request.Builder request() {
    Request.Builder request = Request.newBuilder();
    return clusterId.isEmpty() ? request : request.setClusterId(clusterId);
  }

  /** Sends the request; any error code fails the result. */
  <T> CompletableFuture<T> call(Request.Builder request, Decoder<T> decoder) {
    return call(request.build(), decoder, false);
  }

  /** Sends the request; with {@code decodeErrors}, every reply goes to the decoder. */
  <T> CompletableFuture<T> call(Request request, Decoder<T> decoder, boolean decodeErrors) {
    return lanes.start(
        new Exchange<T>(request, timeoutNanos, node, retry) {
          @Override
          protected T decode(Reply reply, String address) throws InvalidProtocolBufferException {
            advanceTo(reply);
            return decoder.decode(decodeErrors ? reply : checked(reply), address);
          }
        });
  }

  static Reply checked(Reply reply) {
    if (reply.getError() != ErrorCode.OK) {
      throw QuarryException.of(reply);
    }
    return reply;
  }

  /** Starts a call and waits for it, which its deadline bounds. An interrupt is kept for later. */
  <T> T await(Supplier<CompletableFuture<T>> call) {
    if (lanes.isEventLoop()) {
      throw new IllegalStateException("A blocking call was made from a callback; use async()");
    }
    try {
      return call.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof QuarryException failure ? failure.withCallersStack() : e;
    }
  }

  private void advanceTo(Reply reply) {
    // Nearly always a plain read, so threads that share a session do not contend.
    if (reply.getIndex() > index.get()) {
      index.accumulateAndGet(reply.getIndex(), Math::max);
    }
  }

  static long positiveNanos(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 365) {
      throw new IllegalArgumentException("A timeout must be above zero, up to a year: " + timeout);
    }
    return timeout.toNanos();
  }
}
