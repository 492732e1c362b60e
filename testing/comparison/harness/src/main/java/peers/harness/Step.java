package peers.harness;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * What one stretch of steady load measured.
 *
 * @param cores CPU seconds per second: for every node, then for the load generator
 * @param leader the leader's node number, or -1
 */
record Step(Side reads, Side writes, double[] cores, int leader) {
  /** The reads, or the writes. */
  record Side(double perSecond, double p50Ms, double p99Ms, long failed) {
    static Side of(Iterable<Load> loads) throws InterruptedException {
      Histogram micros = new Histogram(2);
      double perSecond = 0;
      long failed = 0;
      for (Load load : loads) {
        micros.add(load.join().micros);
        perSecond += load.perSecond();
        failed += load.failed();
      }
      return new Side(
          perSecond,
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          failed);
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, "%.0f/s p50 %.1f p99 %.1f ms, failed %d", perSecond, p50Ms, p99Ms, failed);
    }
  }

  double readsPerReplicaCpuSecond() {
    return reads.perSecond / cores(Cluster.VOTERS, Cluster.NODES);
  }

  private double cores(int from, int to) {
    double sum = 0;
    for (int node = from; node < to; node++) {
      sum += cores[node];
    }
    return sum;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "reads %s | writes %s | cores: leader %.2f voters %.1f replicas %.1f load %.1f",
        reads,
        writes,
        leader < 0 ? Double.NaN : cores[leader],
        cores(0, Cluster.VOTERS),
        cores(Cluster.VOTERS, Cluster.NODES),
        cores[Cluster.NODES]);
  }
}
