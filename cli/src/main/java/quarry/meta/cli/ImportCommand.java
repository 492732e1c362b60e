package quarry.meta.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.ImportChanges;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;

@Command(
    description = {
      "Load objects from S3 Inventory, CSV with a header, or JSON Lines.",
      "If it stops, the same command resumes. Rows that are bad, or that differ from a stored"
          + " object and are not provably newer or older, are reported and left out. The exit code"
          + " is then 2 if any is bad, and otherwise 4."
    })
final class ImportCommand extends ClientCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "manifest.json, *.csv or *.jsonl; the last two also as .gz.")
  private List<Path> files;

  @Option(names = "--format", description = "csv, jsonl or inventory. Default: by the file's name.")
  private ImportOptions.@Nullable Format format;

  @Option(names = "--bucket", description = "For rows that name none.")
  private @Nullable String bucket;

  @Option(names = "--encoding", description = "Of files with no byte-order mark. Default: UTF-8.")
  private Charset encoding = UTF_8;

  @Option(names = "--time-zone", paramLabel = "ZONE", description = "For times that name none.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--overwrite",
      description =
          "Let rows replace or remove whatever is stored, even if it is newer. Implies --revive.")
  private boolean overwrite;

  @Option(
      names = "--revive",
      description =
          "Let this cluster's own export bring back keys and buckets that were deleted since. You"
              + " vouch that their data has not been freed.")
  private boolean revive;

  @Option(
      names = "--max-bad-rows",
      paramLabel = "N",
      description = "Stop past this many. Default: ${DEFAULT-VALUE}.")
  private long maxBadRows = ImportOptions.DEFAULT_MAX_BAD_ROWS;

  @Option(
      names = "--state-dir",
      paramLabel = "D",
      description =
          "An existing folder in which to sort the rows and note progress. Default: here.")
  private Path stateDir = Path.of(".");

  @Option(names = "--dry-run", description = "Check every row, without a cluster.")
  private boolean dryRun;

  /** Rides out an election or a stalled disk. */
  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    ImportOptions options =
        new ImportOptions(format, bucket, encoding, timeZone, overwrite, revive, maxBadRows);
    ImportReport report;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      Importer importer = new Importer(files, options, progress);
      try {
        report = dryRun ? importer.check(stateDir) : importer.load(reached(client), stateDir);
      } finally {
        noteDone(importer.changes());
      }
    }
    output.print(() -> describe(report), () -> json(report));
    if (report.bad() > 0) {
      return ExitCode.BAD_INPUT;
    }
    return report.unsettled() > 0 ? ExitCode.CONFLICT : ExitCode.OK;
  }

  private void noteDone(ImportChanges changes) {
    if (changes.isAny()) {
      output.noteDone(
          String.format(
              Locale.ROOT,
              "Stored %,d objects, removed %,d and made %,d buckets. The same command resumes.",
              changes.written(),
              changes.removed(),
              changes.buckets()),
          Output.object()
              .put("written", changes.written())
              .put("removed", changes.removed())
              .put("buckets", changes.buckets()));
    }
  }

  private String describe(ImportReport report) {
    return String.format(
        Locale.ROOT,
        "%s %,d objects%s; %,d rows were already stored, %,d superseded, %,d unsettled, %,d bad",
        dryRun ? "Would import" : "Imported",
        report.written(),
        report.removed() == 0
            ? ""
            : String.format(Locale.ROOT, " and %,d delete markers", report.removed()),
        report.unchanged(),
        report.superseded(),
        report.unsettled(),
        report.bad());
  }

  private static ObjectNode json(ImportReport report) {
    return Output.object()
        .put("written", report.written())
        .put("unchanged", report.unchanged())
        .put("superseded", report.superseded())
        .put("bad", report.bad())
        .put("removed", report.removed())
        .put("unsettled", report.unsettled());
  }
}
