package peers.harness;

import static peers.harness.Cluster.NODES;
import static peers.harness.Cluster.REPLICAS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import peers.harness.Peer.Mode;

/**
 * One run of one system: start a cluster, preload, warm up, measure writes, then reads under
 * writes, then kill the leader.
 */
public final class Bench {
  private static final double STEP_SECONDS = setting("STEP_SECONDS", "5");
  private static final double WARM_UP_SECONDS = setting("WARM_UP_SECONDS", "18");
  private static final double WRITE_RATE = setting("WRITE_RATE", "20000");

  /**
   * So large that a paced stream is held back only by a system that has already failed the step.
   */
  private static final int OPEN_WINDOW = 16_384;

  /** The shares of the peak that the search tries, in order, until one passes. */
  private static final double[] SHARES = {0.9, 0.75, 0.6, 0.45, 0.3, 0.15, 0.05};

  private static final double FAILOVER_SECONDS = 6;

  private final Peer peer;
  private final Mode mode;
  private final Cluster cluster;
  private final Workload workload;

  private Bench(Peer peer, Cluster cluster) {
    this.peer = peer;
    this.cluster = cluster;
    mode = peer.mode();
    workload = new Workload(peer);
  }

  /** Measures a system, keeping its data in an empty folder, and ends this JVM. */
  public static void runAndExit(Peer peer, Path dir) {
    try {
      new Bench(peer, new Cluster(dir)).run();
      System.exit(0);
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private void run() throws Exception {
    peer.start(cluster);
    Load preload = new Load(workload.preload(), 0, 2048, 60, Workload.KEYS).join();
    if (preload.micros.getTotalCount() != Workload.KEYS) {
      throw new IllegalStateException("the preload did not finish");
    }
    long term = peer.term();
    step("warm-up", Pace.window(4096), null, WARM_UP_SECONDS / 3);
    step("warm-up", Pace.rate(WRITE_RATE), Pace.window(512), WARM_UP_SECONDS);
    measureWrites();
    measureReads();
    if (term >= 0) {
      Score.ELECTIONS_UNDER_LOAD.print((double) (peer.term() - term));
    }
    killLeader();
    Score.WRONG_OR_STALE.print((double) (workload.wrong.sum() + workload.stale.sum()));
  }

  private void measureWrites() throws Exception {
    double peak = 0;
    for (int window : new int[] {512, 4096, 16_384}) {
      Step step = step("writes, window " + window, Pace.window(window), null, STEP_SECONDS);
      peak = Math.max(peak, step.writes().perSecond());
    }
    Score.PEAK_WRITES.print(peak);
  }

  private void measureReads() throws Exception {
    Step narrow = readStep("reads, window 1024", Pace.window(1024));
    Step wide = readStep("reads, window 8192", Pace.window(8192));
    Step peak = narrow.reads().perSecond() > wide.reads().perSecond() ? narrow : wide;
    Score.PEAK_READS.print(peak.reads().perSecond());
    Score.READS_PER_CPU_SECOND.print(peak.readsPerReplicaCpuSecond());

    // Descend from the peak until a rate passes, then try halfway back to the last that failed.
    List<Step> held = new ArrayList<>();
    double failedRate = peak.reads().perSecond();
    for (double share : SHARES) {
      double rate = share * peak.reads().perSecond();
      tryRate(rate, held);
      if (bestWithin(10, held) > 0) {
        tryRate((rate + failedRate) / 2, held);
        break;
      }
      failedRate = rate;
    }
    Score.READS_WITHIN_10_MS.print(bestWithin(10, held));
    Score.READS_WITHIN_12_MS.print(bestWithin(12, held));
  }

  /** Keeps the step if it held both rates without a failure. */
  private void tryRate(double rate, List<Step> held) throws Exception {
    Step step = readStep("reads, paced " + Math.round(rate), Pace.rate(rate / REPLICAS));
    if (step.reads().perSecond() >= 0.98 * rate
        && step.writes().perSecond() >= 0.98 * WRITE_RATE
        && step.reads().failed() + step.writes().failed() == 0) {
      held.add(step);
    }
  }

  private static double bestWithin(double p99Ms, List<Step> steps) {
    return steps.stream()
        .map(Step::reads)
        .filter(reads -> reads.p99Ms() <= p99Ms)
        .mapToDouble(Step.Side::perSecond)
        .max()
        .orElse(0);
  }

  private Step readStep(String name, Pace eachReplica) throws Exception {
    return step(name, Pace.rate(WRITE_RATE), eachReplica, STEP_SECONDS);
  }

  /** Runs writes, and reads unless their pace is null. */
  private Step step(String name, Pace writePace, Pace readPace, double seconds) throws Exception {
    int leader = peer.leader();
    double[] before = cpuSeconds();
    Load writer = writePace.start(workload.write(), seconds);
    List<Load> readers = readPace == null ? List.of() : readers(readPace, seconds);
    Thread.sleep((long) (seconds * 1000));
    double[] cores = cpuSeconds();
    for (int i = 0; i < cores.length; i++) {
      cores[i] = (cores[i] - before[i]) / seconds;
    }
    Step step = new Step(Step.Side.of(readers), Step.Side.of(List.of(writer)), cores, leader);
    System.out.println("  " + name + ": " + step);
    awaitReplicas();
    return step;
  }

  /** Lets the replicas catch up, so that one step's backlog does not count against the next. */
  private void awaitReplicas() throws InterruptedException {
    for (int replica = 0; replica < REPLICAS; replica++) {
      Load.Operation read = workload.read(replica, Mode.FRESH);
      Cluster.await("a replica", () -> new Load(read, 0, 1, 1, 1).join().failed() == 0);
    }
  }

  private void killLeader() throws Exception {
    int leader = peer.leader();
    Load writes = new Load(workload.write(), 1000, Integer.MAX_VALUE, FAILOVER_SECONDS);
    List<Load> readers = readers(new Pace(900.0 / REPLICAS, Integer.MAX_VALUE), FAILOVER_SECONDS);
    Thread.sleep(1000);
    cluster.kill(leader);
    double readGap = 0;
    for (Load reader : readers) {
      readGap = Math.max(readGap, reader.join().gapSeconds());
    }
    Score.WRITE_GAP_MS.print(1000 * writes.join().gapSeconds());
    Score.READ_GAP_MS.print(1000 * readGap);
  }

  private List<Load> readers(Pace eachReplica, double seconds) {
    List<Load> readers = new ArrayList<>();
    for (int replica = 0; replica < REPLICAS; replica++) {
      readers.add(eachReplica.start(workload.read(replica, mode), seconds));
    }
    return readers;
  }

  /** CPU time of every node, then of this process. */
  private double[] cpuSeconds() {
    double[] seconds = new double[NODES + 1];
    for (int i = 0; i < NODES; i++) {
      seconds[i] = cluster.cpuSeconds(i);
    }
    seconds[NODES] = Cluster.cpuSeconds(ProcessHandle.current());
    return seconds;
  }

  private static double setting(String name, String fallback) {
    return Double.parseDouble(Cluster.env(name, fallback));
  }

  /** A rate of 0 means as fast as the window allows. */
  private record Pace(double rate, int window) {
    static Pace rate(double rate) {
      return new Pace(rate, OPEN_WINDOW);
    }

    static Pace window(int window) {
      return new Pace(0, window);
    }

    Load start(Load.Operation operation, double seconds) {
      return new Load(operation, rate, window, seconds);
    }
  }
}
