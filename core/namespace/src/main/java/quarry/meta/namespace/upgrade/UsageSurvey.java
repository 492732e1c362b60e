package quarry.meta.namespace.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Counts the buckets from before format level 3, and gives them ids, while they take writes. It
 * logs each step with the bucket's totals, so the next leader goes on from there. Once all are
 * counted, a new leader only reads two rows for each bucket.
 *
 * <p>It needs no snapshot. Writes keep the totals true for the keys that are already counted. A
 * step adds up the next keys in one view, and then the {@link UncountedChanges} since that view.
 */
final class UsageSurvey {
  /** Some tens of milliseconds of work, so that no view is held for long. */
  private static final int ROWS_PER_STEP = 65_536;

  /** Looking at a bucket takes about as long as reading this many objects. */
  private static final int ROWS_PER_BUCKET = 256;

  /** What some of a bucket's objects came to in a step's view. */
  private record Stretch(ByteString bucket, KeyRange keys, boolean isLast, Amount amount) {}

  /**
   * @param payload the number of the last one that the step's view had
   * @param next the key of the bucket or object at which to go on, or null at the end
   */
  private record Step(long payload, List<Stretch> stretches, @Nullable RowKey next) {}

  private final AppliedState state;
  private final PipelineHost host;
  private final UncountedChanges uncounted;
  private final Consumer<PendingWrite> pipeline;
  private @Nullable RowKey next;

  private boolean busy;

  /** Read, and not yet submitted. */
  private @Nullable Step unlogged;

  UsageSurvey(
      AppliedState state,
      Totals start,
      PipelineHost host,
      UncountedChanges uncounted,
      Consumer<PendingWrite> pipeline) {
    this.state = state;
    this.host = host;
    this.uncounted = uncounted;
    this.pipeline = pipeline;
    // Without any data there is no bucket to count.
    this.next = start.digest() == 0 ? null : new RowKey(RowKind.BUCKET.first());
  }

  /** Logs the step that has been read, or starts the next unless one is under way. */
  void poll() {
    Step read = unlogged;
    if (read != null) {
      unlogged = null;
      submit(read);
    }
    RowKey from = next;
    if (from != null && !busy) {
      uncounted.forgetThrough(state.views().position().totals().payloads());
      busy = true;
      host.runScan(() -> read(from));
    }
  }

  /** On a reading thread. */
  private void read(RowKey from) {
    try (NamespaceView view = state.views().acquire()) {
      Step step = view == null ? null : step(view, from);
      host.runOnPipeline(() -> onRead(step));
    }
  }

  private static Step step(NamespaceView view, RowKey from) {
    long payload = view.position().totals().payloads();
    List<Stretch> stretches = new ArrayList<>();
    int rows = 0;
    try (StoreCursor buckets =
        view.rows().cursor(Keys.bucket(Keys.bucketOf(from.bytes())), RowKind.BUCKET.end())) {
      while (buckets.next()) {
        RowKey row = new RowKey(buckets.copyKey());
        if (rows >= ROWS_PER_STEP) {
          return new Step(payload, stretches, row);
        }
        rows += ROWS_PER_BUCKET;
        ByteString bucket = Keys.bucketOf(row.bytes());
        RowKey start =
            BucketUsage.decode(bucket, view.rows().get(BucketUsage.key(bucket).bytes()))
                .countedBelow();
        if (start == null) {
          continue;
        }
        RowKey end = KeyRange.withPrefix(Keys.object(bucket, ByteString.EMPTY)).to();
        // The view may not show yet how far the last step got.
        start = start.compareTo(from) < 0 && from.compareTo(end) < 0 ? from : start;
        Amount amount = new Amount();
        try (StoreCursor objects = view.rows().cursor(start.bytes(), end.bytes())) {
          for (int least = rows + 1; objects.next(); rows++) {
            if (rows >= Math.max(least, ROWS_PER_STEP)) {
              stretches.add(
                  new Stretch(
                      bucket, new KeyRange(start, new RowKey(objects.copyKey())), false, amount));
              return new Step(payload, stretches, stretches.getLast().keys.to());
            }
            amount.add(1, Records.size(objects.valueBuffer()));
          }
        }
        stretches.add(new Stretch(bucket, new KeyRange(start, end), true, amount));
      }
    }
    return new Step(payload, stretches, null);
  }

  private void onRead(@Nullable Step step) {
    if (step == null || step.stretches.isEmpty()) {
      next = step == null ? next : step.next;
      busy = false;
    } else {
      unlogged = step;
    }
  }

  private void submit(Step step) {
    uncounted.forgetThrough(step.payload);
    pipeline.accept(
        new PendingWrite(
            "",
            txn -> log(step, txn),
            reply -> {
              if (reply.getError() == ErrorCode.OK) {
                next = step.next;
              }
              busy = false;
            }));
  }

  private Outcome log(Step step, Transaction txn) {
    txn.load(
        step.stretches.stream()
            .flatMap(
                each ->
                    Stream.of(new RowKey(Keys.bucket(each.bucket)), BucketUsage.key(each.bucket)))
            .toList());
    NavigableMap<RowKey, Stretch> byStart = new TreeMap<>();
    Map<ByteString, BucketUsage> usages = new LinkedHashMap<>();
    for (Stretch stretch : step.stretches) {
      BucketUsage usage = txn.usage(stretch.bucket);
      // A bucket that was deleted and made again is counted from its start.
      if (txn.get(new RowKey(Keys.bucket(stretch.bucket))) != null
          && stretch.keys.from().equals(usage.countedBelow())) {
        usage.totals().add(stretch.amount);
        byStart.put(stretch.keys.from(), stretch);
        usages.put(
            stretch.bucket,
            new BucketUsage(
                usage.id() == 0 ? txn.newVersion() : usage.id(),
                usage.totals(),
                stretch.isLast ? null : stretch.keys.to()));
      }
    }
    uncounted.forEach(
        (key, amount) -> {
          Map.Entry<RowKey, Stretch> at = byStart.floorEntry(key);
          if (at != null && at.getValue().keys.contains(key)) {
            requireNonNull(usages.get(at.getValue().bucket)).totals().add(amount);
          }
        });
    usages.forEach((bucket, usage) -> txn.put(BucketUsage.key(bucket), usage.encode()));
    return new Outcome(ErrorCode.OK, 0, 0);
  }
}
