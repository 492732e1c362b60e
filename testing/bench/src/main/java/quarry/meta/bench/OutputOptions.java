package quarry.meta.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.bench.report.Report;
import quarry.meta.bench.report.Result;

/** How to present a result. */
final class OutputOptions {
  @Option(names = "--json", description = "End with the figures as one line of JSON.")
  boolean json;

  @Option(names = "--timeline", paramLabel = "FILE", description = "Save each second as CSV.")
  @Nullable Path timeline;

  /** Returns the exit code. */
  int present(Result result, PrintWriter out) throws IOException {
    Report report = new Report(result);
    report.printTable(out);
    if (json) {
      out.println(report.json());
      out.flush();
    }
    if (timeline != null) {
      report.writeTimeline(timeline);
    }
    return result.allWrong() == 0 ? 0 : 1;
  }
}
