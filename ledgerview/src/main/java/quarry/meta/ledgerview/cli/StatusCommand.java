package quarry.meta.ledgerview.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;

/** Shows what the mirror last recorded. Needs neither the cluster nor a running mirror. */
@Command(
    name = "status",
    description = "Show each view's index, lag and rebuild progress.",
    mixinStandardHelpOptions = true)
final class StatusCommand implements Runnable {
  @Mixin private DatabaseOption database;
  @Mixin private Output output;

  record Status(String clusterId, List<ViewStatus> views) {}

  @Override
  public void run() {
    try (DatabaseSnapshot snapshot = database.snapshot()) {
      long nowMs = System.currentTimeMillis();
      List<ViewStatus> views = new ArrayList<>();
      snapshot.states().forEach((name, state) -> views.add(ViewStatus.of(name, state, nowMs)));
      List<List<Object>> rows = new ArrayList<>();
      rows.add(List.of("VIEW", "STATE", "INDEX", "LAG (ENTRIES)", "LAG (MS)", "BUILD"));
      for (ViewStatus v : views) {
        rows.add(
            List.of(v.view(), v.state(), v.index(), v.lagEntries(), v.lagMs(), v.describeBuild()));
      }
      output.print(new Status(snapshot.clusterId(), views), Output.table(rows));
    }
  }
}
