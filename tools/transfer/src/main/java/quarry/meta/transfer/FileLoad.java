package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Parallel;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.UpdateBucket;

/**
 * An import's files as a new cluster's contents. They are read, sorted and settled as for an import
 * into an empty cluster, on all cores. The same files and options give the same rows. For one use.
 */
public final class FileLoad implements BulkSource {
  private static final int RANGES_PER_CORE = 4;
  private static final int LEAST_RANGE_ROWS = 50_000;

  private final List<Input> inputs;
  private final ImportOptions options;
  private final Set<String> classes = new HashSet<>(StorageClasses.OF_S3);
  private final Path scratch;
  private final Observer observer;
  private final long asOfMs;
  private ImportReport report = ImportReport.EMPTY;
  private long settledRows;

  /**
   * Finds every input.
   *
   * @param moreClasses storage classes that rows may name, besides S3's. An export may name any
   * @param fallback stands for the files' time if neither a manifest nor the options give one
   */
  public FileLoad(
      List<Path> files,
      ImportOptions options,
      Set<String> moreClasses,
      @Nullable Instant fallback,
      Path scratch,
      Observer observer)
      throws IOException {
    List<Source> sources = Source.resolveAll(files, options, observer);
    sources.forEach(source -> source.requireClasses(options));
    this.inputs = Source.inputsOf(sources);
    this.options = options;
    this.scratch = scratch;
    this.observer = observer;
    classes.addAll(moreClasses);
    long latest =
        sources.stream()
            .mapToLong(source -> source.begun().latestMs())
            .max()
            .orElse(options.asOfMs());
    if (latest > 0) {
      this.asOfMs = latest;
    } else if (fallback != null) {
      this.asOfMs = fallback.toEpochMilli();
    } else {
      throw new IllegalArgumentException(
          "give --as-of, the same on every node. Buckets and rows that have no time get that one");
    }
    if (Age.isInFuture(Instant.ofEpochMilli(asOfMs))) {
      throw new IllegalArgumentException(
          "the files' time, " + Instant.ofEpochMilli(asOfMs) + ", is in the future");
    }
  }

  /** What became of the rows. */
  public synchronized ImportReport report() {
    return report;
  }

  @Override
  public long writeTo(BulkSource.Target target) throws IOException {
    try (SortedInput input =
            new SortedInput(scratch, Math.clamp(inputs.size(), 1, Parallel.cores()));
        BlobCounter blobs = new BlobCounter(scratch)) {
      InputReader.read(inputs, options, observer, input);
      synchronized (this) {
        report = input.dropped();
      }
      target.write(loader -> writeBuckets(new TreeMap<>(input.buckets), loader));
      int ranges =
          Math.clamp(input.size() / LEAST_RANGE_ROWS, 1, RANGES_PER_CORE * Parallel.cores());
      input.readRanges(
          ranges, keys -> target.write(loader -> writeObjects(keys, input, blobs, loader)));
      target.write(blobs::writeTo);
    }
    return 1;
  }

  private void writeBuckets(SortedMap<String, InputBucket> buckets, Loader loader) {
    SortedMap<String, UpdateBucket> configs = new TreeMap<>();
    buckets.forEach(
        (name, bucket) -> {
          if (BucketConfigs.isVersioned(bucket.config())) {
            throw new IllegalArgumentException(
                "the bucket " + name + " keeps versions, which only 'import' can store");
          }
          long createdMs = bucket.createdMs != 0 ? bucket.createdMs : asOfMs;
          loader.add(BucketRecord.newBuilder().setName(name).setCreatedMs(createdMs).build());
          if (!BucketConfigs.isEmpty(bucket.config())) {
            configs.put(name, bucket.config());
          }
        });
    loader.addConfigs(configs, asOfMs + 1);
    configs.forEach(
        (name, config) -> {
          if (BucketConfigs.shares(config)) {
            byte[] key = BlobRows.markKey(ByteString.copyFromUtf8(name)).bytes();
            loader.add(OtherRows.toWire(key, BlobRows.mark()));
          }
        });
  }

