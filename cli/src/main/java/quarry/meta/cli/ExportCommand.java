package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchivedNamespace;
import quarry.meta.archive.SharedLocations;
import quarry.meta.client.QuarryClient;
import quarry.meta.files.Presence;
import quarry.meta.transfer.Exporter;

@Command(
    sortOptions = false,
    description = "Write every bucket and object, at one log index, in a form that 'import' reads.")
final class ExportCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Parameters(paramLabel = "FILE", description = "*.jsonl, or *.jsonl.gz to compress it.")
  private Path file;

  @Option(names = "--force", description = "Replace the file if it exists.")
  private boolean force;

  @Mixin private PastOptions past;

  @Option(names = "--bucket", paramLabel = "B", description = "With --archive: only this bucket.")
  private @Nullable String bucket;

  @Option(
      names = "--deleted",
      description =
          "With --bucket: only the objects that were deleted after --time or --index, and not"
              + " written since.")
  private boolean deleted;

  @Option(
      names = "--until",
      paramLabel = "T",
      converter = PastOptions.TimeConverter.class,
      description = "With --deleted: only deletes up to this time.")
  private @Nullable Instant until;

  @Option(
      names = "--by",
      paramLabel = "NAME",
      description = "With --deleted: only this credential's deletes.")
  private @Nullable String by;

  @Option(
      names = "--across-gaps",
      description =
          "With --deleted: confirm that none of those keys or their locations was written during a"
              + " later gap of the archive.")
  private boolean acrossGaps;

  @Option(
      names = "--shared-locations",
      paramLabel = "skip|keep",
      description =
          "With --deleted: what to do with an object whose location another key has too. By default"
              + " the export refuses.")
  private SharedLocations shared = SharedLocations.REFUSE;

  @Mixin private ClientOptions cluster;
  @Mixin private Output output;

  private long leftOut;

  @Override
  public Integer call() throws IOException {
    if (!file.toString().matches("(?is).*\\.(jsonl|ndjson)(\\.gz)?")) {
      throw new IllegalArgumentException("An export is JSON Lines; name it *.jsonl or *.jsonl.gz");
    } else if (Presence.exists(file) && !force) {
      throw new IllegalArgumentException(file + " exists; --force replaces it");
    }
    Optional<Archive> archive = past.open("--dir", "--seeds");
    if (bucket != null && archive.isEmpty()) {
      throw new IllegalArgumentException("--bucket needs --archive");
    } else if (deleted && (bucket == null || !past.namesPoint())) {
      throw new IllegalArgumentException("--deleted needs --bucket, and --time or --index");
    } else if (!deleted && (until != null || by != null || acrossGaps)) {
      throw new IllegalArgumentException("--until, --by and --across-gaps need --deleted");
    } else if (!deleted && shared != SharedLocations.REFUSE) {
      throw new IllegalArgumentException("--shared-locations needs --deleted");
    }
    Exporter.Result result;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      result = archive.isPresent() ? fromArchive(archive.get(), progress) : fromCluster(progress);
    }
    output.print(
        () ->
            String.format(
                Locale.ROOT,
                "Exported %,d objects %sin %,d buckets at index %d%s",
                result.objects(),
                result.oldVersions() == 0
                    ? ""
                    : String.format(
                        Locale.ROOT,
                        "and %,d old versions or delete markers ",
                        result.oldVersions()),
                result.buckets(),
                result.index(),
                leftOut == 0
                    ? ""
                    : String.format(Locale.ROOT, "; left out %,d with shared locations", leftOut)),
        () -> {
          ObjectNode json =
              Output.object()
                  .put("index", result.index())
                  .put("buckets", result.buckets())
                  .put("objects", result.objects());
          if (result.oldVersions() > 0) {
            json.put("oldVersions", result.oldVersions());
          }
          return deleted ? json.put("leftOut", leftOut) : json;
        });
    return ExitCode.OK;
  }

  private Exporter.Result fromCluster(ProgressBar progress) throws IOException {
    try (QuarryClient client = cluster.builder(TIMEOUT).build()) {
      return Exporter.export(ClientCommand.reached(client), file, force, progress);
    }
  }

  private Exporter.Result fromArchive(Archive archive, ProgressBar progress) throws IOException {
    try (ArchivedNamespace namespace = replay(archive, progress)) {
      return Exporter.export(namespace, file, force, progress);
    }
  }

  private ArchivedNamespace replay(Archive archive, ProgressBar progress) throws IOException {
    long index = past.indexIn(archive);
    Path beside = file.toAbsolutePath().resolveSibling(".").toRealPath();
    if (bucket == null) {
      return archive.namespaceAt(index, beside);
    } else if (!deleted) {
      return archive.bucketAt(index, bucket, beside);
    }
    long last = until == null ? archive.end().index() : archive.indexAtMoment(until.toEpochMilli());
    return archive.deletedBetween(
        index, last, bucket, by, acrossGaps, shared, why -> leaveOut(why, progress), beside);
  }

  private void leaveOut(String why, ProgressBar progress) {
    leftOut++;
    progress.onNotice("Left out: " + why);
  }
}
