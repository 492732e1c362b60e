package quarry.meta.bench.load;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.stream.Stream;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Name;
import quarry.meta.bench.data.Records;
import quarry.meta.files.Parallel;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.Loader;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;

/** A dataset as a new cluster's contents, marked as loaded. The same on every machine. */
public record DatasetRows(Dataset dataset) implements BulkSource {
  /** Records get the times of a load at this rate from this moment, so they pack no better. */
  private static final int KEYS_PER_MS = 200;

  private static final long START_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private static final int LEAST_PART_KEYS = 100_000;
  private static final int PARTS_PER_CORE = 4;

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
                loader ->
                    writeKeys(
                        (int) (keys * part / parts), (int) (keys * (part + 1) / parts), loader)));
    return 1;
  }

  private void writeBuckets(Loader loader) {
    Stream.concat(Stream.of(Marks.BUCKET), dataset.buckets().stream())
        .sorted()
        .forEach(
            name ->
                loader.add(BucketRecord.newBuilder().setName(name).setCreatedMs(START_MS).build()));
  }

  private void writeKeys(int from, int to, Loader loader) {
    for (int key = from; key < to; ) {
      Directory directory = dataset.directoryOf(key);
      ByteString bucket = ByteString.copyFromUtf8(directory.bucket());
      String prefix = directory.prefix();
      for (int end = Math.min(to, directory.firstKey() + directory.files()); key < end; key++) {
        loader.add(
            bucket, record(directory.appendFile(new Name().append(prefix), key).toString(), key));
      }
    }
  }

  private static ObjectRecord record(String name, int key) {
    return Records.create(name, key, Records.LOADED).toBuilder()
        .setVersion(key + 1L)
        .setModifiedMs(START_MS + key / KEYS_PER_MS)
        .build();
  }
}
