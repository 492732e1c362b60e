package quarry.meta.client.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("quarry-client", true), NioIoHandler.newFactory());
    ExecutorService helpers =
        Executors.newCachedThreadPool(new DefaultThreadFactory("quarry-client-helper", true));
    Targets targets = new Targets(helpers, tls);
    lanes = new IoThread[threads];
    for (int i = 0; i < threads; i++) {
      lanes[i] =
          new IoThread(
              group.next(), options, identity, targets, Math.max(1, maxInFlight / threads));
    }
    new NettyNetwork(group.next(), targets, List.of()).watchRevocations(options.seeds());
    watchdog = new Watchdog(List.of(lanes), group, helpers);
    helpers.execute(watchdog);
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
    for (IoThread lane : lanes) {
      lane.close();
    }
    watchdog.close();
    if (!isEventLoop()) {
      watchdog.awaitLoops();
    }
  }
}
