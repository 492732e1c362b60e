package quarry.meta.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import quarry.meta.ledgerview.host.ViewStatus;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;

/** Shows what the mirror last recorded. Needs neither the cluster nor a running mirror. */
@Command(name = "status", description = "Show each view's index, lag and rebuild progress.")
final class LedgerviewStatusCommand extends LedgerviewSubcommand {

  record Status(String clusterId, List<ViewStatus> views) {}

  @Override
  public Integer call() throws IOException {
    try (DatabaseSnapshot snapshot = readDatabase()) {
      long nowMs = System.currentTimeMillis();
      List<ViewStatus> views = new ArrayList<>();
      snapshot.states().forEach((name, state) -> views.add(ViewStatus.of(name, state, nowMs)));
      Table table = new Table().row("VIEW", "STATE", "INDEX", "LAG (ENTRIES)", "LAG (MS)", "BUILD");
      for (ViewStatus v : views) {
        table.row(v.view(), v.state(), v.index(), v.lagEntries(), v.lagMs(), v.describeBuild());
      }
      print(new Status(snapshot.clusterId(), views), table.toString());
    }
    return ExitCode.OK;
  }
}
