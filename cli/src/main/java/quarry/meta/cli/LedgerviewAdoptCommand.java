package quarry.meta.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.host.Adoption.OldClocks;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.sql.Database;

/** Hands a database on to a restored cluster. No mirror does that by itself. */
@Command(
    name = "adopt",
    description = {
      "Turn the database to a restored cluster, keeping its closed billing periods.",
      "Every view is emptied, for the next `ledgerview run` to build. Stop the mirrors first."
    })
final class LedgerviewAdoptCommand extends LedgerviewSubcommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "CLUSTER_ID",
      description = "The cluster that the database mirrors now, as `ledgerview status` shows it.")
  private String from;

  @Mixin private ServedSince servedSince;

  @Option(
      names = "--old-clocks-were-ahead",
      description =
          "Adopt a cluster that is behind the billed time. Periods are marked as closed early.")
  private boolean wasAhead;

  @Option(names = "--old-clocks-were-right", description = "Make provisional periods exact.")
  private boolean wereRight;

  @Option(
      names = "--old-clocks-were-wrong",
      description = "Mark provisional periods as closed early, for good.")
  private boolean wereWrong;

  record Adopted(String clusterId, boolean changed) {}

  @Override
  int run() throws IOException, InterruptedException {
    if ((wasAhead || wereWrong) && wereRight) {
      throw new IllegalArgumentException("the old clocks cannot have been both wrong and right");
    }
    try (ClientSource source = connectTo(newHistory());
        Database database = new Database(database())) {
      boolean changed =
          Adoption.adopt(database, from, new SourceReader(source), servedSince.millis(), clocks());
      print(
          new Adopted(source.clusterId(), changed),
          changed
              ? "The database now mirrors cluster %s; start `ledgerview run`"
                  .formatted(source.clusterId())
              : "The database mirrors this cluster already; nothing changed");
    }
    return ExitCode.OK;
  }

  private long newHistory() throws IOException, InterruptedException {
    long named = cluster.seedsWithHistory().historyId();
    return named != 0
        ? named
        : SeedPoll.decide(cluster, cluster.timeoutOr(ClientCommand.TIMEOUT)).historyId();
  }

  private OldClocks clocks() {
    if (wasAhead) {
      return OldClocks.AHEAD;
    }
    return wereWrong ? OldClocks.WRONG : wereRight ? OldClocks.RIGHT : OldClocks.UNKNOWN;
  }
}
