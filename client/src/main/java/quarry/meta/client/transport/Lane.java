package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.routing.ClusterIdentity;
import quarry.meta.client.routing.Dispatcher;
import quarry.meta.client.routing.RoutingOptions;

/** One event loop with a dispatcher and connections of its own. Lanes share no changing state. */
final class Lane {
  private final EventLoop loop;
  private final Dispatcher dispatcher;
  private final int capacity;
  private final AtomicInteger admitted = new AtomicInteger();

  // Used only on the loop.
  private @Nullable Future<?> timer;
  private boolean pollingOften;

  Lane(
      EventLoop loop,
      RoutingOptions options,
      ClusterIdentity identity,
      @Nullable Supplier<SslContext> tls,
      int capacity) {
    this.loop = loop;
    this.capacity = capacity;
    NettyNetwork network = new NettyNetwork(loop, tls);
    this.dispatcher =
        new Dispatcher(options, identity, network, System::nanoTime, new SplittableRandom());
  }

  boolean isCurrentThread() {
    return loop.inEventLoop();
  }

  /** Hands the call to the loop, or returns false if the lane is full. Any thread. */
  boolean offer(Exchange<?> call) {
    int before = admitted.getAndAdd(call.weight);
    if (before > 0 && before + call.weight > capacity) {
      admitted.getAndAdd(-call.weight);
      return false;
    }
    call.lane = this;
    try {
      loop.execute(call);
    } catch (RejectedExecutionException e) {
      call.refuse("The client is closed");
    }
    return true;
  }

  void release(Exchange<?> call) {
    admitted.getAndAdd(-call.weight);
  }

  /** On the loop. */
  void submit(Exchange<?> call) {
    dispatcher.submit(call);
    if (!pollingOften) {
      if (timer != null) {
        timer.cancel(false);
      }
      schedule(Dispatcher.BUSY_POLL_NANOS);
    }
  }

  void close() {
    loop.execute(dispatcher::close);
  }

  private void poll() {
    long delayNanos = Dispatcher.BUSY_POLL_NANOS;
    try {
      delayNanos = dispatcher.poll();
    } finally {
      schedule(delayNanos);
    }
  }

  private void schedule(long delayNanos) {
    pollingOften = delayNanos <= Dispatcher.BUSY_POLL_NANOS;
    if (!loop.isShuttingDown()) {
      timer = loop.schedule(this::poll, delayNanos, NANOSECONDS);
    }
  }
}
