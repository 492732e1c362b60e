package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOptions;
import quarry.meta.archive.Archiver;
import quarry.meta.archive.Verification;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.DurationConverter;
import quarry.meta.remote.Location;

@Command(
    sortOptions = false,
    description = {
      "Follow the log into a folder or an S3 bucket until stopped. Waits for a cluster that is"
          + " down.",
      "'export', 'backup' and 'restore' read any point of it with --archive."
    })
final class ArchiveCommand implements Callable<Integer> {
  /** Within this, the client waits its full 15 s for a node that may have the next entry. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Parameters(
      paramLabel = "ARCHIVE",
      description = "A folder, or s3://BUCKET/PREFIX: missing, empty, or this cluster's archive.")
  private Location location;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How far back it reaches. Default: as last given, or 62d.")
  private @Nullable Duration retention;

  @Option(
      names = "--base-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How often to copy the whole namespace. Default: as last given, or 1d.")
  private @Nullable Duration baseInterval;

  @Option(names = "--status", description = "Only print what it holds, with no cluster.")
  private boolean status;

  @Option(
      names = "--verify",
      description =
          "Only read and replay all of it, with no cluster. Exits with 1 unless it can give"
              + " every moment.")
  private boolean verify;

  @Mixin private ScratchOption scratch;
  @Mixin private MetricsOptions metrics;
  @Mixin private ClientOptions cluster;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ArchiveOptions options = new ArchiveOptions(retention, baseInterval);
    if (!status && !verify) {
      follow(options);
      return ExitCode.OK;
    } else if (!options.equals(ArchiveOptions.UNCHANGED)) {
      throw new IllegalArgumentException("--status and --verify change nothing in an archive");
    }
    Archive archive = Archive.open(location);
    if (verify) {
      return verify(archive);
    }
    output.print(() -> ArchiveText.describe(archive), () -> ArchiveText.toJson(archive));
    return ExitCode.OK;
  }

  private void follow(ArchiveOptions options) throws IOException, InterruptedException {
    try (StopSignal stop = new StopSignal(() -> {});
        QuarryClient client = cluster.builder(TIMEOUT).ioThreads(1).build();
        Archiver archiver = open(client, options);
        Closeable _ = metrics.serve(new ArchiveMetrics(archiver, location)::serve)) {
      if (archiver.archive().isEmpty() && cluster.seedsWithHistory().historyId() == 0) {
        long history = SeedPoll.await(cluster, stop::isReceived);
        if (history == 0) {
          return;
        }
        client.keepToHistory(history);
      }
      archiver.run(stop::isReceived);
    }
  }

  private Archiver open(QuarryClient client, ArchiveOptions options) throws IOException {
    return switch (location) {
      case Location.Local folder -> Archiver.open(folder.path(), client, options);
      case Location.Remote prefix -> Archiver.open(prefix, scratch.folder(), client, options);
    };
  }

  private int verify(Archive archive) throws IOException {
    List<String> problems = Verification.run(archive, scratch.folder(), output.err()::println);
    boolean whole =
        problems.isEmpty()
            && archive.gaps().isEmpty()
            && archive.baseFor(archive.end().index()).isPresent();
    String lack = archive.gaps().isEmpty() ? "it has no base yet" : "it has a gap";
    String verdict =
        whole
            ? "The archive is whole."
            : problems.isEmpty()
                ? "Nothing is damaged, but " + lack + "."
                : String.join("\n", problems);
    output.print(
        () -> ArchiveText.describe(archive) + "\n" + verdict,
        () -> {
          ObjectNode json = ArchiveText.toJson(archive).put("whole", whole);
          problems.forEach(json.putArray("problems")::add);
          return json;
        });
    return whole ? ExitCode.OK : ExitCode.FAILED;
  }
}
