package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.Exporter;

@Command(
    description = "Write every bucket and object, at one log index, in a form that 'import' reads.")
final class ExportCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "*.jsonl, or *.jsonl.gz to compress it.")
  private Path file;

  @Option(names = "--force", description = "Replace the file if it exists.")
  private boolean force;

  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    if (!file.toString().matches("(?is).*\\.(jsonl|ndjson)(\\.gz)?")) {
      throw new IllegalArgumentException("An export is JSON Lines; name it *.jsonl or *.jsonl.gz");
    } else if (Files.exists(file) && !force) {
      throw new IllegalArgumentException(file + " exists; --force replaces it");
    }
    Exporter.Result result;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      result = Exporter.export(reached(client), file, progress);
    }
    output.print(
        () ->
            String.format(
                Locale.ROOT,
                "Exported %,d objects in %,d buckets at index %d",
                result.objects(),
                result.buckets(),
                result.index()),
        () ->
            Output.object()
                .put("index", result.index())
                .put("buckets", result.buckets())
                .put("objects", result.objects()));
    return ExitCode.OK;
  }
}
