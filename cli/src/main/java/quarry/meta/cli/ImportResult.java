package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import picocli.CommandLine.Option;
import quarry.meta.transfer.ImportReport;

/** Prints what became of the rows of an import or a load, and chooses the exit code. */
final class ImportResult {
  @Option(
      names = "--skip-old-versions",
      description = "Exit with 0 though old versions were left out. They are not listed or billed.")
  private boolean skipOldVersions;

  /** Takes the command's own summary and further JSON fields, and returns the exit code. */
  int print(ImportReport report, String summary, ObjectNode more, Output output) {
    output.print(() -> summary + oldVersions(report), () -> json(report).setAll(more));
    boolean lacksVersions = report.oldVersions() > 0 && !skipOldVersions;
    if (lacksVersions) {
      output
          .err()
          .println(
              "Old versions are kept only by 'import', in a bucket that has versioning. If they are"
                  + " not needed, add --skip-old-versions");
    }
    if (report.bad() > 0) {
      return ExitCode.BAD_INPUT;
    }
    return report.unsettled() > 0 || lacksVersions ? ExitCode.CONFLICT : ExitCode.OK;
  }

  private static String oldVersions(ImportReport report) {
    return report.oldVersions() == 0
        ? ""
        : String.format(Locale.ROOT, "; left out %,d old versions", report.oldVersions());
  }

  private static ObjectNode json(ImportReport report) {
    return Output.object()
        .put("written", report.written())
        .put("unchanged", report.unchanged())
        .put("superseded", report.superseded())
        .put("bad", report.bad())
        .put("removed", report.removed())
        .put("unsettled", report.unsettled())
        .put("oldVersions", report.oldVersions());
  }
}
