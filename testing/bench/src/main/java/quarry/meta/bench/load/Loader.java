package quarry.meta.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;
import quarry.meta.bench.report.Totals;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ObjectRecord;

/** Puts a dataset into a cluster, in batches, unless it is there already. */
public final class Loader {
  private static final long PROGRESS_NANOS = 5_000_000_000L;

  /** Loading two billion keys takes about an hour. */
  private static final Duration LONGEST_LOAD = Duration.ofHours(4);

  private final Dataset dataset;
  private final Marks marks;
  private final BulkWriter writer;
  private final Consumer<String> progress;
  private final Totals totals = new Totals();
  private final long startNanos = System.nanoTime();
  private long nextProgressNanos = startNanos + PROGRESS_NANOS;

  public Loader(Dataset dataset, Sessions sessions, Consumer<String> progress) {
    this.dataset = dataset;
    this.progress = progress;
    marks = new Marks(sessions);
    writer = new BulkWriter(sessions);
  }

  /**
   * Shard 0 loads, and the others wait for it.
   *
   * @return the dataset's totals if this call loaded it, so that no run can have changed them
   */
  public @Nullable Totals loadOrAwait(Plan.Shard shard) throws IOException, InterruptedException {
    if (shard.index() > 0) {
      marks.await(mark(), LONGEST_LOAD);
      return null;
    }
    if (marks.isSet(mark())) {
      progress.accept("%,d keys are already loaded".formatted(dataset.keys()));
      return null;
    }
    progress.accept(
        "Loading %,d keys into %,d buckets".formatted(dataset.keys(), dataset.buckets().size()));
    for (String bucket : dataset.buckets()) {
      writer.send(Requests.createBucket(bucket));
    }
    writer.finish();
    for (int key = 0; key < dataset.keys(); ) {
      Directory first = dataset.directoryOf(key);
      loadBucket(first);
      key += first.keysFromHere();
    }
    writer.finish();
    marks.set(mark());
    progress.accept(
        "Loaded in %.1f s (%,.0f keys/s)".formatted(seconds(), dataset.keys() / seconds()));
    return totals;
  }

  private void loadBucket(Directory first) throws IOException, InterruptedException {
    List<ObjectRecord> batch = new ArrayList<>();
    for (Directory at = first; at != null; at = at.next()) {
      for (int key = at.firstKey(); key < at.firstKey() + at.files(); key++) {
        batch.add(Records.create(at.fileKey(key), key, Records.LOADED));
        if (batch.size() == Limits.BATCH_KEYS) {
          flush(first.bucket(), batch, key);
        }
      }
    }
    if (!batch.isEmpty()) {
      flush(first.bucket(), batch, first.firstKey() + first.keysFromHere());
    }
  }

  private void flush(String bucket, List<ObjectRecord> batch, int keysSoFar)
      throws IOException, InterruptedException {
    writer.send(Requests.putAll(bucket, batch));
    batch.forEach(record -> totals.add(bucket, record.getStorageClass(), 1, record.getSize()));
    batch.clear();
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_NANOS;
      progress.accept("  %,d keys (%d%%)".formatted(keysSoFar, 100L * keysSoFar / dataset.keys()));
    }
  }

  private String mark() {
    return dataset.bucketPrefix() + "loaded";
  }

  private double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
