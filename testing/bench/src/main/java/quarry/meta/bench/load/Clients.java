package quarry.meta.bench.load;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.NodeAddress;

/** Public clients that share nothing: one for the writers, and one or many for the readers. */
public final class Clients implements AutoCloseable {
  private static final int READER_SESSIONS = 1000;
  private static final int WRITER_SESSIONS = 100;

  /** Half a second of the highest rates. Past it, the client's refusals count as failures. */
  private static final int READS_IN_FLIGHT = 1 << 19;

  /** Leaves a thread room for the bursts. More threads than needed mean more, smaller packets. */
  private static final int STATS_PER_THREAD = 125_000;

  private static final int MAX_DEFAULT_THREADS = 12;

  private final QuarryClient writing;
  private final List<QuarryClient> reading;
  private final List<String> readNodes;

  /**
   * Opens at least {@code connections} for reads, spread over the nodes that serve them.
   *
   * @param maxListeners how many of those nodes each I/O thread reads from
   */
  public Clients(QuarryClient.Builder cluster, int connections, int maxListeners, int ioThreads) {
    this(
        cluster,
        1,
        nodes ->
            cluster
                .ioThreads(ioThreads)
                .maxListeners(maxListeners)
                .connectionsPerNode(Math.ceilDiv(connections, Math.clamp(nodes, 1, maxListeners)))
                .maxInFlight(READS_IN_FLIGHT)
                .build());
  }

  /** Shares the reads among clients with default settings. Each connects for its first read. */
  public Clients(QuarryClient.Builder cluster, int readers) {
    this(cluster, readers, _ -> cluster.build());
  }

  private Clients(QuarryClient.Builder cluster, int readers, IntFunction<QuarryClient> forNodes) {
    writing = cluster.build();
    var directory = writing.admin().directory();
    List<NodeAddress> serving =
        directory.getListenersCount() > 0
            ? directory.getListenersList()
            : directory.getVotersList();
    readNodes = serving.stream().map(NodeAddress::getAddress).toList();
    reading = Stream.generate(() -> forNodes.apply(serving.size())).limit(readers).toList();
  }

  /** How many I/O threads to use on this machine for a rate of reads. */
  public static int threadsFor(Workload workload, int readsPerSecond) {
    int most =
        Math.clamp(Runtime.getRuntime().availableProcessors() * 2 / 3, 1, MAX_DEFAULT_THREADS);
    return Math.clamp(
        (long) Math.ceil(readsPerSecond * workload.costInStats() / STATS_PER_THREAD), 1, most);
  }

  public Sessions sessions() {
    return new Sessions(
        reading.stream()
            .flatMap(each -> sessions(each, Math.ceilDiv(READER_SESSIONS, reading.size())).stream())
            .toList(),
        sessions(writing, WRITER_SESSIONS),
        readNodes,
        reading.getFirst().historyId());
  }

  @Override
  public void close() {
    try (var closers = Executors.newVirtualThreadPerTaskExecutor()) {
      reading.forEach(client -> closers.execute(client::close));
    }
    writing.close();
  }

  private static List<Sender> sessions(QuarryClient client, int count) {
    return Stream.generate(() -> handler(client.newSession().async())).limit(count).toList();
  }

  private static Sender handler(AsyncSession session) {
    return (request, done) -> session.send(request).thenAccept(done);
  }
}
