package quarry.meta.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.Objects;
import java.util.function.IntConsumer;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Layout;
import quarry.meta.bench.load.Clients;
import quarry.meta.bench.load.LedgerviewTables;
import quarry.meta.bench.load.Loader;
import quarry.meta.bench.load.Plan;
import quarry.meta.bench.load.Run;
import quarry.meta.bench.load.Sessions;
import quarry.meta.bench.load.Workload;
import quarry.meta.bench.report.Result;
import quarry.meta.bench.report.Totals;
import quarry.meta.client.routing.RoutingOptions;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.LocalCluster;

/** Loads keys into a local cluster with Ledgerview, and runs the mix on it. */
record LocalMix(int keys, int warmUpSeconds, int seconds) {
  private static final int CONNECTIONS = 200;

  // Every process shares this machine, so the rates follow its size, up to Quarry's write rate.
  private static final int READS_PER_CORE = 2500;
  private static final int WRITES_PER_CORE = 625;
  private static final int MAX_CORES = 32;

  Result run(LocalCluster cluster, IntConsumer eachSecond, PrintWriter out)
      throws IOException, SQLException, InterruptedException {
    Plan plan = plan();
    ClusterFile file = cluster.describe();
    String database = Objects.requireNonNull(file.ledgerview()).database();
    try (LedgerviewTables ledgerview = new LedgerviewTables(database);
        Clients clients =
            new Clients(
                cluster.client(),
                CONNECTIONS,
                RoutingOptions.DEFAULT_MAX_LISTENERS,
                Clients.threadsFor(plan.workload(), plan.reads()))) {
      Sessions sessions = clients.sessions();
      Totals loaded =
          new Loader(plan.dataset(), false, sessions, out::println).loadOrAwait(plan.shard());
      return new Run(plan, sessions, ledgerview, out::println).run(loaded, eachSecond);
    }
  }

  private Plan plan() {
    int cores = Math.min(Runtime.getRuntime().availableProcessors(), MAX_CORES);
    return new Plan(
        Workload.MIX,
        new Dataset(Layout.LAKE, keys),
        READS_PER_CORE * cores,
        WRITES_PER_CORE * cores,
        warmUpSeconds,
        seconds,
        new SecureRandom().nextInt(Integer.MAX_VALUE),
        Plan.Shard.ONLY,
        1,
        null,
        null);
  }
}
