package quarry.meta.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import quarry.meta.faults.check.Report;
import quarry.meta.faults.history.History;

/** Checks a history that was recorded earlier. */
@Command(name = "check", description = "Check a recorded history again.")
final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "HISTORY")
  private Path history;

  @Override
  public Integer call() throws IOException {
    return check(history, spec.commandLine().getOut());
  }

  /** Prints the verdicts, and returns the exit code. */
  static int check(Path history, PrintWriter out) throws IOException {
    out.println("Checking " + history);
    Report report = new Report(History.in(history));
    report.print(out);
    return report.passed() ? 0 : 1;
  }
}
