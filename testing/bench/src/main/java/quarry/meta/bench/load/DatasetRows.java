package quarry.meta.bench.load;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Name;
import quarry.meta.bench.data.Records;
import quarry.meta.bench.data.Text;
import quarry.meta.files.Parallel;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;

/** A dataset as a new cluster's contents, marked as loaded. The same on every machine. */
public record DatasetRows(Dataset dataset, boolean isAged) implements BulkSource {
  /** Records get the times of a load at this rate from this moment, so they pack no better. */
  private static final int KEYS_PER_MS = 200;

  private static final long START_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private static final int LEAST_PART_KEYS = 100_000;
  private static final int PARTS_PER_CORE = 4;

  // See rewrites().
  private static final int KEYS_PER_FIRST_REWRITE = 12;
  private static final int SWEEP_RATIO = 3;
  private static final int STRETCHES = 256;
  private static final int REWRITES_PER_BATCH = 4096;

  @Override
  public long writeTo(BulkSource.Target target) throws IOException {
    target.write(this::writeBuckets);
    target.write(
        loader ->
            loader.add(ByteString.copyFromUtf8(Marks.BUCKET), record(Marks.loaded(dataset), 0)));
    long keys = dataset.keys();
    int parts = Math.clamp(keys / LEAST_PART_KEYS, 1, PARTS_PER_CORE * Parallel.cores());
    Parallel.run(
        parts,
        part ->
            target.write(
                loader -> writeKeys(keys * part / parts, keys * (part + 1) / parts, loader)));
    return 1;
  }

  /**
   * Sweeps over the keys again and again, each time rewriting a third as many, so that the sparser
   * sweeps come to lie in the higher levels. Writes in key order cost the store few merges. As in a
   * store that has long been merging, each stretch of keys has from none to twice the mean.
   */
  @Override
  public Stream<List<Row>> rewrites() {
    if (!isAged) {
      return Stream.empty();
    }
    return LongStream.iterate(
            KEYS_PER_FIRST_REWRITE,
            gap -> gap < dataset.keys() / STRETCHES,
            gap -> gap * SWEEP_RATIO)
        .boxed()
        .flatMap(
            gap ->
                LongStream.iterate(
                        0, from -> from < dataset.keys(), from -> from + gap * REWRITES_PER_BATCH)
                    .mapToObj(from -> new Batch(from, gap)))
        .toList()
        .stream()
        .gather(Gatherers.mapConcurrent(Parallel.cores(), this::rewrites));
  }

  private record Batch(long from, long meanGap) {}

  private List<Row> rewrites(Batch batch) {
    List<Row> rows = new ArrayList<>();
    Loader loader = new Loader(row -> rows.add(new Row(row.key(), row.value(), Row.Prior.PRESENT)));
    long gap = batch.meanGap / 2;
    long end = Math.min(dataset.keys(), batch.from + batch.meanGap * REWRITES_PER_BATCH);
    for (long from = batch.from; from < end; from += gap) {
      long random = Text.hash(from, gap);
      long key = from + Long.remainderUnsigned(random, gap);
      long stretch = from * STRETCHES / dataset.keys();
      if (key < end && random >>> 56 < Text.hash(gap, ~stretch) >>> 56) {
        writeKeys(key, key + 1, loader);
      }
    }
    return rows;
  }

  private void writeBuckets(Loader loader) {
    Stream.concat(Stream.of(Marks.BUCKET), dataset.buckets().stream())
        .sorted()
        .forEach(
            name ->
                loader.add(BucketRecord.newBuilder().setName(name).setCreatedMs(START_MS).build()));
  }

  private void writeKeys(long from, long to, Loader loader) {
    for (long key = from; key < to; ) {
      Directory directory = dataset.directoryOf(key);
      ByteString bucket = ByteString.copyFromUtf8(directory.bucket());
      String prefix = directory.prefix();
      for (long end = Math.min(to, directory.firstKey() + directory.files()); key < end; key++) {
        loader.add(
            bucket, record(directory.appendFile(new Name().append(prefix), key).toString(), key));
      }
    }
  }

  private static ObjectRecord record(String name, long key) {
    return Records.create(name, key, Records.LOADED).toBuilder()
        .setVersion(key + 1L)
        .setModifiedMs(START_MS + key / KEYS_PER_MS)
        .build();
  }
}
