package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.Indexed;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Versions;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Texts;

@Command(description = "List buckets, or the keys that begin with a prefix.")
final class ListCommand extends ClientCommand {
  private static final int SIZE_END_COLUMN = 35;

  @Parameters(arity = "0..1", paramLabel = "BUCKET[/PREFIX]", description = "Without it, buckets.")
  private @Nullable String target;

  @Option(
      names = {"-r", "--recursive"},
      description = "List every key, instead of grouping at the delimiter.")
  private boolean recursive;

  @Option(names = "--delimiter", description = "Default: /")
  private @Nullable String delimiter;

  @Option(names = "--start-after", paramLabel = "KEY", description = "Begin behind this key.")
  private String startAfter = "";

  @Option(
      names = "--glob",
      paramLabel = "PATTERN",
      description =
          "Only keys that match as a whole, such as 'logs/day=*/**.{csv,json}'. Implies -r.")
  private @Nullable String glob;

  @Option(
      names = "--modified-since",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description = "Only objects modified at or after a time, such as 2027-01-06T09:30:00Z.")
  private @Nullable Instant modifiedSince;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after this many entries.")
  private long remaining = Long.MAX_VALUE;

  @Option(names = "--pinned", description = "Show one log index throughout, or fail.")
  private boolean pinned;

  @Option(names = "--full-records", description = "With --json, show all that stat would.")
  private boolean fullRecords;

  @Option(
      names = "--versions",
      description = "Also list old versions and delete markers, newest first, with their ids.")
  private boolean versions;

  @Mixin private ReadOptions freshness;

  @Mixin private ObjectModelOption objectModel;
  @Mixin private VersionsOption knowsVersions;

  private long lastSecond = Long.MIN_VALUE;
  private String lastSecondText = "";

  @Override
  int run(QuarryClient client) {
    if (remaining < 1) {
      throw new IllegalArgumentException("--limit must be at least 1");
    } else if (target == null && (glob != null || modifiedSince != null)) {
      throw new IllegalArgumentException("--glob and --modified-since need a bucket");
    } else if (versions && (target == null || glob != null || modifiedSince != null)) {
      throw new IllegalArgumentException(
          "--versions needs a bucket, and takes no --glob or --modified-since");
    }
    Session session = knowsVersions.apply(freshness.apply(client), objectModel);
    try (Snapshot snapshot = pinned ? session.snapshot() : null) {
      if (target == null) {
        printBuckets(
            snapshot == null
                ? session.listBucketsWithIndex("")
                : new Indexed<>(snapshot.index(), snapshot.listBuckets("")));
      } else if (versions) {
        Versions reads = snapshot == null ? session.versions() : snapshot.versions();
        printPages(
            reads.listAll(query(ObjectPath.prefix(target))),
            page ->
                printPage(
                    page.versions().stream().map(ObjectVersion::object).toList(),
                    page.prefixes(),
                    page.index()));
      } else {
        ListQuery query = query(ObjectPath.prefix(target));
        printPages(
            snapshot == null ? session.listAll(query) : snapshot.listAll(query),
            page -> printPage(page.objects(), page.prefixes(), page.index()));
      }
    }
    return ExitCode.OK;
  }

  private ListQuery query(ObjectPath path) {
    ListQuery query = ListQuery.of(path.bucket());
    query = glob == null ? query : query.glob(glob);
    query = modifiedSince == null ? query : query.modifiedSince(modifiedSince);
    String usualDelimiter = glob == null ? "/" : "";
    return (fullRecords ? query.fullRecords() : query)
        .prefix(path.key())
        .delimiter(recursive ? "" : Objects.requireNonNullElse(delimiter, usualDelimiter))
        .startAfter(startAfter)
        .maxKeys((int) Math.min(remaining, Limits.PAGE_KEYS));
  }

  private void printBuckets(Indexed<List<BucketInfo>> buckets) {
    buckets.value().stream()
        .filter(bucket -> bucket.name().compareTo(startAfter) > 0)
        .limit(remaining)
        .forEach(
            bucket ->
                output.print(
                    () -> bucket.created().truncatedTo(ChronoUnit.SECONDS) + "  " + bucket.name(),
                    () -> ObjectJson.of(bucket).put("index", buckets.index())));
  }

  private <T> void printPages(Iterable<T> listing, Consumer<T> printer) {
    for (T page : listing) {
      printer.accept(page);
      if (remaining == 0 || !output.isOpen()) {
        return;
      }
    }
  }

  /** Merges objects and prefixes into the one order that they share. */
  private void printPage(List<ObjectInfo> objects, List<String> prefixes, long index) {
    int object = 0;
    int prefix = 0;
    for (; remaining > 0 && object + prefix < objects.size() + prefixes.size(); remaining--) {
      if (prefix == prefixes.size()
          || (object < objects.size() && isBefore(objects.get(object), prefixes.get(prefix)))) {
        print(objects.get(object++), index);
      } else {
        print(prefixes.get(prefix++), index);
      }
    }
  }

  private static boolean isBefore(ObjectInfo object, String prefix) {
    return ByteString.unsignedLexicographicalComparator()
            .compare(object.record().getKey(), ByteString.copyFromUtf8(prefix))
        < 0;
  }

  private void print(ObjectVersion version, long index) {
    ObjectInfo object = version.object();
    String size = version.isDeleteMarker() ? "DELETED" : Long.toString(object.size());
    String id = "%-18s %s".formatted(version.id(), version.isLatest() ? "*" : " ");
    output.print(
        () -> line(secondOf(object.modified()), size, id + ' ' + object.key()),
        () ->
            ObjectJson.of(object)
                .put("versionId", version.id())
                .put("isLatest", version.isLatest())
                .put("isDeleteMarker", version.isDeleteMarker())
                .put("index", index));
  }

  private void print(ObjectInfo object, long index) {
    if (versions) {
      print(new ObjectVersion(object), index);
      return;
    }
    output.print(
        () -> line(secondOf(object.modified()), Long.toString(object.size()), object.key()),
        () -> ObjectJson.of(object).put("index", index));
  }

  private void print(String prefix, long index) {
    output.print(
        () -> line("", "PRE", prefix),
        () -> Output.object().put("prefix", prefix).put("index", index));
  }

  /** Neighbouring keys are often written together, and printing a time costs more than the rest. */
  private String secondOf(Instant time) {
    if (time.getEpochSecond() != lastSecond) {
      lastSecond = time.getEpochSecond();
      lastSecondText = Instant.ofEpochSecond(lastSecond).toString();
    }
    return lastSecondText;
  }

  /** Pads by hand, since a format string would take most of a long listing's time. */
  private static String line(String time, String size, String key) {
    int gap = Math.max(1, SIZE_END_COLUMN - time.length() - size.length());
    return time + " ".repeat(gap) + size + "  " + Texts.escape(key);
  }
}