  private void writeObjects(SortedKeys keys, SortedInput input, BlobCounter blobs, Loader loader)
      throws IOException {
    while (keys.hasMore()) {
      Chunk chunk = keys.next();
      for (Map.Entry<String, List<KeyRows>> each : chunk.objects.entrySet()) {
        ByteString bucket = ByteString.copyFromUtf8(each.getKey());
        boolean countsBlobs =
            requireNonNull(input.buckets.get(each.getKey())).config().getCountBlobs();
        for (KeyRows key : each.getValue()) {
          ByteString location = write(bucket, admit(key, chunk.leftOut), chunk.leftOut, loader);
          if (countsBlobs) {
            blobs.addHolder(location);
          }
        }
      }
      count(chunk.leftOut, input.size());
    }
  }

  /** Returns the location of the record that it stored, if any. */
  private ByteString write(ByteString bucket, KeyRows key, ImportCounts counts, Loader loader) {
    if (key.rows().isEmpty()) {
      return ByteString.EMPTY;
    }
    // Nearly every key has one row, which has nothing to be settled against.
    Row first = key.rows().getFirst();
    Settlement.Winner winner =
        key.rows().size() == 1 ? new Settlement.Winner(first, first.state()) : settle(key, counts);
    if (winner == null) {
      return ByteString.EMPTY;
    }
    KeyState state = winner.state();
    if (state.deleted()) {
      counts.unchanged();
    } else if (state.record().getPartListCount() > 0) {
      throw new IllegalArgumentException(
          key.rows().getFirst().place().file()
              + " has objects that are made of parts, which only 'import' can store");
    } else if (winner.row().rank() != 0) {
      throw new IllegalArgumentException(
          winner.row().place().file() + " has versions, which only 'import' can store");
    } else {
      ObjectRecord record = state.record();
      long timeMs = state.dated() ? record.getModifiedMs() : winner.row().standInMs();
      if (!state.dated() && timeMs == 0) {
        timeMs = asOfMs;
        record = record.toBuilder().setPlacedMs(KeyState.PLACED_EARLIER).build();
      }
      // A version need only differ from the key's others, and one for all packs best. As a time,
      // it also differs from that of an earlier load of other files.
      loader.add(bucket, record, asOfMs, timeMs);
      counts.stored(state);
    }
    return state.record().getLocation();
  }

  private static Settlement.@Nullable Winner settle(KeyRows key, ImportCounts counts) {
    // A load must be given a time whatever its files are, so that time orders none of them.
    long newestFileMs = key.inOrder().getLast().fileMs();
    Settlement.Evidence evidence =
        new Settlement.Evidence() {
          @Override
          public boolean isEarlier(Row row) {
            return newestFileMs != 0 && row.fileMs() == newestFileMs;
          }
        };
    Settlement settlement = Settlement.of(null, key, evidence, false);
    counts.add(settlement.others);
    return settlement.winner();
  }

  /** Leaves out rows of an unknown class, for the reason that {@link ClassAdmission} gives. */
  private KeyRows admit(KeyRows key, ImportCounts counts) {
    List<Row> rows = new ArrayList<>(key.rows().size());
    for (Row row : key.rows()) {
      String name = StorageClasses.of(row.state().record());
      if (row.export() != null || classes.contains(name)) {
        rows.add(row);
      } else {
        counts.bad(
            row.place(),
            "unknown storage class " + Texts.quote(name) + ". Correct it, or give --storage-class");
      }
    }
    return new KeyRows(rows);
  }

  private synchronized void count(ImportCounts counts, long allRows) {
    counts.notices().forEach(observer::onNotice);
    report = report.plus(counts.report());
    options.requireTolerable(report.bad());
    settledRows += counts.report().rows();
    observer.onProgress((double) settledRows / allRows, settledRows);
  }
}
