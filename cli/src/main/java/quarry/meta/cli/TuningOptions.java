package quarry.meta.cli;

import picocli.CommandLine.Option;
import quarry.meta.launcher.SizeConverter;
import quarry.meta.server.NodeConfig;

/** The options that become a node's {@code tuning}. Zero selects the node's default. */
final class TuningOptions {
  @Option(
      names = "--log-retention",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "Log to keep for replicas and readers that fall behind. Default: 512MiB, and a tenth of"
              + " the free disk for up to a day.")
  private long logRetention;

  @Option(
      names = "--max-lag-ms",
      paramLabel = "MS",
      description = "Refuse every read when staler than this. Default: 2000.")
  private long maxLagMs;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "Memory outside the heap. A listener keeps its store's pages there, and a voter its"
              + " write buffers. Default: 3/4 of what the JVM leaves, up to 64 GiB.")
  private long memory;

  @Option(
      names = "--snapshot-rate",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "The most to send each second to replicas that are catching up. Default: as much as"
              + " does not slow this node's reads or commits.")
  private long snapshotRate;

  @Option(names = "--max-children", paramLabel = "N", description = "Listeners to feed, at most.")
  private int maxChildren;

  NodeConfig.Tuning tuning() {
    if (maxLagMs < 0 || maxChildren < 0) {
      throw new IllegalArgumentException("--max-lag-ms and --max-children cannot be negative");
    }
    return new NodeConfig.Tuning(logRetention, maxLagMs, memory, snapshotRate, maxChildren, 0);
  }
}
