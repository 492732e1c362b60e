package quarry.meta.simulation.scale;

import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.wire.NodeInfo;

/** Starts a crowd of empty one-core listeners on the model, and times their filling. */
public final class FillStudy {
  private static final String USAGE =
      "usage: FillStudy LISTENERS MILLIONS_OF_KEYS SEND_NANOS_A_BYTE RECEIVE_NANOS_A_BYTE"
          + " FIRST_CONTACT_MS SEED none|deaths|slow_disks|slow_links|source_dies|source_crawls"
          + "|half_cores|fitful|fitful_beside_large|full_half_cores|pauses|cold_replay";

  private static final long LIMIT_NANOS = 900 * SECONDS;
  private static final int PACE_MILLIS = 10;
  private static final long CRAWL_BYTES_PER_SECOND = 3_000_000;

  /** With the feed and the checks, a third of a core. See journal/a-thousand-listeners.md. */
  private static final long DEAR_WRITE_NANOS = 14_000;

  /** The logs' retention lasts 16 s. */
  private static final long PAUSE_NANOS = 25 * SECONDS;

  private static final long COLD_NANOS = 80 * SECONDS;

  /** How many listeners serve before a crowd with half cores comes. */
  private static final int SERVING = 12;

  /** A fault of listeners strikes one in this many. */
  private static final int STRUCK = 20;

  /** What happens once the first listener has copied a quarter of the store. */
  enum Fault {
    NONE,
    /** Listeners lose power. */
    DEATHS,
    /** Listeners write what they receive at a crawl. */
    SLOW_DISKS,
    /** Listeners send checkpoints at a crawl. */
    SLOW_LINKS,
    /** The voter that has sent the most loses power. */
    SOURCE_DIES,
    /** That voter sends at a crawl. */
    SOURCE_CRAWLS,
    /** From the start, every listener has half a core, and a few are serving already. */
    HALF_CORES,
    /** A few listeners serve already. Every listener sends and writes at a crawl now and then. */
    FITFUL,
    /** The same, but those that serve have no pace, and so each makes its own checkpoint. */
    FITFUL_BESIDE_LARGE,
    /** Like half cores, but following the writes takes most of what a listener has. */
    FULL_HALF_CORES,
    /** Listeners stop for longer than any log's retention lasts. */
    PAUSES,
    /** After its copy, every listener falls further behind, by over twice the retention. */
    COLD_REPLAY
  }

  /**
   * What a run measured. The times are until listeners serve, and leave out those with slow disks.
   *
   * @param conversions how many nodes converted tables
   * @param copies the bytes that an average newcomer received, as a multiple of its store
   * @param outageSeconds how long those that served before the crowd came did not, together
   * @param copiesByServing what they sent together, as a multiple of the store
   * @param secondsBelowNewcomers how long they were fed by listeners that had no store, together
   */
  record Result(
      double medianSeconds,
      double lastSeconds,
      long conversions,
      double copies,
      long outageSeconds,
      double copiesByServing,
      long secondsBelowNewcomers) {}

  private final ModelCluster cluster;
  private final StoreSize store;
  private final List<ModelNode> excused = new ArrayList<>();
  private List<ModelNode> serving = List.of();
  private long outageSeconds;
  private long secondsBelowNewcomers;

  FillStudy(int listeners, StoreSize store, int firstContactMillis, long seed) {
    Model model = new Model(listeners, 6, 4, 4000, 105, 1, PACE_MILLIS, firstContactMillis);
    this.cluster = new ModelCluster(model, store, seed);
    this.store = store;
  }

  public static void main(String[] args) {
    if (args.length != 7) {
      throw new IllegalArgumentException(USAGE);
    }
    int[] n = List.of(args).subList(0, 6).stream().mapToInt(Integer::parseInt).toArray();
    FillStudy study = new FillStudy(n[0], StoreSize.of(n[1] * 1_000_000L, n[2], n[3]), n[4], n[5]);
    study.printProgress();
    Result result = study.run(Fault.valueOf(args[6].toUpperCase(Locale.ROOT)));
    System.out.println(String.join(" ", args) + ": " + result);
  }

  /** A run with a thousand listeners takes many minutes. */
  private void printProgress() {
    long[] copied = cluster.listeners().stream().mapToLong(FillStudy::received).sorted().toArray();
    if (copied.length > 0) {
      System.out.printf(
          "at %d s listeners have from %d to %d MB, and the median %d; voters have sent %s;"
              + " %d serve%n",
          cluster.world().now() / SECONDS,
          copied[0] / 1_000_000,
          copied[copied.length - 1] / 1_000_000,
          copied[copied.length / 2] / 1_000_000,
          cluster.voters().stream()
              .map(v -> counters(v).checkpointBytesSent() / 1_000_000)
              .toList(),
          cluster.listeners().stream().filter(node -> node.replica().gate().isServing()).count());
    }
    cluster.world().after(5 * SECONDS, this::printProgress);
  }

