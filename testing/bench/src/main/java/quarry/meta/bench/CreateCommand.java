package quarry.meta.bench;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.load.DatasetRows;
import quarry.meta.bench.load.Workload;
import quarry.meta.launcher.NewNodesOptions;
import quarry.meta.storage.BulkLoad;

/** {@code quarry-meta bench create}. */
@Command(
    name = "create",
    sortOptions = false,
    description = {
      "Create a cluster that already holds the keys, many times faster than a running one loads.",
      "The listeners' store is aged: its upper levels are as full as after long service.",
      "Its nodes share their first files by hard links, so their folders need one file system."
    })
final class CreateCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin NewNodesOptions nodes;

  @Option(names = "--keys", paramLabel = "N", description = "Default: 1000000.")
  long keys = 1_000_000;

  @Option(names = "--workload", paramLabel = "NAME", description = "${COMPLETION-CANDIDATES}.")
  Workload workload = Workload.MIX;

  @Option(names = "--fresh", description = "Do not age the store, which takes one core.")
  boolean fresh;

  @Override
  public Integer call() throws IOException {
    long start = System.nanoTime();
    DatasetRows rows = new DatasetRows(new Dataset(workload.layout(), keys), !fresh);
    nodes.load(rows, BulkLoad.Sharing.HARD_LINKS);
    double seconds = (System.nanoTime() - start) / 1e9;
    command
        .commandLine()
        .getErr()
        .println("Loaded in %.1f s (%,.0f keys/s)".formatted(seconds, keys / seconds));
    return 0;
  }
}
