package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryException;
import quarry.meta.files.Presence;
import quarry.meta.files.WholeFile;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.ErrorCode;

/** {@code quarry-meta seeds}. */
@Command(
    sortOptions = false,
    description = {
      "Print the seeds to give every program: the cluster's history, and its voters.",
      "A program with these seeds acts on no other history, whatever answers at the addresses."
    })
final class SeedsCommand implements Callable<Integer> {
  private static final String VARIABLE = "QUARRY_META_SEEDS=";

  @Option(
      names = "--write",
      paramLabel = "FILE",
      description =
          "Also write them as an environment file, for a shell or systemd. One that names another"
              + " history is not replaced.")
  private @Nullable Path file;

  @Mixin private ClientOptions cluster;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Seeds seeds = SeedPoll.decide(cluster, cluster.timeoutOr(ClientCommand.TIMEOUT));
    requireSameHistory("The seeds name", cluster.seedsWithHistory(), seeds);
    if (file != null) {
      if (Presence.exists(file)) {
        requireSameHistory(file + " names", read(file), seeds);
      }
      WholeFile.ORDINARY.writeText(file, VARIABLE + seeds + "\n");
    }
    output.print(
        seeds::toString,
        () ->
            Output.object()
                .put("seeds", seeds.toString())
                .put("historyId", Seeds.formatHistory(seeds.historyId())));
    return ExitCode.OK;
  }

  private static Seeds read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    if (lines.size() != 1 || !lines.getFirst().startsWith(VARIABLE)) {
      throw new IllegalArgumentException(file + " holds more than seeds, so it was not replaced");
    }
    return Seeds.parse(List.of(lines.getFirst().substring(VARIABLE.length()).split(",")));
  }

  private static void requireSameHistory(String whoNames, Seeds earlier, Seeds found) {
    if (earlier.historyId() != 0 && earlier.historyId() != found.historyId()) {
      throw QuarryException.of(
          Replies.error(
              ErrorCode.WRONG_CLUSTER,
              ("%s history %s, but the cluster has %s. Remove the old name only if you meant to"
                      + " create or restore the voters again")
                  .formatted(
                      whoNames,
                      Seeds.formatHistory(earlier.historyId()),
                      Seeds.formatHistory(found.historyId()))));
    }
  }
}