  Result run(Fault fault) {
    if (fault == Fault.HALF_CORES) {
      startBesideServing(ModelNode::shareCore);
    } else if (fault == Fault.FULL_HALF_CORES) {
      startBesideServing(
          node -> {
            node.halveCore();
            node.state().setApplyNanosPerWrite(DEAR_WRITE_NANOS);
          });
    } else if (fault == Fault.FITFUL || fault == Fault.FITFUL_BESIDE_LARGE) {
      startFitfully(fault == Fault.FITFUL ? PACE_MILLIS : 0);
    } else {
      cluster.startListenersBehindTheLog(LIMIT_NANOS);
    }
    long start = cluster.world().now();
    cluster.runUntil(
        () -> cluster.listeners().stream().anyMatch(node -> 4 * received(node) > store.runBytes()),
        LIMIT_NANOS);
    inject(fault);
    List<ModelNode> waiting = new ArrayList<>(cluster.listeners());
    waiting.removeAll(excused);
    long median = runUntilOnly(waiting.size() / 2, waiting) - start;
    long last = runUntilOnly(0, waiting) - start;
    return new Result(
        (double) median / SECONDS,
        (double) last / SECONDS,
        conversions(cluster.voters()) + conversions(cluster.listeners()),
        cluster.listeners().stream()
                .filter(node -> !serving.contains(node))
                .mapToLong(FillStudy::received)
                .average()
                .orElseThrow()
            / store.runBytes(),
        outageSeconds,
        serving.stream().mapToDouble(node -> counters(node).checkpointBytesSent()).sum()
            / store.runBytes(),
        secondsBelowNewcomers);
  }

  private void startServing(int paceMillis) {
    serving = cluster.startListeners(SERVING, 4, paceMillis);
    excused.addAll(serving);
    cluster.runUntilAllServe(LIMIT_NANOS);
  }

  private void startFitfully(int servingPaceMillis) {
    startServing(servingPaceMillis);
    cluster.startListenersBehindTheLog(LIMIT_NANOS);
    RandomGenerator random = cluster.world().dice().fork();
    cluster.listeners().forEach(node -> alternate(node, false, random));
    countOutages();
  }

  private void alternate(ModelNode node, boolean isSlow, RandomGenerator random) {
    long bytesPerSecond = isSlow ? CRAWL_BYTES_PER_SECOND : 100 * CRAWL_BYTES_PER_SECOND;
    node.state().limitReads(bytesPerSecond);
    node.state().limitWrites(bytesPerSecond);
    long nanos = (long) (random.nextExponential() * (isSlow ? 4 : 8) * SECONDS);
    cluster.world().after(nanos, () -> alternate(node, !isSlow, random));
  }

  private void startBesideServing(Consumer<ModelNode> slow) {
    startServing(PACE_MILLIS);
    serving.forEach(slow);
    cluster.startListenersBehindTheLog(LIMIT_NANOS);
    cluster.listeners().stream().skip(SERVING).forEach(slow);
    countOutages();
  }

  private void countOutages() {
    outageSeconds += serving.stream().filter(node -> !node.replica().gate().isServing()).count();
    List<String> filling =
        cluster.listeners().stream()
            .map(node -> node.replica().status().self())
            .filter(NodeInfo::getCatchingUp)
            .map(NodeInfo::getId)
            .toList();
    secondsBelowNewcomers +=
        serving.stream()
            .filter(node -> filling.contains(node.replica().status().self().getParentId()))
            .count();
    cluster.world().after(SECONDS, this::countOutages);
  }

  /** Returns the time at which at most so many of the listeners have yet to serve. */
  private long runUntilOnly(int left, List<ModelNode> waiting) {
    cluster.runUntil(
        () -> {
          waiting.removeIf(node -> node.replica().gate().isServing());
          return waiting.size() <= left;
        },
        LIMIT_NANOS);
    return cluster.world().now();
  }

  private void inject(Fault fault) {
    switch (fault) {
      case NONE, HALF_CORES, FULL_HALF_CORES, FITFUL, FITFUL_BESIDE_LARGE -> {}
      case PAUSES -> strike(node -> node.pause(PAUSE_NANOS));
      case COLD_REPLAY ->
          cluster.listeners().forEach(node -> node.state().startColdFor(COLD_NANOS));
      case DEATHS -> strike(node -> node.kill(true));
      case SLOW_DISKS -> {
        strike(node -> node.state().limitWrites(CRAWL_BYTES_PER_SECOND));
        strike(excused::add);
      }
      case SLOW_LINKS -> strike(node -> node.state().limitReads(CRAWL_BYTES_PER_SECOND));
      case SOURCE_DIES -> busiestVoter().kill(true);
      case SOURCE_CRAWLS -> busiestVoter().state().limitReads(CRAWL_BYTES_PER_SECOND);
    }
  }

  private void strike(Consumer<ModelNode> fault) {
    List<ModelNode> listeners = cluster.listeners();
    for (int i = STRUCK / 4; i < listeners.size(); i += STRUCK) {
      fault.accept(listeners.get(i));
    }
  }

  private ModelNode busiestVoter() {
    return cluster.voters().stream()
        .max(Comparator.comparingLong(voter -> counters(voter).checkpointBytesSent()))
        .orElseThrow();
  }

  private static long conversions(List<ModelNode> nodes) {
    return nodes.stream().filter(node -> node.state().hasConverted()).count();
  }

  private static long received(ModelNode node) {
    return node.state().writtenBytes();
  }

  private static ReplicaStatus.Counters counters(ModelNode node) {
    return node.replica().status().counters();
  }
}
