package quarry.meta.ledgerview.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;

/** Leaves a request in the database, which the running mirror carries out, and watches it. */
@Command(
    name = "rebuild",
    description = {
      "Have the running mirror build a view afresh and swap it in.",
      "The old rows stay readable, and keep following, until then."
    },
    mixinStandardHelpOptions = true)
final class RebuildCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final int POLLS_PER_REPORT = 8;

  /** Half a minute without a commit means that no mirror is at work. */
  private static final int IDLE_POLLS = 120;

  @Mixin private DatabaseOption database;
  @Mixin private Output output;

  @Parameters(paramLabel = "VIEW", description = "A view that `ledgerview status` lists.")
  private String view;

  @Option(names = "--no-wait", description = "Return as soon as the request is stored.")
  private boolean noWait;

  @Override
  public Integer call() throws InterruptedException {
    Generation old = state().newest();
    if (old == null) {
      throw new IllegalStateException(view + " has no generation to rebuild");
    }
    try (Database writer = new Database(database.dialect())) {
      writer.startBuild(view, old.definition());
    }
    ViewStatus status = status(noWait ? state() : awaitBuild());
    output.print(
        status,
        noWait
            ? "The rebuild of %s is requested".formatted(view)
            : "Rebuilt %s; it is at index %d".formatted(view, status.index()));
    return 0;
  }

  private ViewState awaitBuild() throws InterruptedException {
    ViewState state = state();
    int idlePolls = 0;
    for (int poll = 1; state.building() != null; poll++) {
      Generation before = state.building();
      if (poll % POLLS_PER_REPORT == 0) {
        output.progress("Scanned " + status(state).describeBuild());
      }
      Thread.sleep(POLL);
      state = state();
      idlePolls = before.equals(state.building()) ? idlePolls + 1 : 0;
      if (idlePolls == IDLE_POLLS) {
        throw new IllegalStateException(
            "no mirror is building " + view + "; the request stays for `ledgerview run`");
      }
    }
    return state;
  }

  private ViewStatus status(ViewState state) {
    return ViewStatus.of(view, state, System.currentTimeMillis());
  }

  private ViewState state() {
    try (DatabaseSnapshot snapshot = database.snapshot()) {
      ViewState state = snapshot.states().get(view);
      if (state == null) {
        throw new IllegalArgumentException(
            "the database has no view called " + view + ", only " + snapshot.states().keySet());
      }
      return state;
    }
  }
}
