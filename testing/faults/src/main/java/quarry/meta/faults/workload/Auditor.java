package quarry.meta.faults.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.archive.Gap;
import quarry.meta.archive.Point;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.History;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Recorder;
import quarry.meta.protocol.wire.ErrorCode;

/** Runs {@code export} in each of its forms, on an archive that is being written, and live. */
final class Auditor implements Actor {
  private final Target target;
  private final Path folder;
  private final Path file;
  private final List<String> buckets;
  private final long bucketsIndex;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final PinWatcher pins;
  private int steps;

  /**
   * @param bucketsIndex one at which the buckets exist
   */
  Auditor(
      Target target,
      Path folder,
      List<String> buckets,
      long bucketsIndex,
      Session session,
      Recorder recorder,
      RandomGenerator random) {
    this.target = target;
    this.folder = folder;
    this.file = folder.resolveSibling("export.jsonl");
    this.buckets = buckets;
    this.bucketsIndex = bucketsIndex;
    this.recorder = recorder;
    this.random = random;
    this.pins = new PinWatcher(folder, session);
  }

  /** Must run for as long as there are faults. */
  PinWatcher pins() {
    return pins;
  }

  @Override
  public void step() {
    Archive archive = open();
    if (archive.bases().isEmpty()) {
      return;
    }
    // Mostly the newest base, whose changes the archiver is appending to.
    Point base =
        random.nextBoolean() ? archive.bases().getLast() : Keyspace.any(archive.bases(), random);
    Point reach = archive.gapAfter(base.index()).map(Gap::from).orElse(archive.end());
    long first = Math.max(base.index(), bucketsIndex);
    if (first > reach.index() || base.timeMs() >= reach.timeMs()) {
      return;
    }
    long index = random.nextLong(first, reach.index() + 1);
    String bucket = Keyspace.any(buckets, random);
    long timeMs = random.nextLong(base.timeMs(), reach.timeMs());
    // An archiver that is catching up has yet to confirm its times. It may dispute none.
    boolean isJudged = timeMs < archive.witnessed().agreedMs();
    export(
        switch (steps++ % 5) {
          case 0 -> new Event.Export.Asked(true, index, null, null, false);
          case 1 ->
              new Event.Export.Asked(
                  true, isJudged ? null : index, isJudged ? timeMs : null, null, false);
          case 2 -> new Event.Export.Asked(true, index, null, bucket, true);
          case 3 -> new Event.Export.Asked(true, index, null, bucket, false);
          default -> new Event.Export.Asked(false, null, null, null, false);
        });
  }

  /**
   * Whether the namespace at this index, or a later one, can be had from the archive, and the
   * archiver has confirmed its times. One that never did would otherwise be asked for no time.
   */
  boolean hasReached(long index) {
    Archive archive = open();
    return archive.end().index() >= index
        && archive.baseFor(archive.end().index()).isPresent()
        && !archive.witnessed().isUnwatchedAt(archive.end().timeMs())
        && !pins.isWaiting();
  }

  /** Exports the end, and has the product verify its archive and views. The cluster is well. */
  void finish() {
    export(new Event.Export.Asked(true, null, null, null, false));
    export(new Event.Export.Asked(false, null, null, null, false));
    Output verified = Output.of(List.of("archive", folder.toString(), "--verify"));
    // Nodes keep seconds of log, and the archiver is away for longer. GapWatcher judges
    // each gap in the entries, and PinWatcher each gap in the bases.
    boolean sound = findsNoDamage(verified);
    recorder.record(new Event.Audit("the archive's bases", String.join("; ", pins.problems())));
    recorder.record(new Event.Audit("archive --verify", sound ? "" : verified.text()));
    String database = target.ledgerview();
    if (database != null) {
      Output views = Output.of(List.of("ledgerview", "verify", "--database", database, seeds()));
      recorder.record(new Event.Audit("ledgerview verify", views.code() == 0 ? "" : views.text()));
    }
  }

  static boolean findsNoDamage(Output verified) {
    return verified.code() == 0
        || verified.text().contains("Nothing is damaged, but it has a gap.");
  }

  private void export(Event.Export.Asked asked) {
    long startUs = recorder.nowUs();
    Map<String, Contents> found = new TreeMap<>();
    // A gap may be made, or filled, while the export runs.
    boolean hadGap = isAcrossGap(asked);
    try {
      Output output = Output.of(arguments(asked));
      long endUs = recorder.nowUs();
      boolean done = output.code() == 0;
      if (!done && output.text().contains("it has a gap") && (hadGap || isAcrossGap(asked))) {
        // Rightly refused: the deletes up to the archive's end are not all known.
        return;
      }
      long index = done ? read(file, asked.bucket(), found) : 0;
      ErrorCode outcome = done ? ErrorCode.OK : ErrorCode.UNAVAILABLE;
      Call call =
          new Call(asked.archived() ? "archive" : "live", "", startUs, endUs, outcome, index);
      recorder.record(new Event.Export(call, asked, found, done ? "" : output.text()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isAcrossGap(Event.Export.Asked asked) {
    return asked.deleted() && open().gapAfter(requireNonNull(asked.index())).isPresent();
  }

  private List<String> arguments(Event.Export.Asked asked) {
    List<String> arguments = new ArrayList<>(List.of("export", file.toString(), "--force"));
    arguments.add(asked.archived() ? "--archive=" + folder : seeds());
    if (asked.index() != null) {
      arguments.add("--index=" + asked.index());
    }
    if (asked.timeMs() != null) {
      arguments.add("--time=" + Instant.ofEpochMilli(asked.timeMs()));
    }
    if (asked.bucket() != null) {
      arguments.add("--bucket=" + asked.bucket());
    }
    if (asked.deleted()) {
      arguments.add("--deleted");
    }
    return arguments;
  }

  /** Fills in what the file has of the run's buckets, and returns its index. */
  long read(Path export, @Nullable String only, Map<String, Contents> found) throws IOException {
    (only == null ? buckets : List.of(only)).forEach(bucket -> found.put(bucket, Contents.EMPTY));
    try (MappingIterator<JsonNode> rows =
        History.JSON.readerFor(JsonNode.class).readValues(export.toFile())) {
      long index = rows.next().required("index").asLong();
      while (rows.hasNext()) {
        JsonNode row = rows.next();
        String bucket = row.path("bucket").asText();
        if (row.has("key") && buckets.contains(bucket)) {
          found.put(bucket, found.getOrDefault(bucket, Contents.EMPTY).with(item(row)));
        }
      }
      return index;
    } finally {
      Files.delete(export);
    }
  }

  private static Item item(JsonNode row) {
    return new Item(
        row.required("key").asText(),
        row.required("etag").asText(),
        row.required("size").asLong(),
        row.path("storageClass").asText("STANDARD"),
        row.path("location").asText(),
        0);
  }

  private String seeds() {
    return "--seeds=" + String.join(",", target.seeds());
  }

  private Archive open() {
    try {
      return Archive.open(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
