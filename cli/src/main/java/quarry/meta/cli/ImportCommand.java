package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.ImportChanges;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;

@Command(
    description = {
      "Load objects from S3 Inventory, CSV with a header, or JSON Lines.",
      "If it stops, the same command resumes. Rows that are bad, or that differ from a stored"
          + " object and are not provably newer or older, or whose key may have been deleted since,"
          + " are reported and left out. The exit code is then 2 if any is bad, and otherwise 4."
    })
final class ImportCommand extends ClientCommand {
  @Mixin private InputOptions input;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description =
          "When the store began to write the files, such as 2027-01-06T09:30:00Z. A migration needs"
              + " it, unless a manifest gives it. Of the two, the earlier counts.")
  private @Nullable Instant asOf;

  @Option(
      names = "--overwrite",
      description =
          "Let rows replace or remove whatever is stored, even if it is newer. Implies --revive.")
  private boolean overwrite;

  @Option(
      names = "--revive",
      description =
          "Let rows bring back keys and buckets that were deleted, or may have been. You confirm"
              + " that their data has not been freed.")
  private boolean revive;

  @Option(
      names = "--reclassify",
      description =
          "Let a row change an object's storage class, or give it its first headers, though it has"
              + " the same time or none. You confirm that the files are newer than the records.")
  private boolean reclassify;

  @Option(
      names = "--blobs-kept",
      description =
          "Let rows add and remove locations in buckets that count blobs. You confirm that the"
              + " rows' blobs exist, and that nobody frees one for a change made before the last"
              + " import ends.")
  private boolean blobsKept;

  @Option(
      names = "--writers-stopped",
      description =
          "Let rows add keys and buckets below format level 3. You confirm that nothing else writes"
              + " to their buckets while the import runs.")
  private boolean writersStopped;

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
        input
            .toOptions(overwrite, revive, maxBadRows)
            .withAge(asOf, reclassify)
            .withWritersStopped(writersStopped);
    ImportReport report;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      Importer importer = new Importer(input.files, options, progress);
      try {
        report =
            dryRun ? importer.check(stateDir) : importer.load(reached(client), stateDir, blobsKept);
      } finally {
        noteDone(importer.changes());
      }
    }
    output.print(() -> describe(report), () -> json(report));
    return exitCode(report);
  }

  static int exitCode(ImportReport report) {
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

  static ObjectNode json(ImportReport report) {
    return Output.object()
        .put("written", report.written())
        .put("unchanged", report.unchanged())
        .put("superseded", report.superseded())
        .put("bad", report.bad())
        .put("removed", report.removed())
        .put("unsettled", report.unsettled());
  }
}
