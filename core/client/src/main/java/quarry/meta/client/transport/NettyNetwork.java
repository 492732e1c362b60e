package quarry.meta.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.client.routing.Network;
import quarry.meta.protocol.wire.Reply;

/**
 * The connections of one event loop. Requests gather in one buffer per connection, which is flushed
 * behind the tasks already queued: at once for a lone caller, and in large writes under load.
 */
final class NettyNetwork implements Network {
  static final long SURVEY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** No call waits for the survey, so it can outlast a busy node's queue of handshakes. */
  private static final long SURVEY_PATIENCE_MS = 10_000;

  private final EventLoop loop;
  private final Targets targets;
  private final List<String> unheardSeeds;

  /** How many revocations each unheard seed knows. */
  private final Map<String, CompletableFuture<Integer>> counts = new HashMap<>();

  private final FirstGreetings<NettyConnection> firstGreetings;
  private final List<NettyConnection> unflushed = new ArrayList<>();
  private final Runnable flushTask = this::flush;

  NettyNetwork(EventLoop loop, Targets targets, List<String> seeds) {
    this.unheardSeeds = new ArrayList<>(seeds);
    this.loop = loop;
    this.targets = targets;
    this.firstGreetings = new FirstGreetings<>(loop, this::dialUnheardSeeds);
  }

  @Override
  public Connection open(String address, Events events) {
    NettyConnection connection = dial(targets.find(address), events);
    if (firstGreetings.awaits(connection)) {
      unheardSeeds.remove(address);
      // Behind the other first dials, and while they shake hands.
      loop.execute(() -> unheardSeeds.forEach(this::countAt));
    }
    return connection;
  }

  private List<NettyConnection> dialUnheardSeeds() {
    NodeTrust trust = targets.trust();
    return trust == null
        ? List.of()
        : unheardSeeds.stream()
            .map(
                seed ->
                    new GreetingOnly(findIfItKnowsMore(seed, trust), FirstGreetings.PATIENCE_MS)
                        .connection)
            .toList();
  }

  /**
   * Of two lists of revocations the longer includes the other, so a count can spare a handshake.
   */
  private CompletableFuture<Targets.Target> findIfItKnowsMore(String seed, NodeTrust trust) {
    return countAt(seed)
        .thenCompose(
            count ->
                count > trust.revoked().size()
                    ? targets.find(seed)
                    : CompletableFuture.failedFuture(new CancellationException("it has no news")));
  }

  /**
   * Returns a task for each of the client's loops to run whenever it polls. It has this loop ask
   * the seeds for revocations, and needs no timer of its own.
   */
  Runnable surveyOf(List<String> seeds) {
    NodeTrust trust = targets.trust();
    if (trust == null) {
      return () -> {};
    }
    RevocationSurvey survey =
        new RevocationSurvey(
            seeds, targets::addressesBehind, seed -> hear(seed, trust), new SplittableRandom());
    AtomicLong polledAt = new AtomicLong();
    return () -> {
      long now = System.nanoTime();
      long last = polledAt.get();
      // A new client hears its seeds in its first greetings.
      if ((last == 0 || now - last > SURVEY_NANOS)
          && polledAt.compareAndSet(last, now)
          && last != 0) {
        loop.execute(() -> survey.poll(now));
      }
    };
  }

  /** Learns a node's revocations, and says whether it answered. */
  private CompletableFuture<Boolean> hear(String seed, NodeTrust trust) {
    return RevocationProbe.ask(bootstrap(), targets.find(seed))
        .thenComposeAsync(
            count ->
                count > trust.revoked().size()
                    ? new GreetingOnly(targets.find(seed), SURVEY_PATIENCE_MS).greeted
                    : CompletableFuture.completedFuture(true),
            loop);
  }

  private CompletableFuture<Integer> countAt(String seed) {
    return counts.computeIfAbsent(
        seed, unasked -> RevocationProbe.ask(bootstrap(), targets.find(seed)));
  }

  /** A connection that is made for the revocations in a node's greeting. */
  private final class GreetingOnly implements Events {
    final NettyConnection connection;
    final CompletableFuture<Boolean> greeted = new CompletableFuture<>();

    GreetingOnly(CompletableFuture<Targets.Target> target, long patienceMs) {
      connection = dial(target, this);
      loop.schedule(() -> end(false), patienceMs, TimeUnit.MILLISECONDS);
    }

    private void end(boolean wasGreeted) {
      if (greeted.complete(wasGreeted)) {
        connection.close();
      }
    }

    @Override
    public void onOpen(String clusterId, String nodeId) {
      end(true);
    }

    @Override
    public void onReply(long id, Reply reply) {}

    @Override
    public void onClosed(String reason) {
      greeted.complete(false);
    }
  }

  private NettyConnection dial(CompletableFuture<Targets.Target> target, Events events) {
    return new NettyConnection(
        bootstrap(), target, targets, firstGreetings, events, this::flushSoon);
  }

  private Bootstrap bootstrap() {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  @Override
  public void hint(String address, List<String> ips) {
    targets.hint(address, ips);
  }

  @Override
  public List<String> addressesBehind(String seed) {
    return targets.addressesBehind(seed);
  }

  private void flushSoon(NettyConnection connection) {
    if (unflushed.isEmpty()) {
      loop.execute(flushTask);
    }
    unflushed.add(connection);
  }

  private void flush() {
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
  }
}
