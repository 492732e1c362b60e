package quarry.meta.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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

  /** Up to a batch of a bucket's keys, starting from a position among them. */
  private record Part(long firstKey, long bucketKeys, long from) {}

  private final Dataset dataset;
  private final boolean shuffled;
  private final Marks marks;
  private final BulkWriter writer;
  private final Consumer<String> progress;
  private final Totals totals = new Totals();
  private final long startNanos = System.nanoTime();
  private long keysSoFar;
  private long nextProgressNanos = startNanos + PROGRESS_NANOS;

  /**
   * @param shuffled whether batches come in no order, each with keys from all over its bucket
   */
  public Loader(Dataset dataset, boolean shuffled, Sessions sessions, Consumer<String> progress) {
    this.dataset = dataset;
    this.shuffled = shuffled;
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
    for (Part part : parts()) {
      load(part);
    }
    writer.finish();
    marks.set(mark());
    progress.accept(
        "Loaded in %.1f s (%,.0f keys/s)".formatted(seconds(), dataset.keys() / seconds()));
    return totals;
  }

  /** Lets listeners answer through the proxy. No store has these buckets, so none can differ. */
  public void markComplete() throws IOException, InterruptedException {
    for (String bucket : dataset.buckets()) {
      writer.send(Requests.markComplete(bucket));
    }
    writer.finish();
  }

  private List<Part> parts() {
    List<Part> parts = new ArrayList<>();
    for (long key = 0; key < dataset.keys(); ) {
      long bucketKeys = dataset.directoryOf(key).keysFromHere();
      for (long from = 0; from < bucketKeys; from += Limits.BATCH_KEYS) {
        parts.add(new Part(key, bucketKeys, from));
      }
      key += bucketKeys;
    }
    if (shuffled) {
      Collections.shuffle(parts);
    }
    return parts;
  }

  private void load(Part part) throws IOException, InterruptedException {
    List<ObjectRecord> batch = new ArrayList<>();
    Directory at = dataset.directoryOf(part.firstKey);
    for (long i = part.from; i < part.bucketKeys && batch.size() < Limits.BATCH_KEYS; i++) {
      long key = part.firstKey + (shuffled ? KeyPicker.scatter(i, part.bucketKeys) : i);
      if (key < at.firstKey() || key >= at.firstKey() + at.files()) {
        at = dataset.directoryOf(key);
      }
      ObjectRecord record = Records.create(at.fileKey(key), key, Records.LOADED);
      totals.add(at.bucket(), record.getStorageClass(), 1, record.getSize());
      batch.add(record);
    }
    writer.send(Requests.putAll(at.bucket(), batch));
    keysSoFar += batch.size();
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_NANOS;
      progress.accept("  %,d keys (%d%%)".formatted(keysSoFar, 100L * keysSoFar / dataset.keys()));
    }
  }

  private String mark() {
    return Marks.loaded(dataset);
  }

  private double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
