package quarry.meta.faults.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.Commands;

/**
 * Copies the live SQLite database as the manual says. A turn later, when the log has moved on, it
 * runs a second mirror on the copy, and records the periods that this closes.
 */
final class MirrorCopies implements Chore {
  private static final Duration RUN_LIMIT = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(250);

  private final Desk desk;
  private final PeriodReader periods;
  private @Nullable Path copy;

  MirrorCopies(Desk desk, PeriodReader periods) {
    this.desk = desk;
    this.periods = periods;
  }

  @Override
  public void turn(boolean isLast) throws IOException, InterruptedException {
    try {
      if (copy != null) {
        runMirror(copy, isLast);
      }
      if (!isLast && periods.hasSeenAny()) {
        copy = desk.clear("mirror").resolve("copy.db");
        try (Connection live = ViewReader.connect(desk.database());
            PreparedStatement vacuum = live.prepareStatement("VACUUM INTO ?")) {
          vacuum.setString(1, copy.toString());
          vacuum.execute();
        }
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private void runMirror(Path database, boolean isLast)
      throws IOException, InterruptedException, SQLException {
    Recorder recorder = desk.recorder();
    long startUs = recorder.nowUs();
    long index = recorder.highestIndex();
    List<String> command =
        Commands.small(
            "ledgerview",
            "run",
            "--database=" + database,
            "--archive=" + desk.archive(),
            desk.seeds());
    ChildProcess mirror = new ChildProcess("mirror", command, desk.folder().resolve("mirror.log"));
    Thread reaper = new Thread(mirror::kill);
    Runtime.getRuntime().addShutdownHook(reaper);
    try (PeriodReader reader = periods.in(database.toString())) {
      Patience.Examination behind =
          () ->
              reader.peekAfter(Long.MAX_VALUE).call().index() >= index
                  ? List.of()
                  : List.of("a mirror on an old copy is short of index " + index);
      if (isLast) {
        Patience.await(recorder, behind);
      }
      while (!behind.problems().isEmpty()
          && recorder.nowUs() - startUs < RUN_LIMIT.toNanos() / 1000) {
        Thread.sleep(POLL);
      }
      String problem = mirror.isAlive() ? "" : "it ended by itself; see " + mirror.log();
      recorder.record(new Event.Audit("a mirror on an old copy", problem));
      mirror.kill();
      Event.Periods read = reader.peekAfter(0);
      Call call =
          new Call(
              "mirror", "", startUs, recorder.nowUs(), read.call().outcome(), read.call().index());
      recorder.record(new Event.ClosedAgain(call, read.periods()));
    } finally {
      mirror.kill();
      Runtime.getRuntime().removeShutdownHook(reaper);
    }
  }
}
