package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.server.backup.BackupInfo;
import quarry.meta.server.backup.BackupWriter;

@Command(
    description = "Copy the namespace, at one log index, from a listener into a checksummed file.")
final class BackupCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "Must not exist yet.")
  private Path file;

  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    BackupInfo info;
    try (Snapshot snapshot = reached(client).snapshot();
        ProgressBar progress = new ProgressBar(output.err())) {
      double total = Math.max(1, snapshot.estimatedObjects());
      info = BackupWriter.write(snapshot, file, done -> progress.onProgress(done / total, done));
    }
    print(output, "Backed up", info);
    return ExitCode.OK;
  }

  static void print(Output output, String done, BackupInfo info) {
    output.print(
        () ->
            String.format(
                Locale.ROOT,
                "%s %,d objects in %,d buckets, of cluster %s at index %d",
                done,
                info.objects(),
                info.buckets(),
                info.clusterId(),
                info.index()),
        () ->
            Output.object()
                .put("clusterId", info.clusterId())
                .put("index", info.index())
                .put("buckets", info.buckets())
                .put("objects", info.objects()));
  }
}
