package quarry.meta.bench.lone;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quarry.meta.bench.load.Sender;

/** The threads that send lone reads, with their connections spread evenly over the endpoints. */
public final class LoneReaders implements AutoCloseable {
  /** With this many cores for each thread, the threads poll their sockets and never sleep. */
  private static final int CORES_FOR_POLLING = 3;

  private static final Duration LONGEST_OPENING = Duration.ofSeconds(60);

  /** Opening ends early after this long without a new connection. */
  private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(5);

  private final EventLoopGroup loops;
  private final List<LoneConnections> groups = new ArrayList<>();
  private final int connections;

  /** Begins to open at least this many connections. */
  public LoneReaders(
      List<Endpoint> endpoints, Supplier<Dialect> dialect, int connections, int threads) {
    loops =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory("lone-reads", true),
            NioIoHandler.newFactory(SelectorProvider.provider(), waiting(threads)));
    int each = Math.ceilDiv(Math.max(connections, endpoints.size()), threads);
    this.connections = each * threads;
    for (int thread = 0; thread < threads; thread++) {
      List<Endpoint> own =
          IntStream.range(thread * each, (thread + 1) * each)
              .mapToObj(connection -> endpoints.get(connection % endpoints.size()))
              .toList();
      groups.add(new LoneConnections(loops.next(), own, dialect.get()));
    }
  }

  /** On loopback, a node's own core would pay for waking a sleeping thread with each reply. */
  private static SelectStrategyFactory waiting(int threads) {
    return Runtime.getRuntime().availableProcessors() < CORES_FOR_POLLING * threads
        ? DefaultSelectStrategyFactory.INSTANCE
        : () -> (selectNow, _) -> selectNow.get();
  }

  /** Waits while connections are opening, and says how many are open. */
  public String awaitOpen() throws InterruptedException {
    Instant began = Instant.now();
    Instant grew = began;
    int open = 0;
    while (open < connections
        && Instant.now().isBefore(began.plus(LONGEST_OPENING))
        && Instant.now().isBefore(grew.plus(LONGEST_STANDSTILL))) {
      Thread.sleep(20);
      int now = groups.stream().mapToInt(LoneConnections::opened).sum();
      grew = now > open ? Instant.now() : grew;
      open = now;
    }
    return "%,d of %,d connections are open".formatted(open, connections)
        + (open < connections ? "; the last error was " + groups.getFirst().lastProblem() : "");
  }

  public List<Sender> senders() {
    return List.copyOf(groups);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
