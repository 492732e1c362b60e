package quarry.meta.cli;

import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.launcher.NewNodesOptions;
import quarry.meta.storage.BulkLoad;
import quarry.meta.transfer.FileLoad;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;

@Command(
    sortOptions = false,
    description = {
      "Create a new cluster from files that 'import' reads, many times faster than it.",
      "Rows that are bad, or that conflict, are reported and left out. The exit code is then 2 if"
          + " any is bad, and otherwise 4."
    })
final class LoadCommand implements Callable<Integer> {
  @Mixin private InputOptions input;
  @Mixin private ImportResult result;
  @Mixin private NewNodesOptions nodes;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description =
          "When the files were written, for buckets and rows that have no time. --config needs it,"
              + " unless a manifest gives it.")
  private @Nullable Instant asOf;

  @Option(
      names = "--storage-class",
      paramLabel = "NAME",
      split = ",",
      description = "Classes that rows may name, besides S3's.")
  private Set<String> classes = new HashSet<>();

  @Option(
      names = "--max-bad-rows",
      paramLabel = "N",
      description = "Create nothing past this many. Default: ${DEFAULT-VALUE}.")
  private long maxBadRows = ImportOptions.DEFAULT_MAX_BAD_ROWS;

  @Mixin private ScratchOption scratch;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    ImportOptions options = input.toOptions(false, false, maxBadRows).withAge(asOf, false);
    // Voters that are filled by separate runs must not each take their own time.
    Instant fallback = nodes.hasConfig() ? null : Instant.now();
    ImportReport report;
    long digest;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      FileLoad files =
          new FileLoad(input.files, options, classes, fallback, scratch.folder(), progress);
      digest = nodes.load(files, BulkLoad.Sharing.COPIES).digest();
      report = files.report();
    }
    String hex = HexFormat.of().toHexDigits(digest);
    return result.print(report, describe(report, hex), Output.object().put("digest", hex), output);
  }

  private static String describe(ImportReport report, String digest) {
    return String.format(
        Locale.ROOT,
        "Loaded %,d objects, with digest %s; %,d rows were delete markers, %,d superseded,"
            + " %,d unsettled, %,d bad",
        report.written(),
        digest,
        report.unchanged(),
        report.superseded(),
        report.unsettled(),
        report.bad());
  }
}
