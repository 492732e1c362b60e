package quarry.meta.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.OutdatedCaller;

@Command(
    description =
        "Raise the cluster's format level, once every node runs this release. It cannot be undone.")
final class UpgradeCommand extends ClientCommand {
  @Option(
      names = "--refuse-old-callers",
      description = "Go ahead although nodes have seen callers that the new level will refuse.")
  boolean refuseOldCallers;

  @Override
  int run(QuarryClient client) throws IOException {
    ClusterReport report = new Survey(client.admin()).take(cluster.seeds());
    if (report.authority().getFormatLevel() < FormatLevel.NEWEST) {
      List<String> unmet = unmetPreconditions(report);
      if (!unmet.isEmpty()) {
        unmet.forEach(output.err()::println);
        output.err().println("The format level was not raised.");
        return ExitCode.SOFTWARE;
      }
    }
    client.admin().upgrade();
    output.print(
        () -> "The cluster is at format level " + FormatLevel.NEWEST,
        () -> Output.object().put("formatLevel", FormatLevel.NEWEST));
    return ExitCode.OK;
  }

  /**
   * Each precondition returns the lines that say what the operator must do, or none if it is met.
   * The leader itself refuses while a voter is down or a node runs an older release.
   */
  private List<String> unmetPreconditions(ClusterReport report) {
    return Stream.of(noOldCallers(report)).flatMap(List::stream).toList();
  }

  private List<String> noOldCallers(ClusterReport report) {
    Map<String, Long> secondsAgo = new TreeMap<>();
    for (Survey.Node node : report.nodes()) {
      if (node.status() != null) {
        for (OutdatedCaller seen : node.status().getOutdatedCallersList()) {
          String caller = seen.getCaller() + " " + seen.getReason();
          secondsAgo.merge(caller, seen.getSecondsAgo(), Math::min);
        }
      }
    }
    if (refuseOldCallers || secondsAgo.isEmpty()) {
      return List.of();
    }
    return Stream.of(
            Stream.of("Format level " + FormatLevel.NEWEST + " will refuse these callers:"),
            secondsAgo.entrySet().stream()
                .map(
                    seen -> "  %s (last seen %,d s ago)".formatted(seen.getKey(), seen.getValue())),
            Stream.of("Once they are mended or may fail, run this with --refuse-old-callers."))
        .flatMap(lines -> lines)
        .toList();
  }
}
