package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.ClusterIdentity;
import quarry.meta.client.routing.RoutingOptions;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

/** A client's event loops, and the choice between them. Thread-safe. */
public final class IoThreads implements AutoCloseable {
  /** Room in a frame for the id and the write id, which are added later. */
  private static final int ENVELOPE_BYTES = 64;

  private static final ThreadLocal<ReadTurn> TURNS =
      ThreadLocal.withInitial(() -> new ReadTurn(Thread.currentThread().getId()));

  private final ClusterIdentity identity;
  private final IoThread[] lanes;
  private final Watchdog watchdog;
  private final AtomicBoolean closed = new AtomicBoolean();

  /**
   * Starts no connection yet.
   *
   * @param options the settings of each lane
   */
  public IoThreads(
      RoutingOptions options,
      ClusterIdentity identity,
      int threads,
      int maxInFlight,
      @Nullable Supplier<SslContext> tls) {
    this.identity = identity;
    Targets targets = new Targets(SharedThreads.HELPERS, tls);
    List<SharedThreads.Loop> loops = SharedThreads.acquire(threads);
    Runnable survey =
        new NettyNetwork(loops.get(0).events, targets, List.of()).surveyOf(options.seeds());
    int capacity = Math.max(1, maxInFlight / threads);
    lanes =
        loops.stream()
            .map(loop -> new IoThread(loop, options, identity, targets, survey, capacity))
            .toArray(IoThread[]::new);
    watchdog = new Watchdog(List.of(lanes));
    if (tls instanceof NodeTrust trust && trust.guardsOtherLinks()) {
      lanes[0].keepSurveying();
    }
  }

  public ClusterIdentity identity() {
    return identity;
  }

  /** Starts the call without blocking. */
  public <T> PendingResult<T> start(PendingCall<T> call) {
    PendingResult<T> result = Objects.requireNonNull(call.result);
    if (closed.get()) {
      call.refuse(IoThread.CLOSED);
    } else if (call.bytes > Limits.REQUEST_BYTES - ENVELOPE_BYTES) {
      String message = "The request has " + call.bytes + " bytes; the limit is 16 MiB";
      call.complete(Replies.error(ErrorCode.INVALID_ARGUMENT, message), "");
    } else if (!offer(call)) {
      call.refuse("The client has too many calls in flight; try again when some have finished");
    } else {
      watchdog.onCall();
    }
    return result;
  }

  private boolean offer(PendingCall<?> call) {
    int first = lanes.length == 1 ? 0 : preferredLane(call);
    for (int i = 0; i < lanes.length; i++) {
      if (lanes[(first + i) % lanes.length].offer(call)) {
        return true;
      }
    }
    return false;
  }

  private int preferredLane(PendingCall<?> call) {
    int current = currentLane();
    if (current >= 0) {
      return current;
    }
    if (!call.isRead()) {
      return Math.floorMod(Thread.currentThread().getId(), lanes.length);
    }
    return TURNS.get().next(lanes);
  }

  private int currentLane() {
    for (int i = 0; i < lanes.length; i++) {
      if (lanes[i].isCurrentThread()) {
        return i;
      }
    }
    return -1;
  }

  /** Whether waiting on this thread would keep replies from being read. */
  public boolean isEventLoop() {
    return currentLane() >= 0;
  }

  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    CompletableFuture<?>[] ends =
        Arrays.stream(lanes).map(IoThread::close).toArray(CompletableFuture<?>[]::new);
    watchdog.onClosed();
    if (!isEventLoop()) {
      // A callback may keep a loop from ending its calls.
      CompletableFuture.allOf(ends)
          .completeOnTimeout(null, Watchdog.CLOSE_WAIT_NANOS, NANOSECONDS)
          .join();
    }
  }
}
